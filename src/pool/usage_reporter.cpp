#include "pool/usage_reporter.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "map/pool_space.hpp"
#include "pool/shard_context.hpp"

namespace symblock::pool {
namespace {

// In failure timeouts.
constexpr int kUsageCheckIntervalFactor = 2;
constexpr int kBlockedCopyTimeoutFactor = 4;
// The tolerance is this fraction of the fullest shard's free space, and at least the next one of
// the own capacity. So filling a pool takes about a dozen reports of each shard.
constexpr uint64_t kFreeSpaceDivisor = 4;
constexpr uint64_t kMinToleranceDivisor = 32;

uint64_t get_distance(uint64_t first, uint64_t second) {
  return std::max(first, second) - std::min(first, second);
}

// `small_count` is the number of replicas that `usage` does not list.
uint64_t get_largest_change(const PoolUsage& recorded, const PoolUsage& usage,
                            uint64_t small_count) {
  uint64_t change =
      std::max({get_distance(recorded.capacity_bytes, usage.capacity_bytes),
                get_distance(recorded.used_bytes, usage.used_bytes),
                get_distance(recorded.mean_replica_bytes, usage.mean_replica_bytes) * small_count});
  for (const PoolUsage* report : {&recorded, &usage}) {
    for (const ReplicaSize& size : report->large_replicas) {
      change = std::max(change, get_distance(get_replica_bytes(recorded, size.base_index),
                                             get_replica_bytes(usage, size.base_index)));
    }
  }
  return change;
}

}  // namespace

void UsageReporter::record_blocked_copy() {
  blocked_until_ =
      context_.scheduler.get_time() + kBlockedCopyTimeoutFactor * context_.options.failure_timeout;
}

void UsageReporter::handle_tick() {
  const Timestamp now = context_.scheduler.get_time();
  if (!context_.is_serving || now < next_check_time_) return;
  next_check_time_ = now + kUsageCheckIntervalFactor * context_.options.failure_timeout;
  const ShardId shard = context_.get_shard_id();
  const PoolUsage recorded =
      get_shard_usage(*context_.get_map().find_node(shard.node), shard.index);
  if (recorded.capacity_bytes == 0) return;  // The planner then only counts replicas.
  PoolUsage usage = measure_usage();
  const uint64_t small_count = context_.reservations.get_surplus().get_complete_indexes().size() -
                               usage.large_replicas.size();
  if ((usage.has_blocked_copy != recorded.has_blocked_copy ||
       get_largest_change(recorded, usage, small_count) > get_tolerance()) &&
      is_rule_enabled("pool.report_usage")) {
    record_probe("pool.usage_reported");
    context_.control.report_slices(
        {{.step = SliceStep::kPoolUsage, .pool_shard = shard, .usage = std::move(usage)}});
  }
}

PoolUsage UsageReporter::measure_usage() const {
  PoolUsage usage{.capacity_bytes = context_.metrics.capacity_bytes,
                  .has_blocked_copy = context_.scheduler.get_time() < blocked_until_};
  uint64_t small_count = 0;
  for (const uint32_t index : context_.reservations.get_surplus().get_complete_indexes()) {
    const uint64_t bytes =
        context_.store.count_replica_blocks(context_.store.get_index().get_replica(index)) *
        kBlockSize;
    usage.used_bytes += bytes;
    if (bytes >= usage.capacity_bytes / kLargeReplicaDivisor) {
      usage.large_replicas.push_back({index, bytes});
    } else {
      usage.mean_replica_bytes += bytes;
      ++small_count;
    }
  }
  usage.mean_replica_bytes /= std::max<uint64_t>(small_count, 1);
  return usage;
}

uint64_t UsageReporter::get_tolerance() const {
  const uint64_t capacity = context_.metrics.capacity_bytes;
  uint64_t min_free_bytes = capacity;
  for (const Node* node : context_.get_map().list_up_nodes(NodeRole::kPool)) {
    for (const PoolUsage& usage : node->shard_usages) {
      if (usage.has_blocked_copy) return capacity / kLargeReplicaDivisor;
      if (usage.capacity_bytes == 0) continue;
      min_free_bytes = std::min(
          min_free_bytes, usage.capacity_bytes - std::min(usage.capacity_bytes, usage.used_bytes));
    }
  }
  return std::max(min_free_bytes / kFreeSpaceDivisor, capacity / kMinToleranceDivisor);
}

}  // namespace symblock::pool
