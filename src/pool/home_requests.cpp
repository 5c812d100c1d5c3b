#include "pool/home_requests.hpp"

#include "base/test_hooks.hpp"

namespace symblock::pool {

uint32_t HomeRequests::get_base_index(RoutingKey key) const {
  return static_cast<uint32_t>(context_.get_map().get_base_index(key));
}

bool HomeRequests::is_in_sync(uint32_t base_index) const {
  return context_.find_own_replica(base_index)->state == ReplicaState::kInSync;
}

// FileSystemMonitor moves the replicas if other nodes can take them, and writes wait for that.
PoolStatus HomeRequests::check_home(const RequestOrigin& origin, RoutingKey key) const {
  const uint32_t base_index = get_base_index(key);
  const PoolReplica* replica = context_.find_own_replica(
      base_index, is_rule_enabled("pool.pool_epoch_fence") ? origin.map_version : UINT32_MAX);
  const Slice& slice = context_.get_map().get_slice(key);
  const bool is_home =
      slice.home && slice.home->shard == origin.sender && slice.epoch <= origin.map_version;
  if (replica == nullptr || replica->state == ReplicaState::kRetained ||
      (!is_home && is_rule_enabled("pool.home_fence"))) {
    record_probe("pool.stale_request");
    return PoolStatus::kStale;
  }
  return count_pool_replicas(context_.get_base(base_index), ReplicaState::kInSync) == 0
             ? PoolStatus::kUnavailable
             : PoolStatus::kOk;
}

void HomeRequests::start_waiting_requests() {
  start_waiting_writes();
  start_waiting_reads();
}

}  // namespace symblock::pool
