add_library(symblock_program STATIC output.cpp program.cpp)
target_link_libraries(symblock_program PUBLIC symblock_management)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp)
list(REMOVE_ITEM sources output.cpp program.cpp)
add_executable(symblock ${sources})
target_link_libraries(symblock PRIVATE symblock_node symblock_program)
