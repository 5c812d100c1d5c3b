add_symblock_test(balancer symblock_control)
target_include_directories(balancer_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
