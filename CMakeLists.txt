cmake_minimum_required(VERSION 3.25)
project(symblock VERSION 0.5.0 LANGUAGES C CXX)

option(SYMBLOCK_TESTS "Build the unit and simulation tests, with probes and rule switches" OFF)
set(SYMBLOCK_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
# A target's sources are compiled in batches, so their file-local names must differ.
set(CMAKE_UNITY_BUILD ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 8 CACHE STRING "Sources per compiler invocation")
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
# g++ takes the sources of a batch for headers, and reports their uses of file-local types.
add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}=..)
add_compile_definitions(MSGPACK_NO_BOOST SYMBLOCK_VERSION="${PROJECT_VERSION}")
add_link_options(-fuse-ld=mold)
if(SYMBLOCK_TESTS)
  add_compile_definitions(SYMBLOCK_TEST_HOOKS)
endif()
if(SYMBLOCK_SANITIZERS)
  # The vptr check opens a pipe, so it reports false errors in tests that exhaust descriptors.
  add_compile_options(-fsanitize=${SYMBLOCK_SANITIZERS} -fno-sanitize=vptr -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${SYMBLOCK_SANITIZERS})
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
# Debian 12's libspdlog exports an older copy of fmt, in which {:?} aborts on invalid UTF-8. The
# first library on the link line provides those symbols.
add_link_options(-lfmt)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

# Defines the static library symblock_NAME from the sources below the current directory.
function(add_symblock_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(symblock_${name} STATIC ${sources})
  target_link_libraries(symblock_${name} PUBLIC ${ARGN})
endfunction()

file(GLOB component_files CONFIGURE_DEPENDS src/*/CMakeLists.txt tools/*/CMakeLists.txt)
if(SYMBLOCK_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  add_custom_target(unit_tests)
  file(GLOB_RECURSE test_files CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
else()
  set(test_files tests/next_release/CMakeLists.txt)
endif()

# Defines the GoogleTest executable NAME_test from the current directory's *_test.cpp files.
function(add_symblock_test name)
  file(GLOB sources CONFIGURE_DEPENDS *_test.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  add_dependencies(unit_tests ${name}_test)
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST)
endfunction()

foreach(file IN LISTS component_files test_files)
  cmake_path(GET file PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()

include(packaging/package.cmake)
