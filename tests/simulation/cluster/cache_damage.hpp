// Bit flips in the cached blocks of controllers.
#pragma once

#include "simulation/cluster/simulated_cluster.hpp"

namespace symblock::simulation {

// Flips a bit in each version of the block that the node's cache holds, and returns their count.
size_t corrupt_cached_block(SimulatedNode& node, const BlockAddress& address);

}  // namespace symblock::simulation
