find_package(CURL REQUIRED)
find_package(ZLIB REQUIRED)
add_symblock_library(etcd symblock_config CURL::libcurl ZLIB::ZLIB)
