# Defines NAME_fuzzer: a libFuzzer target in a build with -fsanitize=fuzzer-no-link, and otherwise a
# test that replays the seeds and the inputs in regressions/NAME.
function(add_symblock_fuzzer name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "SOURCES;LIBRARIES")
  add_executable(${name}_fuzzer constant_checksum.cpp ${argument_SOURCES})
  target_link_libraries(${name}_fuzzer PRIVATE ${argument_LIBRARIES} symblock_fuzzer_entry)
  if(SYMBLOCK_SANITIZERS MATCHES fuzzer-no-link)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  else()
    target_link_libraries(${name}_fuzzer PRIVATE symblock_fuzzer_replay)
    add_dependencies(unit_tests ${name}_fuzzer)
    add_test(NAME FuzzerSeeds.${name}
             COMMAND ${name}_fuzzer ${CMAKE_CURRENT_SOURCE_DIR}/regressions/${name})
  endif()
endfunction()

foreach(part entry replay)
  add_library(symblock_fuzzer_${part} OBJECT ${part}.cpp)
  target_link_libraries(symblock_fuzzer_${part} PUBLIC symblock_simulation)
endforeach()

add_symblock_fuzzer(cache SOURCES cache_fuzzer.cpp LIBRARIES symblock_format_samples)
add_symblock_fuzzer(datagram SOURCES datagram_fuzzer.cpp LIBRARIES symblock_wire)
add_symblock_fuzzer(map SOURCES map_fuzzer.cpp LIBRARIES symblock_format_samples symblock_etcd)
add_symblock_fuzzer(nbd SOURCES nbd_fuzzer.cpp LIBRARIES symblock_nbd symblock_fake_cluster)
add_symblock_fuzzer(nvme SOURCES nvme_fuzzer.cpp LIBRARIES symblock_nvme symblock_fake_cluster)
add_symblock_fuzzer(pool SOURCES pool_fuzzer.cpp LIBRARIES symblock_format_samples)
add_symblock_fuzzer(vhost SOURCES vhost_fuzzer.cpp LIBRARIES symblock_vhost symblock_fake_cluster)
add_symblock_fuzzer(
  native
  SOURCES native_component.cpp native_fuzzer.cpp native_maps.cpp native_peer.cpp native_seeds.cpp
  LIBRARIES symblock_client symblock_control symblock_controller symblock_pool)
