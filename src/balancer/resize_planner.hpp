// Splits hot slices and merges cold ones.
#pragma once

#include <span>
#include <vector>

#include "balancer/load_model.hpp"
#include "balancer/slice_layout.hpp"
#include "map/map_editor.hpp"

namespace symblock {

// Returns ascending keys that divide `ranges`, which are ordered by key, into pieces of about
// `piece_work`. Every key is the start of an observed request. A write across a key becomes a slow
// write that spans slices, so a piece grows until at most `max_crossing_fraction` of it does that.
std::vector<RoutingKey> choose_split_keys(std::span<const RangeLoad> ranges, double piece_work,
                                          double max_crossing_fraction);

// Requests the splits that `model` calls for, of slices with at least `min_share`.
void request_splits(MapEditor& editor, const LoadModel& model, double min_share,
                    std::vector<Decision>& decisions);

// Brings cold neighbors to the same shards, with at most `max_move_count` moves in progress per
// base slice, and then requests their merge.
void request_merges(const SliceLayout& layout, const LoadModel& model, uint32_t max_move_count,
                    std::vector<Decision>& decisions);

}  // namespace symblock
