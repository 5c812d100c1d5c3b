// Decides whether a pool disk that returns after a crash has all that it acknowledged.
//
// Its recorded sequence number may be older than its last write. Each controller shard keeps the
// number of the disk's last reply in its cache, and compares that with what the admission found.
#pragma once

#include "map/map_editor.hpp"

namespace symblock {

// Marks the replicas that took writes in the process `predecessor`, which has been evicted. `node`
// has the sequence numbers that its successor found. The records cover every write that was
// acknowledged before the map version `recorded_version`.
void mark_unverified_replicas(MapEditor& editor, const Node& predecessor, const Node& node,
                              MapVersion recorded_version);

// Call it when a merge makes a replica of `base` in sync.
void record_merge_sources(const ClusterMap& map, BaseSlice& base);

// Whether a reply of `shard` with `number` proves a rollback that `map` does not account for.
bool is_rollback_proven(const ClusterMap& map, ShardId shard, SequenceNumber number);
// Accounts for that rollback. Fails with ESTALE unless is_rollback_proven.
Transition make_rollback_transition(ShardId shard, SequenceNumber number);

// Controller `id` has found no rollback up to `checked_version`. Returns the transition that
// records this, and verifies the replicas that all controllers have checked. Returns null unless a
// merge that waits for a down node could gain from it.
Transition plan_replica_verification(const ClusterMap& map, NodeId id, MapVersion checked_version);

}  // namespace symblock
