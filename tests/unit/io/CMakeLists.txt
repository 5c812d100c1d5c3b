add_symblock_test(io symblock_io)
target_include_directories(io_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
