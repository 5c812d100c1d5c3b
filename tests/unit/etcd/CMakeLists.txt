add_symblock_test(etcd symblock_etcd symblock_io)
target_include_directories(etcd_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit)
