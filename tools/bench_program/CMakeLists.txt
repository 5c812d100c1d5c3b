add_executable(symblock-bench main.cpp)
target_link_libraries(symblock-bench PRIVATE symblock_bench symblock_program)
add_dependencies(symblock symblock-bench)
