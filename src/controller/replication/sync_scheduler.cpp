#include "controller/replication/sync_scheduler.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <queue>
#include <utility>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/slice_transitions.hpp"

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
// A batch starts copies until it has listed this many blocks, at 150 ns each. A limit on the copies
// would slow a repair of many small slices in proportion to the batches' length.
constexpr size_t kListedBlocksPerBatch = 2048;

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
  pruned_version_ = 0;
  if (!home.has_mirror()) context_.scheduler.start_repair();
}

void SyncScheduler::report_copy(const SliceReport& report, bool is_urgent) {
  if (held_reports_.empty()) report_time_ = context_.reactor.get_time() + kMaxHoldTime;
  if (is_urgent) report_time_ = context_.reactor.get_time();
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
  // A waiting home is closed only by a map version, or to be replaced by a new home.
  const MapVersion map_version = context_.get_map().version;
  const bool may_have_closed_homes = std::exchange(pruned_version_, map_version) != map_version;
  bool has_repair = false;
  size_t work_budget = is_rule_enabled("start_several_copies") ? kListedBlocksPerBatch : 1;
  bool has_listed = false;
  for (auto& [shard, target] : targets_) {
    for (const HomePointer& home : target.copying_homes) {
      while (!home->is_closed() && context_.scheduler.can_send_copy() &&
             home->get_copier().send_copy_chunk(kCopyChunkBlockCount)) {
      }
      if (work_budget != 0 && !home->is_closed() && home->get_copier().send_next_list()) {
        work_budget -= std::min(work_budget, context_.options.step_block_count);
        has_listed = true;
      }
    }
    std::erase_if(target.copying_homes, [](const HomePointer& home) {
      return home->is_closed() || !home->get_copier().is_copying();
    });
    if (may_have_closed_homes) {
      std::erase_if(target.waiting_homes,
                    [](const HomePointer& home) { return home->is_closed(); });
    }
    has_repair = has_repair || !std::ranges::all_of(target.copying_homes, &SliceHome::has_mirror) ||
                 !std::ranges::all_of(target.waiting_homes, &SliceHome::has_mirror);
  }
  bool has_started = false;
  first_target_index_ = (first_target_index_ + 1) % targets_.size();
  auto entry = std::next(targets_.begin(), static_cast<ptrdiff_t>(first_target_index_));
  for (size_t count = 0; count < targets_.size() && work_budget != 0; ++count) {
    if (context_.get_peer_link(entry->first).has_copy_window()) {
      has_started |= start_copies(entry->second, work_budget);
    }
    if (++entry == targets_.end()) entry = targets_.begin();
  }
  if (has_started) record_probe("controller.copies_started");
  if (has_started || has_listed) context_.request_batch();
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

bool SyncScheduler::start_copies(Target& target, size_t& work_budget) {
  size_t block_count = 0;
  for (const HomePointer& home : target.copying_homes) {
    block_count += home->get_copier().get_remaining_count() + kCopyOverheadBlockCount;
  }
  const auto can_start_more = [&] {
    return work_budget != 0 && (target.copying_homes.size() < kMinStartedCopyCount ||
                                block_count < kMinStartedBlockCount);
  };
  if (!can_start_more()) return false;
  std::vector<HomePointer>& homes = target.waiting_homes;
  // Among equal priorities, the lowest index is the greatest.
  std::vector<std::pair<std::pair<bool, float>, ptrdiff_t>> candidates;
  for (ptrdiff_t index = 0; index < std::ssize(homes); ++index) {
    if (homes[index]->get_copier().can_start_copy()) {
      candidates.emplace_back(get_copy_priority(*homes[index]), -index);
    }
  }
  std::priority_queue queue(std::less<>{}, std::move(candidates));
  for (; !queue.empty() && can_start_more(); queue.pop()) {
    HomePointer& home = homes[-queue.top().second];
    // Each copy's metadata takes some of the link's window.
    if (!home->get_copier().can_start_copy() || !home->get_copier().start_copy()) break;
    const size_t remaining_count = home->get_copier().get_remaining_count();
    const size_t listed_count =
        is_resyncing(home->slice) ? remaining_count
                                  : std::min(remaining_count, home->shard.options.step_block_count);
    block_count += remaining_count + kCopyOverheadBlockCount;
    work_budget -= std::min(work_budget, listed_count + kCopyOverheadBlockCount);
    target.copying_homes.push_back(std::exchange(home, nullptr));
  }
  return std::erase(homes, nullptr) != 0;
}

}  // namespace symblock
