# The program of an imaginary next release, for tests/system/test_rolling_upgrade.py. It has the
# object files of `symblock`, except that next_release.cpp replaces map_schema.cpp and wraps
# resize_volume. It is not installed.
set(wrapped_symbol
    _ZN8symblock13resize_volumeERNS_9MapEditorESt17basic_string_viewIcSt11char_traitsIcEEm)
add_executable(symblock_next next_release.cpp $<TARGET_OBJECTS:symblock>)
target_compile_definitions(symblock_next PRIVATE WRAPPED_SYMBOL="${wrapped_symbol}")
target_link_options(symblock_next PRIVATE LINKER:--wrap=${wrapped_symbol})
target_link_libraries(symblock_next PRIVATE symblock_node symblock_program)
add_dependencies(symblock_next symblock)
set_target_properties(symblock_next PROPERTIES OUTPUT_NAME symblock
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/next_release)
