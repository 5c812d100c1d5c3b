find_package(CURL REQUIRED)
add_symblock_library(etcd symblock_config CURL::libcurl)
