// Bit flips in the cached blocks of controllers.
#pragma once

#include "simulation/cluster/simulated_cluster.hpp"

namespace symblock::simulation {

// Flips a bit in each version of the block that the node's cache holds, and returns their count.
size_t corrupt_cached_block(SimulatedNode& node, const BlockAddress& address);

inline constexpr size_t kEntryBitCount = 512;

// Flips the bit `bit_index` of each slot header, cell, and pending lock or intent that is intact.
// The checksum of a data block is left alone, because only another copy can repair it.
void corrupt_cache_metadata(SimulatedNode& node, size_t bit_index);

}  // namespace symblock::simulation
