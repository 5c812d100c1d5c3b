// The pool replicas of one base slice. docs/pool.md describes their states.
#pragma once

#include <cstddef>

#include "map/cluster_map.hpp"

namespace symblock {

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

// Whether the replica counts as a holder of acknowledged writes, and is a source for merges.
constexpr bool is_trusted(const PoolReplica& replica) {
  return !replica.is_rolled_back && !replica.is_outdated;
}

// The number of trusted or destroyed replicas that have each acknowledged write.
inline uint32_t count_write_holders(const BaseSlice& base) {
  return base.has_three_complete_replicas ? kMaxPoolReplicaCount : kMinPoolReplicaCount;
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
// Returns the number of failure domains in which a trusted replica's node is down.
size_t count_down_domains(const ClusterMap& map, const BaseSlice& base);
// Whether the trusted replicas together have every acknowledged write.
bool are_trusted_replicas_sufficient(const BaseSlice& base);

// For these, `node` must have a replica of `base`.
const PoolReplica& get_node_replica(const BaseSlice& base, NodeId node);
// Returns the BaseSlice::destroyed_replica_count after the destruction of that replica.
uint32_t count_destroyed_replicas_with(const BaseSlice& base, NodeId node);
bool is_data_lost_without(const BaseSlice& base, NodeId node);

// A base slice is readable with one in-sync replica.
size_t count_pool_replicas(const BaseSlice& base, ReplicaState state);
size_t count_active_replicas(const BaseSlice& base);
// Whether it has the cluster's target of in-sync replicas.
bool is_fully_redundant(const ClusterMap& map, const BaseSlice& base);
// Whether no map from `version` on has given `base` two active replicas.
inline bool is_unwritable_since(const BaseSlice& base, uint64_t version) {
  return count_active_replicas(base) < kMinPoolReplicaCount &&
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
bool has_returning_replica(const ClusterMap& map, const BaseSlice& base);

// Makes the active `replica` retained as of map version `version`.
void retain_replica(PoolReplica& replica, MapVersion version);
// Once two in-sync replicas may serve, no retained one is needed for any write. Drops those, or
// keeps them as outdated if their catch-up can restore the third replica.
void release_retained_replicas(const ClusterMap& map, BaseSlice& base);
// Ends BaseSlice::has_three_complete_replicas.
void allow_two_replicas(const ClusterMap& map, BaseSlice& base);

}  // namespace symblock
