#include "controller/durability/destage_scheduler.hpp"

#include <algorithm>
#include <ranges>
#include <span>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {
namespace {

constexpr size_t kFlushBatchSize = 64;
// Without pressure, small batches keep destage from delaying host requests (journal/destage.md).
constexpr size_t kMinBatchSize = 16;
// Longer iterations of the event loop hide larger batches, which save the pool syncs.
constexpr size_t kBatchBlocksPerRequest = 3;
// With this many requests per tick, flushes also send only one small batch per iteration. It is
// more than one host's commits, one at a time.
constexpr size_t kMinBusyRequestCount = 40;
// Under pressure, an iteration sends one block per request, and at least this many.
constexpr size_t kMinPressureBlockCount = 32;
// Destage yields for this long after a commit. It must exceed the time of one that destage delays.
constexpr uint32_t kCommitTickCount = 50;
constexpr double kPressureHysteresis = 0.02;
// A pass under pressure takes 1/16 of the dirty blocks of 1/8 of the homes.
constexpr size_t kHomeDivisor = 8;
constexpr size_t kBlockDivisor = 16;
// While the caches have space, those passes follow the writes, because a burst would delay read
// misses (journal/disk-pacing.md). Without writes, they take a fraction of the cache per tick.
constexpr double kPressureCreditPerDirtiedBlock = 1.25;
constexpr double kPressureCacheFractionPerTick = 1.0 / 16384;
// A repair postpones background destage by at most this fraction of max_dirty_age.
constexpr int kRepairPauseDivisor = 10;
// In units of one dropped block of a deleted volume.
constexpr size_t kDropWorkPerTick = 1024;
constexpr size_t kDropWorkPerIndexEntry = 32;

// A message costs as much as several blocks, so even a slice with few dirty blocks sends a batch.
size_t get_partial_pass_size(const SliceHome& home) {
  return std::clamp<size_t>(home.cache.get_dirty_count() / kBlockDivisor, kMinBatchSize,
                            kBlocksPerExtent);
}

}  // namespace

DestageScheduler::DestageScheduler(ShardContext& context)
    : context_(context), background_batch_size_(kMinBatchSize) {}

DestageScheduler::~DestageScheduler() = default;

void DestageScheduler::enqueue_home(SliceHome& home) {
  home.get_destager().get_pass()->is_queued = true;
  has_degraded_home_ =
      (has_degraded_home_ && !queue_.empty()) || !home.has_mirror() || home.slice.is_recovering;
  queue_.insert(home.is_destage_awaited() ? queue_.begin() : queue_.end(), &home);
}

void DestageScheduler::enqueue_flush(SliceHome& home, const PassPointer& pass) {
  pass->is_queued = true;
  QueuedPass& entry = queued_passes_.acquire();
  entry.home = &home;
  entry.pass = pass;
  entry.queue_id =
      pass == home.get_destager().get_pass() ? home.get_first_key() : pass->blocks.back().volume_id;
  entry.block_count = std::min(pass->blocks.size(), kMinBatchSize);
  flush_queue_.push(entry, context_.scheduler.get_credits().get_weight(entry.queue_id));
}

void DestageScheduler::handle_batch_end(WorkClass work_class, size_t block_count) {
  context_.scheduler.remove_in_flight(work_class, block_count);
  context_.scheduler.record_destage(block_count, context_.is_space_critical());
  check_pressure();
}

void DestageScheduler::record_dirtied_blocks(size_t block_count) {
  pressure_credit_ += kPressureCreditPerDirtiedBlock * static_cast<double>(block_count);
}

void DestageScheduler::handle_tick() {
  pressure_credit_ += std::max(1.0, kPressureCacheFractionPerTick *
                                        static_cast<double>(context_.cache.arena.get_capacity()));
  const uint64_t operation_count = context_.metrics.host_operation_count;
  const size_t request_count = operation_count - std::exchange(operation_count_, operation_count);
  background_batch_size_ = std::max(
      kMinBatchSize, kBatchBlocksPerRequest * request_count / (std::exchange(run_count_, 0) + 1));
  is_busy_ = request_count >= kMinBusyRequestCount && is_rule_enabled("pace_flushes");
  if (commit_tick_count_ != 0) --commit_tick_count_;
  if (context_.flusher.has_recent_commit()) commit_tick_count_ = kCommitTickCount;
  check_pressure();
  start_age_passes();
  if (is_rule_enabled("drop_deleted_blocks")) drop_deleted_blocks();
}

