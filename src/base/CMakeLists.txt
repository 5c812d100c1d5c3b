find_package(absl REQUIRED)
add_symblock_library(base fmt::fmt spdlog::spdlog PkgConfig::isal PkgConfig::xxhash Threads::Threads
                     absl::strings absl::time)
target_include_directories(symblock_base PUBLIC ${PROJECT_SOURCE_DIR}/src)
# The fuzz targets replace this object file.
set_source_files_properties(checksum.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
