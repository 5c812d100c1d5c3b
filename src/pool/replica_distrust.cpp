#include "pool/replica_distrust.hpp"

#include <spdlog/spdlog.h>

#include "base/test_hooks.hpp"

namespace symblock::pool {

bool propose_distrust(ShardContext& context, uint32_t base_index, ShardId shard,
                      const ShutdownMarkers& markers) {
  const BaseSlice& base = context.get_base(base_index);
  if (!can_distrust_replica(context.get_map(), base, shard) ||
      !is_rule_enabled("pool.distrust_damaged_replica")) {
    return false;
  }
  // A shutdown may have destaged to this replica alone.
  const auto is_unreplicated = [](const ShutdownMarker& marker) {
    return marker.replica_count < kMinPoolReplicaCount;
  };
  const auto is_complete_peer = [shard](const PoolReplica& replica) {
    return replica.shard != shard && is_complete(replica);
  };
  if (std::ranges::any_of(markers, is_unreplicated) &&
      std::ranges::none_of(base.pool_replicas, is_complete_peer)) {
    return false;
  }
  record_probe("pool.distrust_damaged_replica");
  if (context.damaged_message_log_limiter.try_acquire(context.scheduler.get_time())) {
    spdlog::warn("the replica of base slice {} on {} is damaged, and catches up from the others",
                 base_index, context.get_map().find_node(shard.node)->name);
  }
  context.control.propose(make_distrust_transition(shard, base_index, base.pool_epoch));
  return true;
}

void distrust_replicas_with_lost_pages(ShardContext& context) {
  std::set<uint32_t> base_indexes;
  for (const ExtentId& id : context.store.get_loader().list_lost_pages()) {
    if (context.find_own_replica(id.base_index) != nullptr) base_indexes.insert(id.base_index);
  }
  for (const uint32_t base_index : base_indexes) {
    propose_distrust(context, base_index, context.get_shard_id(),
                     context.store.get_index().get_replica(base_index).markers);
  }
}

}  // namespace symblock::pool
