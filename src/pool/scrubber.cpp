#include "pool/scrubber.hpp"

#include "pool/verified_read.hpp"

namespace symblock::pool {
namespace {

constexpr int kMaxAttemptCount = 5;

}  // namespace

Scrubber::Scrubber(ShardContext& context, PeerLinks& peers)
    : context_(context),
      peers_(peers),
      limiter_(context.scheduler, context.options.scrub_bytes_per_second),
      next_scrub_time_(context.scheduler.get_time() + context.options.scrub_interval) {}

void Scrubber::handle_tick() {
  const Timestamp now = context_.scheduler.get_time();
  if (is_running_ || !context_.is_serving || now < next_scrub_time_) return;
  next_scrub_time_ = now + context_.options.scrub_interval;
  context_.scheduler.add_task(run_scrub());
}

Task<> Scrubber::run_scrub() {
  is_running_ = true;
  for (const auto& entry : context_.store.get_index().get_replicas()) {
    co_await scrub_replica(entry.first, entry.second);
  }
  // Corrupt metadata would otherwise show only at a restart, perhaps together with another failure.
  co_await context_.store.wait_for_new_checkpoint();
  ++context_.metrics.pool_scrub_count;
  is_running_ = false;
}

Task<> Scrubber::scrub_replica(uint32_t base_index, const Replica& replica) {
  ExtentKey next_key;
  for (int attempt_count = 1; next_key != kEndExtentKey; ++attempt_count) {
    std::vector<StoredBlock> blocks;
    auto extent = replica.extents.lower_bound(next_key);
    for (; extent != replica.extents.end() && blocks.size() < kBlocksPerExtent; ++extent) {
      list_stored_blocks(base_index, extent->first, extent->second, blocks);
    }
    const ExtentKey end_key = extent == replica.extents.end() ? kEndExtentKey : extent->first;
    VerifiedRead read(context_, peers_);
    const PoolStatus status = co_await read.read_blocks(blocks);
    co_await read.store_repairs();
    co_await limiter_.acquire_bytes(blocks.size() * kBlockSize);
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
