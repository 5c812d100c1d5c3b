find_package(CURL REQUIRED)
find_package(OpenSSL REQUIRED)
add_symblock_library(http symblock_management CURL::libcurl OpenSSL::SSL)
# Only this source includes Boost.Beast, which takes most of the time to compile.
set_source_files_properties(https_server.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
# With sanitizers, g++ 12 reports a false use of an uninitialized optional in Beast's parser.
set_source_files_properties(https_server.cpp PROPERTIES COMPILE_OPTIONS
                            $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)

# The console's files are compiled into the program. They are written out at configuration, because
# clang-tidy needs them without a build.
find_file(SYMBLOCK_CHART_JS chart.min.js PATHS /usr/share/javascript/chart.js REQUIRED)
set(web_directory ${CMAKE_CURRENT_SOURCE_DIR}/web)
set(table_path ${CMAKE_CURRENT_BINARY_DIR}/web_files.inc)
function(embed_web_file url_path source_path)
  file(READ ${source_path} text)
  file(APPEND ${table_path}.new "{\"${url_path}\", R\"web_file(${text})web_file\"},\n")
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source_path})
endfunction()
file(WRITE ${table_path}.new "")
file(GLOB_RECURSE web_files CONFIGURE_DEPENDS RELATIVE ${web_directory}
     web/*.css web/*.html web/*.js web/*.svg)
foreach(name IN LISTS web_files)
  embed_web_file(/${name} ${web_directory}/${name})
endforeach()
embed_web_file(/console/chart.min.js ${SYMBLOCK_CHART_JS})
file(COPY_FILE ${table_path}.new ${table_path} ONLY_IF_DIFFERENT)
target_include_directories(symblock_http SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
