add_library(symblock_format_samples STATIC cache_sample.cpp config_sample.cpp history_sample.cpp
                                           map_sample.cpp pool_sample.cpp simulated_store.cpp)
target_link_libraries(symblock_format_samples PUBLIC symblock_cache symblock_config symblock_map
                                                     symblock_pool symblock_simulation)

add_executable(write_fixture write_fixture.cpp)
target_link_libraries(write_fixture PRIVATE symblock_format_samples symblock_node)
add_custom_target(
  format-fixture
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${PROJECT_VERSION}
  COMMAND write_fixture ${PROJECT_VERSION}
  COMMAND tar --create --gzip --sort=name --owner=0 --group=0 --numeric-owner --mtime=@0
          --file=${CMAKE_CURRENT_SOURCE_DIR}/fixtures/${PROJECT_VERSION}.tar.gz ${PROJECT_VERSION})

set(fixture_directory ${CMAKE_CURRENT_BINARY_DIR}/fixtures)
file(GLOB archives CONFIGURE_DEPENDS fixtures/*.tar.gz)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${archives})
file(REMOVE_RECURSE ${fixture_directory})
foreach(archive IN LISTS archives)
  file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${fixture_directory})
endforeach()

add_symblock_test(formats symblock_format_samples symblock_node)
target_compile_definitions(formats_test PRIVATE FIXTURE_DIRECTORY="${fixture_directory}")
