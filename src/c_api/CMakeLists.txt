add_library(symblock_library SHARED c_api.cpp cluster_handle.cpp request_queue.cpp)
target_include_directories(symblock_library PUBLIC
                           $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
target_link_libraries(symblock_library PRIVATE symblock_client symblock_config symblock_admin)
target_link_options(symblock_library PRIVATE
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                    LINKER:--as-needed)
set_target_properties(symblock_library PROPERTIES
                      OUTPUT_NAME symblock
                      EXPORT_NAME symblock
                      VERSION ${PROJECT_VERSION}
                      SOVERSION ${PROJECT_VERSION_MAJOR}
                      LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

add_executable(symblock_example ${PROJECT_SOURCE_DIR}/examples/write_and_read.c)
target_link_libraries(symblock_example PRIVATE symblock_library)
set_target_properties(symblock_example PROPERTIES OUTPUT_NAME write_and_read
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/examples)
