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
constexpr uint64_t kOverdueQueueId = 0;
// A flush's weight doubles at each step of its age, so a large one is not starved by small ones.
constexpr Duration kFlushAgeStep = std::chrono::milliseconds(200);
constexpr int64_t kMaxAgeStepCount = 3;
constexpr uint32_t kMaxCommitBlockCount = 2;
constexpr double kMaxCommitWindowUsage = 3;
// A flush's batch that takes longer makes other destage yield, as a commit does.
constexpr Duration kSlowFlushLatency = std::chrono::milliseconds(50);
// A destaged block lowers the backlog by more than itself, because it raises the measured rate.
constexpr int64_t kBacklogDivisor = 4;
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

size_t get_window_size(const SpaceAccount& account) {
  const size_t size = account.flush_window.get_size(account.rate.get_in_flight_count());
  // While only overdue passes use the window, the limit of other destage applies too.
  if (account.flush_window.queued_count != 0) return size;
  return std::min<size_t>(size, account.rate.get_in_flight_limit());
}

// Of destage outside the flush window. It is negative above the limit.
int64_t get_in_flight_headroom(const SpaceAccount& account) {
  const size_t block_count =
      account.rate.get_in_flight_count() -
      std::min(account.rate.get_in_flight_count(), account.flush_window.get_in_flight_count());
  return account.rate.get_in_flight_limit() - static_cast<int64_t>(block_count);
}

// Returns how many more blocks the replicas of `home` may have in flight, up to one extent.
int64_t get_in_flight_headroom(const SliceHome& home) {
  int64_t headroom = kBlocksPerExtent;
  if (!is_rule_enabled("limit_dirty_blocks_by_rate")) return headroom;
  for (const SpaceAccount* account : home.space.get_accounts()) {
    headroom = std::min(headroom, get_in_flight_headroom(*account));
  }
  return headroom;
}

double get_window_usage(const SpaceAccount& account) {
  return static_cast<double>(account.flush_window.get_in_flight_count()) /
         static_cast<double>(get_window_size(account));
}

// Orders the overdue passes. An entry without blocks goes first, because it delays the next pass.
Timestamp get_pass_rank(const QueuedPass& entry) {
  return entry.home->is_closed() || entry.home->get_destager().get_pass()->blocks.empty()
             ? Timestamp::min()
             : entry.home->get_destager().get_oldest_write_time();
}

// Returns the oldest among `oldest`, which may be null, and the matching overdue passes.
QueuedPass* find_oldest_pass(FairQueue<QueuedPass>& queue, QueuedPass* oldest,
                             const auto& is_matching) {
  if (!queue.has_volume(kOverdueQueueId)) return oldest;
  queue.for_each_item([&](QueuedPass& entry) {
    if (entry.queue_id == kOverdueQueueId &&
        (oldest == nullptr || get_pass_rank(entry) < get_pass_rank(*oldest)) &&
        is_matching(entry)) {
      oldest = &entry;
    }
  });
  return oldest;
}

// Gives a turn of the overdue passes to the one with the oldest data. With equal shares of a
// slow pool shard, a large pass would take several times as long as the others.
QueuedPass& pop_pass_by_age(FairQueue<QueuedPass>& queue) {
  QueuedPass& entry = queue.pop();
  if (entry.queue_id != kOverdueQueueId || !is_rule_enabled("order_overdue_passes")) return entry;
  QueuedPass* oldest = find_oldest_pass(queue, &entry, [](const QueuedPass&) { return true; });
  if (oldest != &entry) {
    std::swap(entry.home, oldest->home);
    std::swap(entry.pass, oldest->pass);
    std::swap(entry.block_count, oldest->block_count);
    std::swap(entry.accounts, oldest->accounts);
  }
  return entry;
}

