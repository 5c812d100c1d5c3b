#include "map/pool_replicas.hpp"

#include <algorithm>
#include <set>
#include <string_view>
#include <tuple>

#include "base/test_hooks.hpp"
#include "map/drain_transitions.hpp"

namespace symblock {

const PoolReplica* find_pool_replica(const BaseSlice& base, ShardId shard) {
  const auto replica = std::ranges::find(base.pool_replicas, shard, &PoolReplica::shard);
  return replica == base.pool_replicas.end() ? nullptr : &*replica;
}

const PoolReplica* find_merging_replica(const ClusterMap& map, const BaseSlice& base) {
  if (base.pool_replicas.empty() || count_pool_replicas(base, ReplicaState::kInSync) != 0) {
    return nullptr;
  }
  return &*std::ranges::min_element(base.pool_replicas, {}, [&](const PoolReplica& replica) {
    return std::tuple{!is_trusted(replica),
                      !map.is_node_up(replica.shard.node),
                      !replica.was_last_in_sync,
                      is_partial(replica),
                      is_drained_as_full(map.find_node(replica.shard.node)),
                      replica.since_epoch};
  });
}

size_t count_down_domains(const ClusterMap& map, const BaseSlice& base) {
  std::set<std::string_view> domains;
  for (const PoolReplica& replica : base.pool_replicas) {
    const Node& node = *map.find_node(replica.shard.node);
    if (!node.is_up && is_trusted(replica)) domains.insert(node.failure_domain);
  }
  return domains.size();
}

bool can_merge_without_down_nodes(const ClusterMap& map, const BaseSlice& base) {
  if (!is_rule_enabled("pool.merge_without_down_nodes")) return false;
  const auto is_up = [&](const PoolReplica& replica) { return map.is_node_up(replica.shard.node); };
  // Only the other replicas could show that such a disk lacks its last writes.
  const bool may_be_rolled_back =
      std::ranges::any_of(base.pool_replicas,
                          [&](const PoolReplica& replica) {
                            return replica.unverified && is_trusted(replica) && is_up(replica);
                          }) &&
      is_rule_enabled("pool.unverified_replica_awaits_others");
  const size_t down_count = count_down_domains(map, base);
  const bool is_complete_replica_up =
      std::ranges::any_of(base.pool_replicas | std::views::filter(is_up), is_complete);
  // One of the three is up and intact, even if one unverified disk is an old copy. A sole replica
  // is not skipped, because it may have released the versions that its undo would need.
  if (base.has_three_complete_replicas && is_rule_enabled("pool.merge_two_of_three") &&
      (is_complete_replica_up || !base.may_use_sole_replica) &&
      down_count + base.destroyed_replica_count + (may_be_rolled_back ? 1 : 0) <
          kMaxPoolReplicaCount) {
    return true;
  }
  if (may_be_rolled_back) return false;
  if (is_complete_replica_up) return true;
  // Each write and each confirmation of a read has then reached two failure domains.
  return down_count <= 1 && base.destroyed_replica_count == 0 &&
         (!base.may_use_sole_replica || !is_rule_enabled("pool.await_sole_replica"));
}

bool are_trusted_replicas_sufficient(const BaseSlice& base) {
  return base.destroyed_replica_count < count_write_holders(base) ||
         std::ranges::any_of(base.pool_replicas, is_complete);
}

const PoolReplica& get_node_replica(const BaseSlice& base, NodeId node) {
  return *std::ranges::find_if(base.pool_replicas, make_node_predicate(node));
}

uint32_t count_destroyed_replicas_with(const BaseSlice& base, NodeId node) {
  const PoolReplica& replica = get_node_replica(base, node);
  // A replacement of one of three complete replicas has no write that they lack.
  const bool is_holder =
      is_trusted(replica) && !(base.has_three_complete_replicas && is_partial(replica));
  return base.destroyed_replica_count + (is_holder ? 1 : 0);
}

// Two replicas may serve alone, whatever the target is. A third one then has old data.
bool is_data_lost_without(const BaseSlice& base, NodeId node) {
  return count_destroyed_replicas_with(base, node) >= count_write_holders(base) &&
         std::ranges::none_of(base.pool_replicas, [&](const PoolReplica& replica) {
           return replica.shard.node != node && is_complete(replica);
         });
}

bool is_fully_redundant(const ClusterMap& map, const BaseSlice& base) {
  return count_pool_replicas(base, ReplicaState::kInSync) >= map.settings.pool_replica_count;
}

size_t count_pool_replicas(const BaseSlice& base, ReplicaState state) {
  return std::ranges::count(base.pool_replicas, state, &PoolReplica::state);
}

bool are_all_replicas_in_sync(const BaseSlice& base) {
  return count_pool_replicas(base, ReplicaState::kInSync) == base.pool_replicas.size();
}

size_t count_active_replicas(const BaseSlice& base) {
  return std::ranges::count_if(base.pool_replicas, is_active);
}

bool is_domain_in_use(const ClusterMap& map, const BaseSlice& base, const Node& node) {
  return std::ranges::any_of(base.pool_replicas, [&](const PoolReplica& replica) {
    return is_active(replica) &&
           map.find_node(replica.shard.node)->failure_domain == node.failure_domain;
  });
}

bool can_rejoin(const ClusterMap& map, const BaseSlice& base, const PoolReplica& replica) {
  const Node& node = *map.find_node(replica.shard.node);
  // Hosts' writes would wait for a full file system again.
  const bool is_last_resort = is_partial(replica) || (is_drained_as_full(&node) &&
                                                      is_rule_enabled("pool.await_no_full_node"));
  if (!node.is_up || (is_last_resort && count_active_replicas(base) >= kMinPoolReplicaCount)) {
    return false;
  }
  return std::ranges::none_of(base.pool_replicas, [&](const PoolReplica& other) {
    return is_active(other) &&
           map.find_node(other.shard.node)->failure_domain == node.failure_domain &&
           !is_partial(other);
  });
}

bool is_returning(const ClusterMap& map, const BaseSlice& base, const PoolReplica& replica) {
  return replica.state != ReplicaState::kInSync && !is_partial(replica) &&
         (is_active(replica) || can_rejoin(map, base, replica));
}

bool has_returning_replica(const ClusterMap& map, const BaseSlice& base) {
  return std::ranges::any_of(base.pool_replicas, [&](const PoolReplica& replica) {
    return is_returning(map, base, replica);
  });
}

void retain_replica(PoolReplica& replica, MapVersion version) {
  replica.was_never_in_sync = is_partial(replica);
  replica.state = ReplicaState::kRetained;
  replica.retained_epoch = version;
}

void release_retained_replicas(const ClusterMap& map, BaseSlice& base) {
  const bool is_redundant = is_fully_redundant(map, base);
  if (is_redundant) base.has_three_complete_replicas = false;
  if (count_pool_replicas(base, ReplicaState::kInSync) < kMinPoolReplicaCount ||
      base.has_three_complete_replicas) {
    return;
  }
  std::erase_if(base.pool_replicas, [=](const PoolReplica& replica) {
    return !is_active(replica) && (is_redundant || is_partial(replica));
  });
  for (PoolReplica& replica : base.pool_replicas) {
    replica.is_outdated = !is_active(replica) && is_rule_enabled("pool.mark_outdated_replica");
  }
  base.destroyed_replica_count = 0;
  base.has_dropped_witness = false;
}

void allow_two_replicas(const ClusterMap& map, BaseSlice& base) {
  base.has_three_complete_replicas = false;
  release_retained_replicas(map, base);
}

}  // namespace symblock