// Needs neither the pool nor the other copy, so a deletion also frees the caches while no destage
// is possible.
void DestageScheduler::drop_deleted_blocks() {
  const DirtyVolumeIndex& index = context_.cache.dirty_volumes;
  for (size_t work = 0; work < kDropWorkPerTick; work += kDropWorkPerIndexEntry) {
    const auto entry = index.upper_bound(drop_position_);
    drop_position_ = entry == index.end() ? DirtyVolumeIndex::value_type() : *entry;
    if (entry == index.end()) return;
    auto& [volume_id, key] = drop_position_;
    if (context_.router.find_volume(volume_id) != nullptr) {
      key = UINT64_MAX;
      continue;
    }
    const LocalCopy* copy = context_.slices.find_copy(key);
    SliceHome* home = context_.slices.find_home(key);
    if (copy == nullptr ||
        !(home != nullptr ? home->is_active() : copy->role == CopyRole::kMirror)) {
      continue;
    }
    for (const BlockAddress& address : copy->cache->get_dirty_index().list_data_blocks(volume_id)) {
      for (Slot* slot : context_.cache.arena.list_dirty_versions(address)) {
        copy->cache->mark_clean(*slot);
      }
      ++work;
    }
    if (home != nullptr) home->schedule_full_run();
  }
}

// A destaged block costs the shard as much as a copied one, and the disks serve write-through.
bool DestageScheduler::is_background_paused() const {
  const auto repair_time = context_.scheduler.get_repair_time();
  return repair_time && *repair_time < context_.options.max_dirty_age / kRepairPauseDivisor;
}

// A commit waits for the destage that is ahead of it on the link and in the pool's groups
// (journal/commits-beside-bulk-load.md). Slower destage throttles the heavy writers, and must
// neither stop other writes nor prolong a repair.
bool DestageScheduler::should_yield_to_commits() const {
  return commit_tick_count_ != 0 && context_.scheduler.get_credits().has_light_volume() &&
         !has_degraded_home_ && !context_.is_space_critical() && context_.blocked_homes.empty() &&
         !context_.space_ledger.needs_destage() && is_rule_enabled("destage_yields_to_commits");
}

// Each slice destages all of its dirty blocks periodically, which bounds their age.
void DestageScheduler::start_age_passes() {
  while (!deadlines_.empty() && deadlines_.begin()->first <= context_.reactor.get_time()) {
    const RoutingKey key = deadlines_.extract(deadlines_.begin()).value().second;
    if (SliceHome* home = context_.slices.find_home(key)) home->get_destager().check_deadline();
  }
}

void DestageScheduler::add_deadline(const CachedSlice& slice) {
  deadlines_.emplace(slice.get_destage_deadline(), slice.get_first_key());
}

void DestageScheduler::send_flush_batches() {
  size_t budget = is_busy_ ? background_batch_size_ : SIZE_MAX;
  while (!flush_queue_.empty() && context_.scheduler.can_send_destage(DestagePriority::kFlush)) {
    if (budget == 0) return context_.request_batch();
    QueuedPass& entry = flush_queue_.pop();
    const HomePointer home = std::move(entry.home);
    const PassPointer pass = std::exchange(entry.pass, {}).lock();
    queued_passes_.release(entry);
    if (!pass || home->is_closed()) continue;
    pass->is_queued = false;
    const size_t block_count =
        home->get_destager().send_batch(pass, WorkClass::kFlush, std::min(budget, kFlushBatchSize));
    budget -= std::min(budget, block_count);
    if (block_count == 0 && pass->handle_progress) pass->handle_progress();
    if (home->get_destager().can_queue_pass(*pass)) enqueue_flush(*home, pass);
  }
}

