#include "map/pool_replicas.hpp"

#include <algorithm>
#include <functional>
#include <tuple>

namespace symblock {

const PoolReplica* find_pool_replica(const BaseSlice& base, ShardId shard) {
  const auto replica = std::ranges::find(base.pool_replicas, shard, &PoolReplica::shard);
  return replica == base.pool_replicas.end() ? nullptr : &*replica;
}

const PoolReplica* find_merging_replica(const BaseSlice& base) {
  if (base.pool_replicas.empty() || count_pool_replicas(base, ReplicaState::kInSync) != 0) {
    return nullptr;
  }
  return &*std::ranges::min_element(base.pool_replicas, {}, [](const PoolReplica& replica) {
    return std::tuple{!replica.was_last_in_sync, replica.is_rolled_back, replica.since_epoch};
  });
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

void drop_unneeded_retained_replicas(BaseSlice& base) {
  if (count_pool_replicas(base, ReplicaState::kInSync) < kPoolReplicaCount) return;
  std::erase_if(base.pool_replicas, std::not_fn(is_active));
  base.destroyed_replica_count = 0;
}

}  // namespace symblock
