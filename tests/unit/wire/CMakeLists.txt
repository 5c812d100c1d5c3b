add_symblock_test(wire symblock_wire symblock_simulation)
target_include_directories(wire_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
