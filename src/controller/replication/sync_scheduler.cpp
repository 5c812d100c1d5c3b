#include "controller/replication/sync_scheduler.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {
namespace {

// Every node and host adopts each map version, so a repair makes few of them.
constexpr Duration kMaxHoldTime = std::chrono::milliseconds(100);
constexpr uint32_t kCopyChunkBlockCount = 16;
// A copy's metadata and map change cost about as much as this many blocks.
constexpr size_t kCopyOverheadBlockCount = 64;
// A target gets further lists until it has both this many copies and this many blocks to fetch, so
// that it never waits for one.
constexpr size_t kMinStartedCopyCount = 2;
constexpr size_t kMinStartedBlockCount = 8192;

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
  targets_[home.slice.syncing->shard].waiting_homes.emplace_back(&home);
  if (!home.has_mirror()) context_.scheduler.start_repair();
}

void SyncScheduler::report_copy(const SliceReport& report) {
  if (held_reports_.empty()) report_time_ = context_.reactor.get_time() + kMaxHoldTime;
  held_reports_.push_back(report);
}

void SyncScheduler::advance_copies() {
  if (!targets_.empty()) send_copies();
  if (held_reports_.empty()) return;
  if (targets_.empty() || context_.reactor.get_time() >= report_time_) {
    context_.control.report_slices(std::exchange(held_reports_, {}));
  }
}

void SyncScheduler::send_copies() {
  bool has_repair = false;
  bool has_started = false;
  for (auto& [shard, target] : targets_) {
    for (const HomePointer& home : target.copying_homes) {
      while (!home->is_closed() && context_.scheduler.can_send_copy() &&
             home->get_copier().send_copy_chunk(kCopyChunkBlockCount)) {
      }
    }
    std::erase_if(target.copying_homes, [](const HomePointer& home) {
      return home->is_closed() || !home->get_copier().is_copying();
    });
    // Listing a slice takes about as long as a batch of requests, so a batch lists only one.
    has_started = has_started || start_next_copy(target);
    has_repair = has_repair || !std::ranges::all_of(target.copying_homes, &SliceHome::has_mirror) ||
                 !std::ranges::all_of(target.waiting_homes, &SliceHome::has_mirror);
  }
  if (has_started) context_.request_batch();
  std::erase_if(targets_, [](const auto& entry) {
    return entry.second.waiting_homes.empty() && entry.second.copying_homes.empty();
  });
  if (const auto repair_time = context_.scheduler.get_repair_time(); repair_time && !has_repair) {
    spdlog::info("shard {} has no more slices to re-mirror, after {} ms",
                 context_.get_shard_id().index, *repair_time / std::chrono::milliseconds(1));
    context_.scheduler.finish_repair();
    report_time_ = context_.reactor.get_time();
  }
}

bool SyncScheduler::start_next_copy(Target& target) {
  size_t block_count = 0;
  for (const HomePointer& home : target.copying_homes) {
    block_count += home->get_copier().get_remaining_count() + kCopyOverheadBlockCount;
  }
  if (target.copying_homes.size() >= kMinStartedCopyCount && block_count >= kMinStartedBlockCount) {
    return false;
  }
  std::vector<HomePointer>& homes = target.waiting_homes;
  std::erase_if(homes, [](const HomePointer& home) { return home->is_closed(); });
  auto best = homes.end();
  for (auto home = homes.begin(); home != homes.end(); ++home) {
    if ((best == homes.end() || get_copy_priority(**home) > get_copy_priority(**best)) &&
        (*home)->get_copier().can_start_copy()) {
      best = home;
    }
  }
  if (best == homes.end() || !(*best)->get_copier().start_copy()) return false;
  target.copying_homes.push_back(*best);
  homes.erase(best);
  return true;
}

}  // namespace symblock
