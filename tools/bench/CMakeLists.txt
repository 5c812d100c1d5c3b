# Embeds workloads/*.toml as initializers of {name, text}.
file(GLOB workload_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/workloads/*.toml)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${workload_files})
foreach(file IN LISTS workload_files)
  cmake_path(GET file STEM name)
  file(READ ${file} text)
  string(APPEND embedded_workloads "{\"${name}\", R\"toml(${text})toml\"},\n")
endforeach()
file(CONFIGURE OUTPUT embedded_workloads.inc CONTENT "@embedded_workloads@" @ONLY)

pkg_check_modules(libnbd REQUIRED IMPORTED_TARGET libnbd)
add_symblock_library(bench symblock_history symblock_client symblock_config symblock_admin
                     symblock_io symblock_program symblock_vhost PkgConfig::libnbd)
target_include_directories(symblock_bench PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
