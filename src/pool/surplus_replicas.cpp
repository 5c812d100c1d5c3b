#include "pool/surplus_replicas.hpp"

#include "base/test_hooks.hpp"
#include "map/drain_transitions.hpp"
#include "map/replica_planner.hpp"
#include "pool/shard_context.hpp"

namespace symblock::pool {
namespace {

// In failure timeouts, which leaves time for the moves of the previous step.
constexpr int kCheckIntervalFactor = 4;
constexpr uint64_t kWeightStepPercent = 92;
// Of the shard's capacity. In a pool that is too small, every node reaches it.
constexpr uint64_t kMinWeightPercent = 60;

}  // namespace

void SurplusReplicas::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = context_.get_map();
  for (const size_t index : map.list_changed_bases(previous)) {
    const PoolReplica* own = context_.find_own_replica(index);
    if (own != nullptr && !is_partial(*own)) {
      has_finished_copy_ |= partial_indexes_.erase(index) != 0;
      complete_indexes_.insert(index);
    } else if (complete_indexes_.erase(index) != 0 || own != nullptr) {
      partial_indexes_.insert(index);
    }
    if (own == nullptr && partial_indexes_.contains(index)) {
      dropped_indexes_.insert(index);
    } else {
      dropped_indexes_.erase(index);
    }
  }
  balanced_count_ =
      estimate_balanced_replica_count(map, *map.find_node(context_.get_shard_id().node));
  permanent_share_ =
      balanced_count_ / std::max(balanced_count_, static_cast<double>(complete_indexes_.size()));
}

void SurplusReplicas::handle_tick() {
  std::erase_if(dropped_indexes_, [this](uint32_t index) {
    if (!context_.store.get_index().get_replica(index).get_extents().empty()) return false;
    partial_indexes_.erase(index);
    return true;
  });
  has_finished_copy_ = has_finished_copy_ && context_.store.is_almost_full();
  lower_weight_if_filled();
}

bool SurplusReplicas::is_filled_by_copies() const {
  if (!context_.store.is_almost_full() ||
      static_cast<double>(partial_indexes_.size() + complete_indexes_.size()) > balanced_count_) {
    return false;
  }
  const ClusterMap& map = context_.get_map();
  // Unlike the replacement of a replica that may return.
  const auto is_permanent_copy = [this](uint32_t index) {
    const BaseSlice& base = context_.get_base(index);
    const PoolReplica* own = context_.find_own_replica(index);
    return own != nullptr && is_active(*own) &&
           std::ranges::all_of(base.pool_replicas, [](const PoolReplica& replica) {
             return is_active(replica) || is_partial(replica);
           });
  };
  return check_drain_targets(map, *map.find_node(context_.get_shard_id().node)) &&
         ((has_finished_copy_ && context_.store.is_full()) ||
          std::ranges::any_of(partial_indexes_, is_permanent_copy));
}

// The planner counts replicas, and this shard's may be larger than the mean.
void SurplusReplicas::lower_weight_if_filled() {
  const Timestamp now = context_.scheduler.get_time();
  if (!context_.is_serving || now < next_check_time_) return;
  next_check_time_ = now + kCheckIntervalFactor * context_.options.failure_timeout;
  const bool is_filled = is_filled_by_copies() && is_rule_enabled("pool.lower_weight");
  if (!std::exchange(was_filled_, is_filled) || !is_filled) return;
  const Node& node = *context_.get_map().find_node(context_.get_shard_id().node);
  const uint64_t capacity = node.shard_capacity * kWeightStepPercent / 100;
  if (capacity * 100 < context_.metrics.capacity_bytes * kMinWeightPercent) return;
  context_.control.propose([id = node.id, capacity](MapEditor& editor) -> Result<void> {
    if (!editor.get_map().is_node_up(id)) return make_error(ESTALE, "node {} is down", id);
    Node lowered_node = *editor.get_map().find_node(id);
    lowered_node.shard_capacity = capacity;
    editor.put_node(lowered_node);
    return {};
  });
}

uint64_t SurplusReplicas::count_partial_blocks() const {
  uint64_t block_count = 0;
  for (const uint32_t index : partial_indexes_) {
    block_count += context_.store.get_index().get_replica(index).directory->data_block_count;
  }
  return block_count;
}

}  // namespace symblock::pool
