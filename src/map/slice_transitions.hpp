// The map changes that a controller shard proposes for its copies. Each applies to the slice that
// starts at `first_key`, and fails with ESTALE unless that slice has the epoch `epoch`.
#pragma once

#include "map/map_editor.hpp"

namespace symblock {

// The syncing copy becomes the mirror. Drops the previous mirror and all retained copies, and sets
// may_be_dirty.
Transition make_in_sync_transition(RoutingKey first_key, MapVersion epoch);

// Requires a slice without a mirror. Clears may_be_dirty and drops all retained copies. A
// recovering home stops recovering and gets a new since_epoch.
Transition make_clean_transition(RoutingKey first_key, MapVersion epoch);

// Voids the shutdown markers up to `marker_version`, so that the home may cache writes again.
Transition make_resumption_transition(RoutingKey first_key, MapVersion epoch,
                                      WriteVersion marker_version);

// Records the shared_version of the retained copy on `shard`, in a slice without a home. A
// `shared_version` of 0 states that the shard does not have the copy, which is then dropped.
// The condition is not the epoch but that the map lists the copy, with the node's `incarnation`.
Transition make_retained_report_transition(RoutingKey first_key, ShardId shard,
                                           uint64_t incarnation, WriteVersion shared_version);

// Whether `node` may get a syncing copy of `slice`, which must not have one.
bool can_add_syncing_copy(const ClusterMap& map, const Slice& slice, const Node& node);
// Whether `shard` is another shard of the node that has the slice's mirror.
bool is_sibling_of_mirror(const Slice& slice, ShardId shard);
// Also accepts a sibling of the mirror, without which two controllers could not even out shards.
Result<void> add_syncing_copy(MapEditor& editor, RoutingKey first_key, ShardId shard);

// Whether the syncing copy is a retained copy too. It then stays valid as one.
bool is_resyncing(const Slice& slice);
// Makes the retained copy on `node` the syncing copy, in place of any other, if it qualifies.
void resync_retained_copy(MapEditor& editor, RoutingKey first_key, const Node& node);
// Drops the syncing copy, so that the planner chooses another.
Transition make_copy_cancellation_transition(RoutingKey first_key, MapVersion epoch);

// The home and the mirror trade roles. Requires a slice with a mirror and no syncing copy.
Result<void> swap_home_and_mirror(MapEditor& editor, RoutingKey first_key);

// Resets `copy`, the home or the mirror of `slice`, and retains it unless the slice is clean.
void retain_copy(Slice& slice, std::optional<CacheCopy>& copy);
// Retains the mirror and drops the syncing copy.
void remove_mirrors(Slice& slice);

// Drops the retained copy on `node`, if there is one. A dirty slice that has no copy left waits
// for a pool replica, which decides whether it is lost (map/shutdown_markers.hpp). If the copy's
// process `may_still_serve` with an older map, check_other_witnesses must have succeeded.
void drop_retained_copy(MapEditor& editor, RoutingKey first_key, NodeId node, bool may_still_serve);

}  // namespace symblock
