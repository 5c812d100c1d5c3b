#include "controller/sync_scheduler.hpp"

#include <algorithm>

#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"

namespace symblock {
namespace {

// Host requests share the connections, so this bounds the delay that copies add to them.
constexpr uint32_t kMaxInFlightBlockCount = 512;
constexpr uint32_t kChunkBlockCount = 32;
constexpr size_t kMaxCopyCount = 4;

}  // namespace

SyncScheduler::SyncScheduler(ShardContext& context) : context_(context) {}

SyncScheduler::~SyncScheduler() = default;

void SyncScheduler::enqueue(SliceHome& home) { waiting_homes_.emplace_back(&home); }

void SyncScheduler::run() {
  for (bool has_progress = true; has_progress && in_flight_block_count_ < kMaxInFlightBlockCount;) {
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
  (*best)->start_copy();
  copying_homes_.push_back(*best);
  waiting_homes_.erase(best);
  return true;
}

}  // namespace symblock
