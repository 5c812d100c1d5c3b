// Map changes that no planner chose, for moving slices at arbitrary moments.
#pragma once

#include "map/map_editor.hpp"

namespace symblock::simulation {

// The home and the mirror of the slice that contains `key` trade roles.
Transition make_forced_swap(RoutingKey key);
// Adds a syncing copy on `target`, which then replaces the mirror.
Transition make_forced_copy(RoutingKey key, ShardId target);

}  // namespace symblock::simulation