void DestageScheduler::send_batches() {
  send_flush_batches();
  ++run_count_;
  const auto& arena = context_.cache.arena;
  const double threshold =
      context_.options.destage_threshold - (is_under_pressure_ ? kPressureHysteresis : 0);
  const bool was_under_pressure =
      std::exchange(is_under_pressure_, static_cast<double>(arena.get_used_count()) >
                                            threshold * static_cast<double>(arena.get_capacity()));
  if (is_under_pressure_ && !was_under_pressure) should_check_pressure_ = true;

  if (queue_.empty() && std::exchange(should_check_dirty_limit_, false) &&
      context_.space_ledger.needs_destage()) {
    start_dirty_limit_passes();
  }

  bool may_send_background = !is_background_paused();
  size_t pressure_budget =
      std::max(kMinPressureBlockCount, background_batch_size_ / kBatchBlocksPerRequest);
  // Writes that wait for destage gain nothing from short iterations.
  if (context_.space_ledger.needs_destage() && context_.space_ledger.has_waiters()) {
    pressure_budget = SIZE_MAX;
  }
  while (context_.scheduler.can_send_destage(DestagePriority::kUrgent)) {
    if (queue_.empty() && should_check_pressure_) start_pressure_passes();
    if (queue_.empty()) break;
    const HomePointer home = queue_.front();
    const bool is_background = !home->is_closed() && !home->is_destage_urgent();
    if (is_background && (!may_send_background ||
                          !context_.scheduler.can_send_destage(DestagePriority::kBackground))) {
      // Only a home whose destage is urgent may still send.
      const auto urgent_home = std::ranges::find_if(queue_, [](const HomePointer& other) {
        return other->is_closed() || other->is_destage_urgent();
      });
      if (urgent_home == queue_.end()) {
        if (should_check_pressure_ && start_pressure_passes()) continue;
        break;
      }
      std::iter_swap(queue_.begin(), urgent_home);
      continue;
    }
    size_t batch_size = kBlocksPerExtent;
    if (is_background) {
      // Background batches grow when homes wait for their turn.
      batch_size = std::min(batch_size, background_batch_size_ * queue_.size());
    } else if (!home->is_closed() && !home->is_destage_awaited()) {
      if (pressure_budget == 0) return context_.request_batch();
      batch_size = std::min(batch_size, pressure_budget);
      if (should_yield_to_commits()) {
        if (!context_.scheduler.can_send_destage(DestagePriority::kBesideCommits)) break;
        batch_size = std::min(batch_size, kMinPressureBlockCount);
      }
    }
    queue_.pop_front();
    const PassPointer& pass = home->get_destager().get_pass();
    // A home that has moved to the front is in the queue twice.
    if (home->is_closed() || !std::exchange(pass->is_queued, false)) continue;
    const size_t block_count =
        home->get_destager().send_batch(pass, WorkClass::kDestage, batch_size);
    may_send_background &= block_count == 0;
    pressure_budget -= std::min(pressure_budget, block_count);
  }
}

// NOLINTNEXTLINE(readability-make-member-function-const): the passes modify queue_.
void DestageScheduler::start_dirty_limit_passes() {
  for (SliceHome* home : context_.slices.get_homes()) {
    if (!home->get_destager().can_start_pass() || !home->space.needs_destage()) continue;
    home->get_destager().start_data_blocks_pass(get_partial_pass_size(*home));
  }
}

bool DestageScheduler::start_pressure_passes() {
  const auto links = std::views::values(context_.peer_links);
  const bool has_pressure =
      is_under_pressure_ || std::ranges::any_of(links, &PeerLink::needs_destage);
  const bool is_paced = !context_.is_space_low() && context_.blocked_homes.empty() &&
                        std::ranges::none_of(links, &PeerLink::is_space_low) &&
                        is_rule_enabled("pace_destage");
  const auto has_credit = [&] { return !is_paced || pressure_credit_ > 0; };
  if (!has_pressure) {
    pressure_homes_.clear();
  } else if (!has_credit()) {
    return false;
  } else if (pressure_homes_.empty()) {
    choose_pressure_homes();
  }
  should_check_pressure_ = !pressure_homes_.empty();
  for (; !pressure_homes_.empty() && has_credit(); pressure_homes_.pop_front()) {
    SliceHome& home = *pressure_homes_.front();
    if (home.is_closed() || !home.get_destager().can_start_pass()) continue;
    const size_t block_count = std::min(home.cache.get_dirty_count(), get_partial_pass_size(home));
    home.get_destager().start_oldest_blocks_pass(block_count);
    pressure_credit_ -= static_cast<double>(block_count);
  }
  if (!is_paced || !should_check_pressure_) pressure_credit_ = 0;
  return should_check_pressure_;
}

// Approximates least recently written across the shard, so blocks that are being rewritten stay in
// the cache: the homes with the oldest dirty blocks each destage their oldest ones.
void DestageScheduler::choose_pressure_homes() {
  candidates_.clear();
  for (SliceHome* home : context_.slices.get_homes()) {
    if (home->get_destager().can_start_pass() && home->is_destage_urgent()) {
      candidates_.emplace_back(home->cache.get_clean_version(), home);
    }
  }
  const auto get_rank = [](const Candidate& candidate) {
    return std::pair{candidate.first, candidate.second->get_first_key()};
  };
  // A fraction of the candidates would repeat this search often while few homes are dirty.
  const size_t home_count = context_.slices.get_homes().size() / kHomeDivisor + 1;
  const auto chosen = std::span(candidates_).first(std::min(candidates_.size(), home_count));
  std::ranges::partial_sort(candidates_, candidates_.begin() + std::ssize(chosen), {}, get_rank);
  for (const auto& [version, home] : chosen) pressure_homes_.emplace_back(home);
}

}  // namespace symblock
