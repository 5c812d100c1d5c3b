#include "controller/sync_scheduler.hpp"

#include <algorithm>
#include <utility>

#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"

namespace symblock {
namespace {

// Every node and host adopts each map version, so a repair makes few of them.
constexpr Duration kMaxHoldTime = std::chrono::milliseconds(100);
constexpr uint32_t kChunkBlockCount = 16;
// A copy's metadata and map change cost about as much as this many blocks.
constexpr size_t kCopyOverheadBlockCount = 64;

// Slices with one copy come before planned moves. Among them, the most requests per copied block
// come first, which ends the most write-through soonest.
std::pair<bool, float> get_copy_priority(SliceHome& home) {
  return {!home.has_mirror(),
          static_cast<float>(home.get_executor().get_request_count() + 1) /
              static_cast<float>(home.cache.get_dirty_count() + kCopyOverheadBlockCount)};
}

}  // namespace

SyncScheduler::SyncScheduler(ShardContext& context) : context_(context) {}

SyncScheduler::~SyncScheduler() = default;

void SyncScheduler::enqueue(SliceHome& home) {
  waiting_homes_.emplace_back(&home);
  if (!home.has_mirror()) context_.scheduler.start_repair();
}

void SyncScheduler::report_copy(const SliceReport& report) {
  if (held_reports_.empty()) report_time_ = context_.reactor.get_time() + kMaxHoldTime;
  held_reports_.push_back(report);
}

void SyncScheduler::advance_copies() {
  if (!waiting_homes_.empty() || !copying_homes_.empty()) send_copies();
  if (held_reports_.empty()) return;
  if ((waiting_homes_.empty() && copying_homes_.empty()) ||
      context_.reactor.get_time() >= report_time_) {
    context_.control.report_slices(std::exchange(held_reports_, {}));
  }
}

void SyncScheduler::send_copies() {
  std::erase_if(waiting_homes_, [](const HomePointer& home) { return home->is_closed(); });
  Scheduler& scheduler = context_.scheduler;
  // While hosts get their replies at once, a planned move adds only one chunk to a batch.
  const bool is_paced =
      !scheduler.is_repairing() && context_.reactor.get_input_delay() == Duration::zero();
  // The oldest copy takes its link's whole window, so a link has one copy at a time.
  for (size_t index = 0;
       scheduler.can_send_copy() && (index < copying_homes_.size() || start_next_copy());) {
    SliceHome& home = *copying_homes_[index];
    if (home.is_closed() || !home.get_copier().send_copy_chunk(kChunkBlockCount)) {
      ++index;
    } else if (is_paced) {
      context_.request_batch();
      break;
    }
  }
  std::erase_if(copying_homes_, [](const HomePointer& home) {
    return home->is_closed() || !home->get_copier().is_copying();
  });
  if (scheduler.is_repairing() && std::ranges::all_of(copying_homes_, &SliceHome::has_mirror) &&
      std::ranges::all_of(waiting_homes_, &SliceHome::has_mirror)) {
    scheduler.finish_repair();
    report_time_ = context_.reactor.get_time();
  }
  context_.reactor.set_send_offload(scheduler.is_repairing());
}

bool SyncScheduler::start_next_copy() {
  auto best = waiting_homes_.end();
  for (auto home = waiting_homes_.begin(); home != waiting_homes_.end(); ++home) {
    if ((*home)->get_copier().can_start_copy() &&
        (best == waiting_homes_.end() || get_copy_priority(**home) > get_copy_priority(**best))) {
      best = home;
    }
  }
  if (best == waiting_homes_.end() || !(*best)->get_copier().start_copy()) return false;
  copying_homes_.push_back(*best);
  waiting_homes_.erase(best);
  return true;
}

}  // namespace symblock
