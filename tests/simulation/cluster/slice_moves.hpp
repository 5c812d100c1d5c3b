// Map changes that no planner chose, for moving slices at arbitrary moments.
#pragma once

#include <set>

#include "map/map_editor.hpp"

namespace symblock::simulation {

// The home and the mirror of the slice that contains `key` trade roles.
Transition make_forced_swap(RoutingKey key);
// Adds a syncing copy on `target`, which then replaces the mirror.
Transition make_forced_copy(RoutingKey key, ShardId target);
// Requests a split of the slice that contains keys.front(), at each of `keys` that lies inside it.
Transition make_forced_split(std::set<RoutingKey> keys);
// Requests the merge of the slice that contains `key` with a neighbor. If their copies differ,
// takes one step that makes them equal instead.
Transition make_forced_merge(RoutingKey key);

}  // namespace symblock::simulation
