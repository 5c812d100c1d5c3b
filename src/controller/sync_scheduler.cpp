#include "controller/sync_scheduler.hpp"

#include <algorithm>
#include <utility>

#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"

namespace symblock {
namespace {

// Host requests share the connections and the event loop, so the blocks in flight bound the delay
// that copies add to them (journal/takeover-stall.md).
constexpr int64_t kMoveBlockLimit = 512;
// The limit starts low after a takeover, while the requests that waited for it catch up.
constexpr int64_t kMinBlockLimit = 256;
constexpr int64_t kMaxRepairBlockLimit = 1024;
constexpr Duration kRepairRampTimePerBlock = std::chrono::microseconds(400);
// After a batch with more host requests than this the shard is behind, and copies give way.
constexpr uint64_t kMaxBatchRequestCount = 128;
constexpr uint32_t kChunkBlockCount = 32;
constexpr size_t kMaxCopyCount = 4;

}  // namespace

SyncScheduler::SyncScheduler(ShardContext& context) : context_(context) {}

SyncScheduler::~SyncScheduler() = default;

void SyncScheduler::enqueue(SliceHome& home) {
  waiting_homes_.emplace_back(&home);
  if (!home.has_mirror()) repair_start_time_ = context_.reactor.get_time();
}

int64_t SyncScheduler::get_block_limit() const {
  if (!is_repairing_) return kMoveBlockLimit;
  const Duration elapsed = context_.reactor.get_time() - repair_start_time_;
  return std::min(kMinBlockLimit + elapsed / kRepairRampTimePerBlock, kMaxRepairBlockLimit);
}

void SyncScheduler::run() {
  const uint64_t total_count = context_.metrics.host_operation_count;
  const uint64_t request_count = total_count - std::exchange(host_operation_count_, total_count);
  const int64_t limit = request_count > kMaxBatchRequestCount ? kMinBlockLimit : get_block_limit();
  for (bool has_progress = true; has_progress && in_flight_block_count_ < limit;) {
    std::erase_if(copying_homes_,
                  [](const HomePointer& home) { return home->is_closed() || !home->is_copying(); });
    has_progress = copying_homes_.size() < kMaxCopyCount && start_next_copy();
    for (const HomePointer& home : copying_homes_) {
      if (home->send_copy_chunk(kChunkBlockCount)) has_progress = true;
    }
  }
}

bool SyncScheduler::start_next_copy() {
  std::erase_if(waiting_homes_, [](const HomePointer& home) { return home->is_closed(); });
  auto best = waiting_homes_.end();
  for (auto home = waiting_homes_.begin(); home != waiting_homes_.end(); ++home) {
    if ((*home)->can_start_copy() &&
        (best == waiting_homes_.end() ||
         (*home)->get_copy_priority() > (*best)->get_copy_priority())) {
      best = home;
    }
  }
  if (best == waiting_homes_.end()) return false;
  is_repairing_ = !(*best)->has_mirror();
  (*best)->start_copy();
  copying_homes_.push_back(*best);
  waiting_homes_.erase(best);
  return true;
}

}  // namespace symblock
