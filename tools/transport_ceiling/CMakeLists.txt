add_executable(transport_ceiling main.cpp transport.cpp)
target_link_libraries(transport_ceiling PRIVATE symblock_io)
