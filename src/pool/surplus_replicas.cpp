#include "pool/surplus_replicas.hpp"

#include "map/pool_placement.hpp"
#include "map/replica_planner.hpp"
#include "pool/shard_context.hpp"

namespace symblock::pool {
namespace {

// Shares of the capacity. Copies stop below the first, and writes wait only above it.
constexpr uint64_t kCancellationPercent = 110;
constexpr uint64_t kRemainingPercent = 100;

}  // namespace

void SurplusReplicas::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = context_.get_map();
  for (const size_t index : map.list_changed_bases(previous)) {
    const PoolReplica* own = context_.find_own_replica(index);
    if (own != nullptr && !is_partial(*own)) {
      partial_indexes_.erase(index);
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
  const double balanced_count =
      estimate_balanced_replica_count(map, *map.find_node(context_.get_shard_id().node));
  permanent_share_ =
      balanced_count / std::max(balanced_count, static_cast<double>(complete_indexes_.size()));
}

void SurplusReplicas::handle_tick() {
  std::erase_if(dropped_indexes_, [this](uint32_t index) {
    if (!context_.store.get_index().get_replica(index).get_extents().empty()) return false;
    partial_indexes_.erase(index);
    return true;
  });
  cancel_replacements();
}

void SurplusReplicas::cancel_replacements() {
  const Timestamp now = context_.scheduler.get_time();
  const uint64_t capacity = context_.metrics.capacity_bytes / kBlockSize;
  uint64_t block_count = context_.store.count_data_blocks();
  if (!context_.is_serving || now < next_cancellation_time_ ||
      block_count * 100 <= capacity * kCancellationPercent) {
    return;
  }
  next_cancellation_time_ = now + context_.options.failure_timeout;
  std::vector<ReplicaReport> replicas;
  for (const uint32_t index : partial_indexes_) {
    if (block_count * 100 <= capacity * kRemainingPercent) break;
    const BaseSlice& base = context_.get_base(index);
    if (!can_cancel_replacement(context_.get_map(), base, context_.get_shard_id())) continue;
    replicas.push_back({index, base.pool_epoch});
    block_count -=
        context_.store.count_replica_blocks(context_.store.get_index().get_replica(index));
  }
  if (replicas.empty()) return;
  // The planner then names no other replacement on this shard until its report is exact.
  context_.usage_reporter.record_blocked_copy();
  context_.control.propose(
      make_replacement_cancellation_transition(context_.get_shard_id(), std::move(replicas)));
}

uint64_t SurplusReplicas::count_partial_blocks() const {
  uint64_t block_count = 0;
  for (const uint32_t index : partial_indexes_) {
    block_count +=
        context_.store.count_replica_blocks(context_.store.get_index().get_replica(index));
  }
  return block_count;
}

}  // namespace symblock::pool
