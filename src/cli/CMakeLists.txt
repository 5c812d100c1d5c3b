file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(symblock ${sources})
target_link_libraries(symblock PRIVATE symblock_bench symblock_config symblock_control symblock_node)
