add_executable(simulate_scale main.cpp)
target_link_libraries(simulate_scale PRIVATE symblock_simulated_cluster)
add_test(NAME SimulateScale COMMAND simulate_scale --controllers 16 --hosts 8 --volumes 30
                                    --slices 256 --rate 50 --seconds 1)
add_dependencies(unit_tests simulate_scale)
