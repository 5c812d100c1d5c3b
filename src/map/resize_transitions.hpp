// Splits and merges. Any controller may request one, and the slice's home completes it.
#pragma once

#include <vector>

#include "map/map_editor.hpp"

namespace symblock {

inline constexpr size_t kMaxSlicesPerBaseSlice = 1024;
// With the limits of map/map_check.hpp, this keeps a snapshot within the database's value size.
inline constexpr size_t kMaxSliceCount = 65536;

// `split_keys` must ascend, and lie in the slice after its first key.
Result<void> request_split(MapEditor& editor, RoutingKey first_key,
                           std::vector<RoutingKey> split_keys);

// Whether the slice and the next one of its base slice have the same two copies and no other.
bool can_merge_with_next(const ClusterMap& map, const Slice& slice);
Result<void> request_merge(MapEditor& editor, RoutingKey first_key);

// Each fails with ESTALE unless the slices still have the given epochs.
Transition make_split_transition(RoutingKey first_key, MapVersion epoch);
Transition make_merge_transition(RoutingKey first_key, MapVersion epoch, MapVersion next_epoch);

}  // namespace symblock
