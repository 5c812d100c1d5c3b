find_package(absl REQUIRED)
add_symblock_library(controller symblock_cache symblock_wire symblock_map absl::inlined_vector)
