// Evens out all shards at once with swaps alone, as chained declustering does after a failure.
#pragma once

#include <vector>

#include "balancer/load_table.hpp"

namespace symblock {

// Returns the slices of `table` whose swaps minimize the sum of the shards' squared loads. A
// home without a mirror counts more than its requests.
std::vector<MovableSlice*> select_even_swaps(LoadTable& table);

}  // namespace symblock
