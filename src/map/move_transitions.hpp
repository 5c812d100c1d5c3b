// A move takes a slice to any two shards, by up to four copies and swaps. The map stores its
// target, so any controller can continue it, and the slice has two complete copies throughout.
#pragma once

#include "map/map_editor.hpp"

namespace symblock {

// The slice must have a home. The mirror is node 0 if it has none.
Placement get_placement(const Slice& slice);
// As get_placement, but once the slice's move and its syncing copy have ended.
Placement get_final_placement(const ClusterMap& map, const Slice& slice);
// Whether the slice has a mirror, and a move has steps left or its copy is in progress.
bool is_moving(const Slice& slice);
// Whether the slice has a mirror, and is neither moving nor being split.
bool is_steady(const Slice& slice);
// Whether a move has changed the slice's placement since `previous`, and has no steps left.
bool has_move_ended(const Slice& previous, const Slice& slice);
// Whether a slice without a mirror is being copied.
bool has_repair_copies(const ClusterMap& map);

// Fails unless both shards are on controllers that are up and not draining, in two failure domains.
Result<void> check_target(const ClusterMap& map, const Placement& target);

// Takes the first step, or requests it from the home. Fails with EBUSY unless the slice that
// contains `key` has a mirror and is not moving. A draining home may stay, as the home or as the
// mirror, in a move of one step.
Result<void> start_move(MapEditor& editor, RoutingKey key, const Placement& target);
// Whether the next step of the slice's move is a swap that waits for the home's report.
bool is_swap_requested(const Slice& slice);
// Applies that report. Returns false, without an edit, if the request of `epoch` has ended.
bool complete_swap(MapEditor& editor, RoutingKey first_key, MapVersion epoch);
// Takes the next step of every move that is ready for it, and cancels those whose target has
// failed.
void advance_moves(MapEditor& editor);

}  // namespace symblock
