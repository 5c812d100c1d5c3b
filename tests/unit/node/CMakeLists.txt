add_symblock_test(node symblock_node)
target_include_directories(node_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit)
