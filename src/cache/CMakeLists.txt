find_package(absl REQUIRED)
add_symblock_library(cache symblock_base absl::btree)
