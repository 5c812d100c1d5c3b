add_symblock_test(config symblock_config)
target_include_directories(config_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit)
