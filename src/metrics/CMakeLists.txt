find_package(prometheus-cpp REQUIRED)
add_symblock_library(metrics symblock_config symblock_admin prometheus-cpp::core)