// The flush window is small, so with a backlog the overdue passes also get the limit of other
// destage: the oldest one that needs `account` sends a batch. It may exceed the limit of its
// other replicas, because two limits rarely have headroom at the same time.
void send_overdue_batch(std::map<ShardId, FairQueue<QueuedPass>>& queues,
                        const SpaceAccount& account) {
  if (account.get_backlog() <= 0 || get_in_flight_headroom(account) <= 0) return;
  const auto is_below_twice_the_limit = [](const SpaceAccount* other) {
    return get_in_flight_headroom(*other) > -other->rate.get_in_flight_limit();
  };
  const auto can_send = [&](const QueuedPass& entry) {
    const PassPointer pass = entry.pass.lock();
    return pass && !entry.home->is_closed() && !pass->blocks.empty() &&
           entry.home->shard.reactor.get_time() >= pass->retry_time &&
           !entry.home->is_pool_backing_off() &&
           std::ranges::count(entry.accounts, &account) != 0 &&
           std::ranges::all_of(entry.accounts, is_below_twice_the_limit);
  };
  QueuedPass* oldest = nullptr;
  for (auto& [shard, queue] : queues) oldest = find_oldest_pass(queue, oldest, can_send);
  if (oldest == nullptr) return;
  Destager& destager = oldest->home->get_destager();
  destager.send_batch(destager.get_pass(), WorkClass::kDestage, kFlushBatchSize);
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
  const bool is_overdue = pass == home.get_destager().get_pass();
  entry.queue_id = is_overdue ? kOverdueQueueId : pass->blocks.back().volume_id;
  entry.block_count = std::min(pass->blocks.size(), kMinBatchSize);
  if (!is_overdue) {
    const Timestamp now = context_.reactor.get_time();
    if (!pass->queue_time) pass->queue_time = now;
    const int64_t step_count =
        std::min((now - *pass->queue_time) / kFlushAgeStep, kMaxAgeStepCount);
    entry.weight = context_.scheduler.get_credits().get_weight(entry.queue_id) << step_count;
  }
  entry.accounts = home.space.get_accounts();
  entry.unsent_count = is_overdue ? 0 : pass->blocks.size();
  for (SpaceAccount* account : entry.accounts) {
    account->flush_window.queued_count += entry.unsent_count;
  }
  push_pass(entry, flush_queue_);
}

void DestageScheduler::push_pass(QueuedPass& entry, FairQueue<QueuedPass>& queue) {
  constexpr size_t kMaxVolumeCount = kMinBatchSize * kMaxVolumeWeight / kDefaultVolumeWeight;
  const size_t volume_count = std::clamp<size_t>(queue.get_volume_count(), 1, kMaxVolumeCount);
  queue.push(entry, entry.queue_id == kOverdueQueueId
                        ? static_cast<uint32_t>(volume_count) * kDefaultVolumeWeight
                        : entry.weight);
}

DestageBatch DestageScheduler::start_batch(const HomeContext& home, WorkClass work_class,
                                           size_t block_count) {
  context_.scheduler.add_in_flight(work_class, block_count);
  DestageBatch batch{work_class, block_count, context_.reactor.get_time()};
  if (work_class == WorkClass::kFlush) batch.windows = home.space.get_accounts();
  for (SpaceAccount* account : batch.windows) account->flush_window.record_request(block_count);
  return batch;
}

