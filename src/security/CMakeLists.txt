find_package(OpenSSL REQUIRED)
add_symblock_library(security symblock_base OpenSSL::Crypto)
