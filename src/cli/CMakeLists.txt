set(program_sources output.cpp program.cpp)
add_library(symblock_program STATIC ${program_sources})
target_link_libraries(symblock_program PUBLIC symblock_base)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
list(REMOVE_ITEM sources ${program_sources})
add_executable(symblock ${sources})
target_link_libraries(symblock PRIVATE symblock_config symblock_control symblock_node
                      symblock_program)
