add_symblock_test(pool symblock_pool symblock_simulation)
target_sources(pool_test PRIVATE pool_cluster.cpp test_home.cpp)
