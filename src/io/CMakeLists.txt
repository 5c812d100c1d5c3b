pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
add_symblock_library(io symblock_base PkgConfig::uring)