void DestageScheduler::handle_batch_end(const DestageBatch& batch, PoolStatus status) {
  context_.scheduler.remove_in_flight(batch.work_class, batch.block_count);
  context_.scheduler.record_destage(batch.block_count, context_.is_space_critical());
  const Timestamp now = context_.reactor.get_time();
  for (SpaceAccount* account : batch.windows) {
    if (status != PoolStatus::kOk) {
      account->flush_window.record_failure(batch.block_count);
      continue;
    }
    account->flush_window.record_reply(batch.block_count, batch.send_time, now,
                                       context_.reactor.get_input_delay());
    if (now - batch.send_time > kSlowFlushLatency &&
        context_.write_throttle.has_flushing_volumes()) {
      commit_tick_count_ = kCommitTickCount;
    }
  }
  should_check_backlog_ |= has_backlog_;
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
  const bool is_destage_limited = is_background_paused() || !context_.scheduler.can_send_destage(
                                                                DestagePriority::kBesideCommits);
  context_.space_ledger.for_each_account([&](SpaceAccount& account) {
    account.rate.handle_tick(context_.reactor.get_time(), is_destage_limited);
    account.rate.update_excess(account.held.data_block_count, is_destage_limited);
  });
  check_backlog();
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

FairQueue<QueuedPass>* DestageScheduler::find_window_queue(const QueuedPass& entry) {
  const SpaceAccount* fullest_account = nullptr;
  double max_usage = 0;
  // A small flush would spend longer waiting for a reply than it adds to the pool's queue.
  const double usage_limit = entry.block_count <= kMaxCommitBlockCount ? kMaxCommitWindowUsage : 1;
  for (const SpaceAccount* account : entry.accounts) {
    const double usage = get_window_usage(*account);
    if (usage < usage_limit || usage <= max_usage) continue;
    max_usage = usage;
    fullest_account = account;
  }
  return fullest_account != nullptr && is_rule_enabled("size_flush_window")
             ? &window_queues_[fullest_account->shard]
             : nullptr;
}

size_t DestageScheduler::send_flush_batch(QueuedPass& entry, size_t max_block_count) {
  const HomePointer home = std::move(entry.home);
  const PassPointer pass = std::exchange(entry.pass, {}).lock();
  for (SpaceAccount* account : entry.accounts) {
    const size_t in_flight_count = account->flush_window.get_in_flight_count();
    const size_t size = std::max(get_window_size(*account), in_flight_count + kMinBatchSize);
    max_block_count = std::min(max_block_count, size - in_flight_count);
    account->flush_window.queued_count -= entry.unsent_count;
  }
  queued_passes_.release(entry);
  if (!pass || home->is_closed()) return 0;
  pass->is_queued = false;
  const size_t block_count = home->get_destager().send_batch(
      pass, WorkClass::kFlush, std::min(max_block_count, kFlushBatchSize));
  if (block_count == 0 && pass->handle_progress) pass->handle_progress();
  if (home->get_destager().can_queue_pass(*pass)) enqueue_flush(*home, pass);
  return block_count;
}

void DestageScheduler::send_flush_batches() {
  size_t budget = is_busy_ ? background_batch_size_ : SIZE_MAX;
  const auto can_send = [&] {
    if (!context_.scheduler.can_send_destage(DestagePriority::kFlush)) return false;
    if (budget == 0) context_.request_batch();
    return budget != 0;
  };
  const auto send_next_batch = [&](QueuedPass& entry) {
    budget -= std::min(budget, send_flush_batch(entry, budget));
  };
  for (auto& [shard, queue] : window_queues_) {
    const SpaceAccount& account = context_.space_ledger.get_account(shard);
    while (!queue.empty() && get_window_usage(account) < 1 && can_send()) {
      send_next_batch(pop_pass_by_age(queue));
    }
  }
  while (!flush_queue_.empty() && can_send()) {
    QueuedPass& entry = flush_queue_.pop();
    FairQueue<QueuedPass>* queue = find_window_queue(entry);
    queue != nullptr ? push_pass(entry, *queue) : send_next_batch(entry);
  }
  std::erase_if(window_queues_, [](const auto& entry) { return entry.second.empty(); });
  // Overdue passes must not prolong a repair.
  if (window_queues_.empty() || !has_backlog_ || !is_rule_enabled("order_overdue_passes") ||
      (has_degraded_home_ && !queue_.empty())) {
    return;
  }
  const DestagePriority priority =
      should_yield_to_commits() ? DestagePriority::kBesideCommits : DestagePriority::kUrgent;
  context_.space_ledger.for_each_account([&](const SpaceAccount& account) {
    if (context_.scheduler.can_send_destage(priority)) send_overdue_batch(window_queues_, account);
  });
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

  if (std::exchange(should_check_backlog_, false)) start_backlog_passes();

  bool may_send_background = !is_background_paused();
  size_t pressure_budget =
      std::max(kMinPressureBlockCount, background_batch_size_ / kBatchBlocksPerRequest);
  // Writes that wait for destage gain nothing from short iterations.
  if ((context_.space_ledger.needs_destage() && context_.space_ledger.has_waiters()) ||
      context_.write_throttle.has_writes_above_limit()) {
    pressure_budget = SIZE_MAX;
  }
  while (context_.scheduler.can_send_destage(DestagePriority::kUrgent)) {
    if (queue_.empty() && should_check_pressure_) start_pressure_passes();
    if (queue_.empty()) break;
    const HomePointer home = queue_.front();
    const bool is_background = !home->is_closed() && !home->is_destage_urgent();
    const bool can_send_background =
        may_send_background && context_.scheduler.can_send_destage(DestagePriority::kBackground);
    const auto can_send = [&](const HomePointer& other) {
      return other->is_closed() || ((can_send_background || other->is_destage_urgent()) &&
                                    get_in_flight_headroom(*other) > 0);
    };
    if (!can_send(home)) {
      const auto ready_home = std::ranges::find_if(queue_, can_send);
      if (ready_home == queue_.end()) {
        if (should_check_pressure_ && is_background && start_pressure_passes()) continue;
        break;
      }
      std::iter_swap(queue_.begin(), ready_home);
      continue;
    }
    size_t batch_size =
        home->is_closed() ? 0 : std::max<size_t>(get_in_flight_headroom(*home), kFlushBatchSize);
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

// These passes also measure the rate, so on a fast pool a few of them end the backlog.
void DestageScheduler::start_backlog_passes() {
  const bool has_waiting_writes = context_.write_throttle.has_writes_above_limit();
  std::map<const SpaceAccount*, int64_t> budgets;
  context_.space_ledger.for_each_account([&](const SpaceAccount& account) {
    const int64_t backlog = account.get_backlog();
    if (backlog <= 0) return;
    budgets[&account] = std::min(has_waiting_writes ? backlog : backlog / kBacklogDivisor + 1,
                                 account.rate.get_in_flight_limit()) -
                        static_cast<int64_t>(account.rate.get_in_flight_count());
  });
  has_backlog_ = !budgets.empty() && is_rule_enabled("limit_dirty_blocks_by_rate");
  const auto has_budget = [&] {
    return std::ranges::any_of(budgets, [](const auto& entry) { return entry.second > 0; });
  };
  if (!has_backlog_ || !has_budget()) return;
  const auto charge_pass = [&](SliceHome& home) {
    for (const SpaceAccount* account : home.space.get_accounts()) {
      const auto entry = budgets.find(account);
      if (entry != budgets.end())
        entry->second -= std::ssize(home.get_destager().get_pass()->blocks);
    }
  };
  const auto is_exhausted = [&](const SpaceAccount* account) {
    const auto entry = budgets.find(account);
    return entry != budgets.end() && entry->second <= 0;
  };
  // Passes by age go first, because theirs are the oldest blocks.
  const auto& homes = context_.slices.get_homes();
  for (SliceHome* home : homes) {
    const DestagePass& pass = *home->get_destager().get_pass();
    if (!pass.blocks.empty() && (pass.is_queued || pass.in_flight_count != 0)) charge_pass(*home);
  }
  for (size_t count = 0; count < homes.size() && has_budget(); ++count) {
    backlog_home_index_ = (backlog_home_index_ + 1) % homes.size();
    SliceHome& home = *homes[backlog_home_index_];
    if (!home.get_destager().can_start_pass() || !home.space.has_backlog() ||
        std::ranges::any_of(home.space.get_accounts(), is_exhausted) ||
        !context_.pool.can_write(home.get_first_key())) {
      continue;
    }
    home.get_destager().start_data_blocks_pass(
        std::max(get_partial_pass_size(home), has_waiting_writes ? kFlushBatchSize : 0));
    charge_pass(home);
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
