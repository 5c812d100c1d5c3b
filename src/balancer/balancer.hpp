// The placement policy for slices that have all their copies (docs/control-plane.md).
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "balancer/load_model.hpp"
#include "balancer/slice_layout.hpp"

namespace symblock {

// Evens out the homes of clean slices that have no other copy, which copies no data.
void move_clean_homes(SliceLayout& layout);

// Passes the load of an evicted controller's partners on to all shards, by swaps that wait for no
// home's report. It leaves the counts of `layout` outdated.
std::vector<Decision> swap_after_takeover(SliceLayout& layout, const LoadModel& model);

// Starts the moves that empty draining controllers. If `model` is not null and the balancer is not
// paused, also starts the splits, merges and moves that even out the load. A pure function of its
// arguments. It leaves the counts of `layout` outdated.
std::vector<Decision> balance_slices(SliceLayout& layout, const LoadModel* model,
                                     uint32_t max_moves_per_shard,
                                     std::span<const Decision> previous_decisions);

}  // namespace symblock
