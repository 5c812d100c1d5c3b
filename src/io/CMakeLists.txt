pkg_check_modules(uring REQUIRED IMPORTED_TARGET GLOBAL liburing)
add_symblock_library(io symblock_base PkgConfig::uring)
# <linux/tcp.h> conflicts with <netinet/tcp.h>.
set_source_files_properties(congestion_control.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
