find_package(CLI11 REQUIRED)
add_executable(pool_benchmark benchmark_store.cpp index_benchmark.cpp main.cpp synthetic_file.cpp)
target_link_libraries(pool_benchmark PRIVATE symblock_pool CLI11::CLI11)
