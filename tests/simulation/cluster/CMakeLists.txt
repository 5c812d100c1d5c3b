add_symblock_library(simulated_cluster symblock_simulation symblock_history symblock_client
                     symblock_control symblock_controller symblock_nbd symblock_node
                     symblock_nvme symblock_pool)
