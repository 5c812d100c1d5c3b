add_symblock_library(node symblock_config symblock_etcd symblock_control symblock_controller
                     symblock_metrics
                     symblock_cache symblock_pool symblock_nbd symblock_wire symblock_map symblock_io)
