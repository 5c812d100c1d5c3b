add_executable(nvme_target main.cpp)
target_link_libraries(nvme_target PRIVATE symblock_io symblock_nvme)
