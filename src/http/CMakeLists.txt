find_package(CURL REQUIRED)
find_package(OpenSSL REQUIRED)
add_symblock_library(http symblock_management CURL::libcurl OpenSSL::SSL)
# Only this source includes Boost.Beast, which takes most of the time to compile.
set_source_files_properties(https_server.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
# With sanitizers, g++ 12 reports a false use of an uninitialized optional in Beast's parser.
set_source_files_properties(https_server.cpp PROPERTIES COMPILE_OPTIONS
                            $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
