#include "map/pool_replicas.hpp"

#include <algorithm>
#include <functional>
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
    return std::tuple{replica.is_rolled_back,
                      !map.is_node_up(replica.shard.node),
                      !replica.was_last_in_sync,
                      is_partial(replica),
                      is_drained_as_full(map.find_node(replica.shard.node)),
                      replica.since_epoch};
  });
}

bool can_merge_without_down_nodes(const ClusterMap& map, const BaseSlice& base) {
  if (!is_rule_enabled("pool.merge_without_down_nodes")) return false;
  // Only the other replicas could show that such a disk lacks its last writes.
  const auto may_be_rolled_back = [&](const PoolReplica& replica) {
    return replica.unverified && map.is_node_up(replica.shard.node) &&
           is_rule_enabled("pool.unverified_replica_awaits_others");
  };
  if (std::ranges::any_of(base.pool_replicas, may_be_rolled_back)) return false;
  std::set<std::string_view> down_domains;
  for (const PoolReplica& replica : base.pool_replicas) {
    const Node& node = *map.find_node(replica.shard.node);
    if (node.is_up && is_complete(replica)) return true;
    if (!node.is_up) down_domains.insert(node.failure_domain);
  }
  // Each write and each confirmation of a read has then reached two failure domains.
  return down_domains.size() <= 1 && base.destroyed_replica_count == 0 &&
         (!base.may_use_sole_replica || !is_rule_enabled("pool.await_sole_replica"));
}

bool are_trusted_replicas_sufficient(const BaseSlice& base) {
  return base.destroyed_replica_count < kPoolReplicaCount ||
         std::ranges::any_of(base.pool_replicas, is_complete);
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
  if (!node.is_up || (is_last_resort && count_active_replicas(base) >= kPoolReplicaCount)) {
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

void retain_replica(PoolReplica& replica, MapVersion version) {
  replica.was_never_in_sync = is_partial(replica);
  replica.state = ReplicaState::kRetained;
  replica.retained_epoch = version;
}

void drop_unneeded_retained_replicas(BaseSlice& base) {
  if (count_pool_replicas(base, ReplicaState::kInSync) < kPoolReplicaCount) return;
  std::erase_if(base.pool_replicas, std::not_fn(is_active));
  base.destroyed_replica_count = 0;
}

}  // namespace symblock
