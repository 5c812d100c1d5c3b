// The pool replicas of one base slice. docs/pool.md describes their states.
#pragma once

#include <cstddef>

#include "map/cluster_map.hpp"

namespace symblock {

inline constexpr size_t kPoolReplicaCount = 2;

// Whether the replica takes writes.
constexpr bool is_active(const PoolReplica& replica) {
  return replica.state != ReplicaState::kRetained;
}

// Whether the replica has every acknowledged write.
constexpr bool is_complete(const PoolReplica& replica) {
  return replica.state == ReplicaState::kInSync || replica.was_last_in_sync;
}

// Whether the replica has never been in sync: it is an unfinished replacement or target of a move.
constexpr bool is_partial(const PoolReplica& replica) {
  return replica.state == ReplicaState::kSyncing ? replica.retained_epoch == 0
                                                 : replica.was_never_in_sync;
}

inline auto make_node_predicate(NodeId node) {
  return [node](const PoolReplica& replica) { return replica.shard.node == node; };
}

// Each returns null if there is no such replica.
const PoolReplica* find_pool_replica(const BaseSlice& base, ShardId shard);
// While no replica is in sync, this one merges the others and then becomes in sync.
const PoolReplica* find_merging_replica(const ClusterMap& map, const BaseSlice& base);
// Whether the replicas on nodes that are up together have every acknowledged write, and include a
// witness of every former home.
bool can_merge_without_down_nodes(const ClusterMap& map, const BaseSlice& base);
// Whether the replicas that are not rolled back together have every acknowledged write.
bool are_trusted_replicas_sufficient(const BaseSlice& base);

// A base slice is readable with one in-sync replica, and fully redundant with two.
size_t count_pool_replicas(const BaseSlice& base, ReplicaState state);
size_t count_active_replicas(const BaseSlice& base);
// Whether no map from `version` on has given `base` two active replicas.
inline bool is_unwritable_since(const BaseSlice& base, uint64_t version) {
  return count_active_replicas(base) < kPoolReplicaCount &&
         version >= (base.writable_end_version != 0 ? base.writable_end_version : base.pool_epoch);
}

// Whether every replica can be asked for its copy of a corrupt block.
bool are_all_replicas_in_sync(const BaseSlice& base);

// Whether an active replica is in the failure domain of `node`.
bool is_domain_in_use(const ClusterMap& map, const BaseSlice& base, const Node& node);

// Whether the retained `replica` may become syncing. One that has been in sync displaces a partial
// one from its failure domain. A partial one, or one on a full file system, returns only if the
// base slice lacks a second replica.
bool can_rejoin(const ClusterMap& map, const BaseSlice& base, const PoolReplica& replica);
// Whether `replica` has been in sync, and is fetching the writes that it has missed since.
bool is_returning(const ClusterMap& map, const BaseSlice& base, const PoolReplica& replica);

// Makes the active `replica` retained as of map version `version`.
void retain_replica(PoolReplica& replica, MapVersion version);
// Does nothing unless the base slice is fully redundant.
void drop_unneeded_retained_replicas(BaseSlice& base);

}  // namespace symblock
