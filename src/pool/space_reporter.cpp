#include "pool/space_reporter.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.hpp"
#include "base/units.hpp"
#include "block/storage_limits.hpp"
#include "pool/shard_context.hpp"

namespace symblock::pool {
namespace {

// A limit is announced once it has changed by this fraction.
constexpr uint32_t kChangeDivisor = 4;

uint32_t clamp_count(uint64_t count) {
  return static_cast<uint32_t>(std::clamp<uint64_t>(count, 1, UINT32_MAX));
}

}  // namespace

void SpaceReporter::describe_space(PoolReply& reply) const {
  if (!context_.is_serving) return;
  const ReservationTable& reservations = context_.reservations;
  reply.flags = (context_.store.is_full() ? kPoolIsFull : 0) |
                (reservations.is_restricted() ? kPoolIsRestricted : 0) |
                (reservations.expects_space() ? kPoolExpectsSpace : 0) |
                (context_.purger.can_free_space() ? kPoolCanPurge : 0) |
                (reservations.needs_destage() ? kPoolNeedsDestage : 0) |
                (context_.tombstones.needs_floors() ? kPoolNeedsFloors : 0);
  reply.deletion_version = context_.tombstones.get_deletion_version();
  reply.max_data_block_count = clamp_count(reservations.count_reservable_data_blocks());
  reply.max_block_count = clamp_count(reservations.count_reservable_blocks());
  reply.credit_limit = reservations.get_credit_limit();
}

void SpaceReporter::announce_changes() {
  PoolReply reply;
  describe_space(reply);
  const auto [low_limit, high_limit] =
      std::minmax(reply.credit_limit, announced_reply_.credit_limit);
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
  // A shard that can purge refuses no write, so it must not refuse snapshots or raise an alert.
  metrics.pool_full_shard_count = is_full && !context_.purger.can_free_space() ? 1 : 0;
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
      fmt::format("pool shard {} uses {} of {}{}", context_.get_shard_id().index,
                  format_size(used_bytes), format_size(capacity_bytes),
                  context_.store.is_limited_by_memory() ? " (limited by its index's memory)" : "");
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
