#include "pool/space_reporter.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.hpp"
#include "base/units.hpp"
#include "block/storage_limits.hpp"
#include "pool/shard_context.hpp"

namespace symblock::pool {
namespace {

// The limits of all controller shards add up to this fraction of the free space. The rest absorbs
// uneven hashing, limits that are not announced yet, and the request that exceeds a limit.
constexpr uint64_t kLimitDivisor = 2;
// A limit is announced once it has changed by this fraction.
constexpr uint32_t kChangeDivisor = 4;

uint32_t clamp_count(uint64_t count) {
  return static_cast<uint32_t>(std::clamp<uint64_t>(count, 1, UINT32_MAX));
}

}  // namespace

void SpaceReporter::describe_space(PoolReply& reply) const {
  if (!context_.is_serving) return;
  const uint64_t free_count = context_.store.count_free_blocks();
  reply.flags = context_.store.is_full() ? kPoolIsFull : 0;
  reply.free_block_count = clamp_count(free_count);
  const uint64_t divisor = replica_count_ * controller_shard_count_ * kLimitDivisor;
  reply.dirty_block_limit =
      divisor == 0 ? UINT32_MAX
                   : clamp_count(free_count * context_.get_map().base_slices.size() / divisor);
}

void SpaceReporter::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = context_.get_map();
  const auto count_replicas = [this](const BaseSlice& base) {
    const PoolReplica* replica = find_pool_replica(base, context_.get_shard_id());
    return replica != nullptr && is_active(*replica) ? 1U : 0U;
  };
  if (previous == nullptr) replica_count_ = 0;
  for (const size_t index : map.list_changed_bases(previous)) {
    replica_count_ += count_replicas(*map.base_slices[index]);
    if (previous != nullptr) replica_count_ -= count_replicas(*previous->base_slices[index]);
  }
  if (previous != nullptr && previous->nodes == map.nodes) return;
  // The caches of the controllers that are down may hold dirty blocks too.
  controller_shard_count_ = 0;
  for (const auto& [id, node] : *map.nodes) {
    if (node.role == NodeRole::kController) controller_shard_count_ += node.shard_count;
  }
}

void SpaceReporter::announce_changes() {
  PoolReply reply;
  describe_space(reply);
  const auto [low_limit, high_limit] =
      std::minmax(reply.dirty_block_limit, announced_reply_.dirty_block_limit);
  if (!context_.is_serving || (reply.flags == announced_reply_.flags &&
                               high_limit - low_limit <= high_limit / kChangeDivisor)) {
    return;
  }
  announced_reply_ = reply;
  if (!is_rule_enabled("pool.announce_space")) return;
  for (const ChannelId id : channel_ids_) context_.send_reply({id}, PoolStatus::kOk);
}

void SpaceReporter::handle_tick() {
  ShardMetrics& metrics = context_.metrics;
  const bool is_full = context_.store.is_full();
  metrics.pool_full_shard_count = is_full ? 1 : 0;
  const uint64_t used_bytes = metrics.used_bytes;
  const uint64_t capacity_bytes = metrics.capacity_bytes;
  SpaceLevel level = SpaceLevel::kSufficient;
  if (used_bytes * 100 > capacity_bytes * kPoolWarningPercent) level = SpaceLevel::kLow;
  if (is_full) level = SpaceLevel::kFull;
  // The first report of a full shard is not delayed by the warning that preceded it.
  if (level == logged_level_ ||
      (level < logged_level_ && !log_limiter_.try_acquire(context_.scheduler.get_time()))) {
    return;
  }
  logged_level_ = level;
  const std::string usage =
      fmt::format("pool shard {} uses {} of {}", context_.get_shard_id().index,
                  format_size(used_bytes), format_size(capacity_bytes));
  if (level == SpaceLevel::kFull) {
    spdlog::error("{} and is full: writes to unallocated blocks fail with ENOSPC", usage);
  } else if (level == SpaceLevel::kLow) {
    spdlog::warn("{}, more than {}%: delete or trim data, or add a pool node", usage,
                 kPoolWarningPercent);
  } else {
    spdlog::info("{} and has free space again", usage);
  }
}

}  // namespace symblock::pool
