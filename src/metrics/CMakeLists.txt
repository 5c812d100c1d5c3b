find_package(prometheus-cpp REQUIRED)
add_symblock_library(metrics symblock_config symblock_control prometheus-cpp::core)
