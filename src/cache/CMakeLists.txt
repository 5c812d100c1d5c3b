find_package(absl REQUIRED)
add_symblock_library(cache symblock_map absl::btree)
