// Evens out the number of slices per shard, and empties draining controllers. Every move lowers the
// sum of the squared counts, so repeated calls reach a fixed point.
#pragma once

#include <cstdint>

#include "control/slice_layout.hpp"

namespace symblock {

// Moves the homes of clean slices that have no other copy, which copies no data.
void move_clean_homes(SliceLayout& layout);

// Swaps homes with their mirrors, and adds syncing copies that will replace mirrors.
void move_mirrored_slices(SliceLayout& layout, uint32_t max_moves_per_shard);

}  // namespace symblock
