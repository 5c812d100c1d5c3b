find_package(absl REQUIRED)
add_symblock_library(base fmt::fmt spdlog::spdlog PkgConfig::isal Threads::Threads absl::strings
                     absl::time)
target_include_directories(symblock_base PUBLIC ${PROJECT_SOURCE_DIR}/src)
