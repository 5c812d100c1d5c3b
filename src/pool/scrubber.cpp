#include "pool/scrubber.hpp"

#include "base/test_hooks.hpp"

namespace symblock::pool {
namespace {

constexpr int kMaxAttemptCount = 5;

}  // namespace

Scrubber::Scrubber(ShardContext& context, PeerLinks& peers)
    : context_(context),
      peers_(peers),
      state_(context.store.get_log().get_scrub_state()),
      limiter_(context.scheduler, context.options.scrub_bytes_per_second),
      tick_time_(context.scheduler.get_time()) {}

void Scrubber::handle_tick() {
  const Timestamp now = context_.scheduler.get_time();
  const uint64_t interval_nanoseconds = context_.options.scrub_interval.count();
  state_.age_nanoseconds += (now - std::exchange(tick_time_, now)).count();
  if (std::exchange(is_requested_, false)) {
    state_.age_nanoseconds = interval_nanoseconds;
    is_superseded_ = has_task_ || state_.is_running != 0;
  }
  if (!context_.is_serving) return;
  if (now >= next_repair_time_ && is_rule_enabled("pool.repair_suspects")) {
    context_.scheduler.add_task(repair_suspect_extents());
  }
  if (has_task_) return;
  if (state_.is_running == 0 && state_.age_nanoseconds >= interval_nanoseconds) {
    state_ = {.is_running = 1};
  }
  if (state_.is_running != 0) context_.scheduler.add_task(run_scrub());
}

Task<> Scrubber::run_scrub() {
  has_task_ = true;
  const auto& replicas = context_.store.get_index().get_replicas();
  for (auto entry = replicas.lower_bound(state_.base_index); entry != replicas.end(); ++entry) {
    if (std::exchange(state_.base_index, entry->first) != entry->first) state_.address = {};
    co_await scrub_replica(entry->second);
  }
  state_.is_running = 0;  // The checkpoint stores this.
  // Corrupt metadata would otherwise show only at a restart, perhaps together with another failure.
  co_await context_.store.wait_for_new_checkpoint();
  // Whoever requested the next scrub waits for this count, and for all blocks to be read again.
  if (!std::exchange(is_superseded_, false)) ++context_.metrics.pool_scrub_count;
  has_task_ = false;
}

Task<> Scrubber::repair_suspect_extents() {
  next_repair_time_ = Timestamp::max();
  const SuspectExtents suspects = context_.store.take_suspect_extents();
  for (const auto& [base_index, key] : suspects) {
    const Extent* extent = context_.store.get_index().get_replica(base_index).find_extent(key);
    if (extent == nullptr) continue;
    std::vector<StoredBlock> blocks;
    list_stored_blocks(base_index, key, *extent, blocks);
    VerifiedRead read(context_, peers_);
    const PoolStatus status = co_await verify_blocks(read, blocks);
    if (status != PoolStatus::kOk && status != PoolStatus::kCorrupt) {
      context_.store.report_damaged_block(blocks.front());
    }
  }
  next_repair_time_ = context_.scheduler.get_time() + context_.options.failure_timeout;
}

Task<PoolStatus> Scrubber::verify_blocks(VerifiedRead& read, std::span<const StoredBlock> blocks) {
  const PoolStatus status = co_await read.read_blocks(blocks);
  co_await read.store_repairs();
  co_await limiter_.acquire_bytes(blocks.size() * kBlockSize);
  co_return status;
}

Task<> Scrubber::scrub_replica(const Replica& replica) {
  ExtentKey next_key = get_extent_key(state_.address);
  for (int attempt_count = 1; next_key != kEndExtentKey; ++attempt_count) {
    state_.address = next_key.get_address(0);
    std::vector<StoredBlock> blocks;
    auto extent = replica.extents.lower_bound(next_key);
    for (; extent != replica.extents.end() && blocks.size() < kBlocksPerExtent; ++extent) {
      list_stored_blocks(state_.base_index, extent->first, extent->second, blocks);
    }
    const ExtentKey end_key = extent == replica.extents.end() ? kEndExtentKey : extent->first;
    VerifiedRead read(context_, peers_);
    const PoolStatus status = co_await verify_blocks(read, blocks);
    if (status != PoolStatus::kOk && status != PoolStatus::kCorrupt) {
      if (attempt_count < kMaxAttemptCount) {
        co_await context_.scheduler.wait_for_tick();
        continue;
      }
      for (size_t index = 0; status == PoolStatus::kUnavailable && index < blocks.size(); ++index) {
        if (!read.get_block(index).is_intact()) ++context_.metrics.pool_unrepairable_block_count;
      }
    } else {
      context_.metrics.pool_scrubbed_bytes += blocks.size() * kBlockSize;
    }
    next_key = end_key;
    attempt_count = 0;
  }
}

}  // namespace symblock::pool
