find_package(absl REQUIRED)
add_symblock_library(pool symblock_wire absl::btree absl::cleanup)
