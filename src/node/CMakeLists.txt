pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
add_symblock_library(node symblock_cache symblock_config symblock_control symblock_controller
                     symblock_etcd symblock_io symblock_management symblock_map symblock_metrics
                     symblock_nbd symblock_nvme symblock_pool symblock_vhost symblock_wire
                     symblock_http PkgConfig::systemd)
