#include "controller/sync_scheduler.hpp"

#include <algorithm>
#include <utility>

#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"

namespace symblock {
namespace {

// Host requests share the connections and the event loop, so the blocks in flight bound the delay
// that copies add to them (journal/takeover-stall.md).
constexpr int64_t kMoveBlockLimit = 256;
constexpr int64_t kRepairBlockLimit = 1024;
// The limit falls to the minimum as the hosts' input delay approaches kMaxInputDelay.
constexpr int64_t kMinBlockLimit = 32;
constexpr Duration kMaxInputDelay = std::chrono::milliseconds(70);
// It stays there after a takeover, while the requests that waited for it catch up, and then rises.
constexpr Duration kRepairRampTime = std::chrono::milliseconds(200);
constexpr Duration kRepairDelay = std::chrono::milliseconds(100);
// Overload must not keep data at one copy for long.
constexpr Duration kLongRepairTime = std::chrono::seconds(2);
constexpr uint32_t kMinLongRepairBlockLimit = 128;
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
  if (!home.has_mirror() && !std::exchange(is_repairing_, true)) {
    repair_start_time_ = context_.reactor.get_time();
  }
}

std::optional<Duration> SyncScheduler::get_repair_time() const {
  if (!is_repairing_) return std::nullopt;
  return context_.reactor.get_time() - repair_start_time_;
}

uint32_t SyncScheduler::scale_to_load(int64_t limit) const {
  const Duration slack = kMaxInputDelay - context_.reactor.get_input_delay();
  return static_cast<uint32_t>(std::max(limit * slack / kMaxInputDelay, kMinBlockLimit));
}

uint32_t SyncScheduler::get_receive_limit() const { return scale_to_load(2 * kRepairBlockLimit); }

uint32_t SyncScheduler::get_send_limit() const {
  const auto repair_time = get_repair_time();
  if (!repair_time) return scale_to_load(kMoveBlockLimit);
  const Duration ramp_time = std::clamp(*repair_time - kRepairDelay, {}, kRepairRampTime);
  const uint32_t limit = scale_to_load(kRepairBlockLimit * ramp_time / kRepairRampTime);
  return *repair_time < kLongRepairTime ? limit : std::max(limit, kMinLongRepairBlockLimit);
}

void SyncScheduler::report_copy(const SliceReport& report) {
  if (held_reports_.empty()) report_time_ = context_.reactor.get_time() + kMaxHoldTime;
  held_reports_.push_back(report);
}

void SyncScheduler::advance_copies() {
  if (!waiting_homes_.empty() || !copying_homes_.empty()) send_copies();
  if (held_reports_.empty()) return;
  if (!is_repairing_ || context_.reactor.get_time() >= report_time_) {
    context_.control.report_slices(std::exchange(held_reports_, {}));
  }
}

void SyncScheduler::send_copies() {
  std::erase_if(waiting_homes_, [](const HomePointer& home) { return home->is_closed(); });
  const uint32_t limit = get_send_limit();
  // While hosts get their replies at once, a planned move adds only one chunk to a batch.
  const bool is_paced = !is_repairing_ && context_.reactor.get_input_delay() == Duration::zero();
  // The oldest copy takes its link's whole window, so a link has one copy at a time.
  for (size_t index = 0;
       in_flight_block_count_ < limit && (index < copying_homes_.size() || start_next_copy());) {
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
  is_repairing_ = is_repairing_ && !(std::ranges::all_of(copying_homes_, &SliceHome::has_mirror) &&
                                     std::ranges::all_of(waiting_homes_, &SliceHome::has_mirror));
  context_.reactor.set_send_offload(is_repairing_);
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
