# The installation rules and the Debian package.

include(CMakePackageConfigHelpers)
set(packaging_directory ${CMAKE_CURRENT_LIST_DIR})
set(library_directory lib/${CMAKE_LIBRARY_ARCHITECTURE})
set(documentation_directory share/doc/symblock)

install(TARGETS symblock symblock-bench)
install(TARGETS symblock_library EXPORT symblock LIBRARY DESTINATION ${library_directory})
install(DIRECTORY include/symblock DESTINATION include)

install(EXPORT symblock NAMESPACE symblock:: FILE symblock-config.cmake
        DESTINATION ${library_directory}/cmake/symblock)
write_basic_package_version_file(symblock-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/symblock-config-version.cmake
        DESTINATION ${library_directory}/cmake/symblock)
file(RELATIVE_PATH relative_include_directory /${library_directory}/pkgconfig /include)
configure_file(${packaging_directory}/symblock.pc.in symblock.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/symblock.pc DESTINATION ${library_directory}/pkgconfig)

install(DIRECTORY ${packaging_directory}/systemd/ DESTINATION lib/systemd/system)
install(FILES ${packaging_directory}/symblock.sysusers DESTINATION lib/sysusers.d
        RENAME symblock.conf)
install(FILES ${packaging_directory}/symblock.bash DESTINATION share/bash-completion/completions
        RENAME symblock)
install(DIRECTORY ${packaging_directory}/monitoring DESTINATION share/symblock)
install(DIRECTORY docs/ examples workloads DESTINATION ${documentation_directory})
install(FILES CHANGELOG.md DESTINATION ${documentation_directory})
install(FILES LICENSE DESTINATION ${documentation_directory} RENAME copyright)
# The program contains Chart.js. Minimal container images have no /usr/share/doc.
install(FILES /usr/share/doc/libjs-chart.js/copyright DESTINATION ${documentation_directory}
        RENAME copyright-chart.js OPTIONAL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The symblock project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "symmetric active-active block storage cluster")
set(CPACK_PACKAGE_DESCRIPTION
    "Controllers with mirrored RAM caches serve thin volumes over NVMe/TCP,
vhost-user-blk, NBD and a C library. This package has every node role, the
command line and the library.")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS_POLICY ">=")
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-sysusers")
# Hosts do not need etcd.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "libnbd-bin, nbd-client, prometheus")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${packaging_directory}/debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
