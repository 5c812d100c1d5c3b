#include "controller/durability/destager.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {
namespace {

// A full pool stays full for long, and retries at every tick would saturate it and the network.
constexpr Duration kFullPoolRetryDelay = std::chrono::seconds(1);
// Flushes and write-through overtake other destage, also in the pool. A pass joins them after this
// fraction of max_dirty_age, so no load can starve it.
constexpr int kOverdueDivisor = 10;
// Without a backlog, a pass shares the pool with at most this many passes of its size.
constexpr uint64_t kConcurrentPassCount = 8;
// Sweeps and the copies of a deadline are less exact than this.
constexpr Duration kOverdueReportDelay = std::chrono::seconds(1);

// Leaves a pass the time to become overdue, and as much again to finish within max_dirty_age.
Duration get_pass_period(const ControllerOptions& options) {
  return options.max_dirty_age - 2 * (options.max_dirty_age / kOverdueDivisor);
}

}  // namespace

Destager::Destager(HomeContext& home, ReplicatedLog& log, DurableWriter& writer,
                   BlockRepairer& repairer)
    : home_(home),
      log_(log),
      writer_(writer),
      repairer_(repairer),
      pass_(std::make_shared<DestagePass>()) {
  if (home.cache.get_destage_deadline() == kNoDestageDeadline ||
      !is_rule_enabled("keep_destage_deadline")) {
    // The key sets the phase, which spreads the slices' passes evenly over time.
    const Duration period = get_pass_period(home.shard.options);
    const Duration delay(home.get_first_key() / (UINT64_MAX / period.count()));
    home.cache.set_destage_deadline(home.shard.reactor.get_time() + delay);
  }
  home.shard.destage_scheduler.add_deadline(home.cache);
}

bool Destager::can_queue_pass(const DestagePass& pass) const {
  return !pass.blocks.empty() && !pass.is_queued && !home_.is_pool_backing_off() &&
         home_.shard.reactor.get_time() >= pass.retry_time;
}

bool Destager::can_start_pass() const {
  return pass_->is_finished() && !age_pass_start_time_ && home_.cache.get_dirty_count() != 0;
}

void Destager::start_pass(std::vector<BlockAddress> blocks) {
  if (pass_->is_finished()) {
    pass_->is_urgent = home_.slice.is_recovering;
    overdue_time_ = std::min(home_.shard.reactor.get_time(), home_.cache.get_destage_deadline()) +
                    home_.shard.options.max_dirty_age / kOverdueDivisor;
  }
  pass_->blocks = std::move(blocks);
  home_.schedule_full_run();
  advance_pass();
}

void Destager::start_oldest_blocks_pass(size_t block_count) {
  std::vector<BlockAddress> blocks(std::min(block_count, home_.cache.get_dirty_count()));
  auto slot = home_.cache.get_dirty_slots().begin();
  for (BlockAddress& address : blocks | std::views::reverse) address = slot++->address;
  start_pass(std::move(blocks));
}

void Destager::start_data_blocks_pass(size_t block_count) {
  if (home_.cache.get_dirty_index().get_data_block_count() == 0) return;
  std::vector<BlockAddress> blocks;
  for (const Slot& slot : home_.cache.get_dirty_slots()) {
    if (!is_auxiliary_block(slot.address.block_index)) blocks.push_back(slot.address);
    if (blocks.size() == block_count) break;
  }
  start_pass(std::move(blocks));
}

void Destager::check_deadline() {
  if (age_pass_start_time_) return;
  const Timestamp now = home_.shard.reactor.get_time();
  if (now < home_.cache.get_destage_deadline()) {
    home_.shard.destage_scheduler.add_deadline(home_.cache);
    return;
  }
  start_age_pass();
}

Duration Destager::estimate_pass_duration() const {
  std::chrono::duration<double> duration{};
  for (const SpaceAccount* account : home_.space.get_accounts()) {
    const std::optional<double> rate = account->rate.get_busy_rate();
    if (!rate) continue;
    uint64_t block_count = account->held.data_block_count;
    if (account->get_backlog() <= 0) {
      block_count = std::min(block_count, kConcurrentPassCount * home_.cache.get_dirty_count());
    }
    duration = std::max(duration, decltype(duration)(static_cast<double>(block_count) / *rate));
  }
  return std::min(std::chrono::duration_cast<Duration>(duration),
                  home_.shard.options.max_dirty_age / 2);
}

void Destager::handle_sweep() {
  const Timestamp now = home_.shard.reactor.get_time();
  if (home_.cache.get_dirty_count() == 0) {
    clean_time_ = now;
    return;
  }
  const Duration lead_time =
      estimate_pass_duration() - home_.shard.options.max_dirty_age / kOverdueDivisor;
  if (!age_pass_start_time_ && lead_time > Duration::zero() &&
      now + lead_time >= home_.cache.get_destage_deadline() &&
      is_rule_enabled("start_long_passes_early")) {
    start_age_pass();
  }
}

// The last finished pass by age started no earlier than one period before the deadline.
Timestamp Destager::get_oldest_write_time() const {
  return std::max(clean_time_,
                  home_.cache.get_destage_deadline() - get_pass_period(home_.shard.options));
}

size_t Destager::count_overdue_blocks() const {
  const ControllerOptions& options = home_.shard.options;
  const Duration age = home_.shard.reactor.get_time() - get_oldest_write_time();
  return age > options.max_dirty_age + kOverdueReportDelay ? home_.cache.get_dirty_count() : 0;
}

void Destager::start_age_pass() {
  age_pass_start_time_ = home_.shard.reactor.get_time();
  age_listing_ = std::make_unique<AgeListing>(
      AgeListing{.cursor = {home_.cache, DirtyBlockCursor::Order::kOldestFirst},
                 .old_version = std::exchange(age_pass_version_, home_.cache.get_last_version())});
  age_listing_->blocks.reserve(home_.cache.get_dirty_count());
  home_.shard.run_in_steps([this, home = HomePointer(&home_.get_home())] {
    return home->is_closed() || list_aged_blocks();
  });
}

bool Destager::list_aged_blocks() {
  auto& [cursor, old_version, blocks] = *age_listing_;
  for (const ListedBlock& block : cursor.list_next_blocks(home_.shard.options.step_block_count)) {
    // A stored payload needs two replicas for its deletion. Most end before the next pass.
    if (!is_auxiliary_block(block.address.block_index) || block.version <= old_version ||
        !is_rule_enabled("keep_new_payloads")) {
      blocks.push_back(block.address);
    }
  }
  if (!cursor.is_finished()) return false;
  std::ranges::reverse(blocks);
  start_pass(std::move(std::exchange(age_listing_, nullptr)->blocks));
  writer_.release_tombstones();
  return true;
}

// Only a finished pass moves the deadline, so the next home continues one that is interrupted.
void Destager::finish_age_pass() {
  const Duration period = get_pass_period(home_.shard.options);
  const Timestamp start_time = *std::exchange(age_pass_start_time_, std::nullopt);
  const Duration lateness =
      std::max(start_time - home_.cache.get_destage_deadline(), Duration::zero()) % period;
  home_.cache.set_destage_deadline(start_time - lateness + period);
  home_.shard.destage_scheduler.add_deadline(home_.cache);
  // The mirror of a clean slice gets the deadline with the progress that follows the next write.
  if (home_.cache.get_dirty_count() != 0) log_.send_progress();
}

void Destager::advance_pass() {
  if (age_pass_start_time_ && !age_listing_ && pass_->is_finished()) finish_age_pass();
  // Recovering slices are urgent already, and are ordered by the requests that wait for them.
  if (!pass_->blocks.empty() && home_.shard.reactor.get_time() >= overdue_time_ &&
      !home_.slice.is_recovering && is_rule_enabled("promote_overdue_destage")) {
    // It may still wait in the queue of other destage.
    if (!std::exchange(pass_->is_urgent, true)) pass_->is_queued = false;
    if (can_queue_pass(*pass_))
      home_.shard.destage_scheduler.enqueue_flush(home_.get_home(), pass_);
  } else if (pass_->in_flight_count == 0 && can_queue_pass(*pass_)) {
    home_.shard.destage_scheduler.enqueue_home(home_.get_home());
  }
}

std::vector<const Slot*> Destager::take_slots(DestagePass& pass, size_t max_block_count) {
  std::vector<const Slot*> slots;
  std::vector<BlockAddress> damaged_blocks;
  for (; !pass.blocks.empty() && slots.size() < max_block_count; pass.blocks.pop_back()) {
    const auto versions = home_.shard.cache.arena.list_dirty_versions(pass.blocks.back());
    // Only a batch of one block, with at most 257 versions, exceeds `max_block_count`.
    if (!slots.empty() && slots.size() + versions.size() > max_block_count) break;
    bool is_damaged = false;
    for (Slot* slot : versions) {
      if (home_.shard.router.find_volume(slot->address.volume_id) == nullptr ||
          home_.cache.is_obsolete(*slot)) {
        home_.cache.mark_clean(*slot);
      } else if (!repairer_.verify_slot(*slot)) {
        is_damaged = true;
      } else if (slot->state == SlotState::kDirty || !pass.handle_progress ||
                 is_rule_enabled("flush_preserved_blocks")) {
        slots.push_back(slot);
      }
    }
    if (is_damaged) {
      damaged_blocks.push_back(pass.blocks.back());
      pass.retry_time = home_.shard.reactor.get_time() + kTickInterval;
    }
  }
  pass.blocks.insert(pass.blocks.begin(), damaged_blocks.begin(), damaged_blocks.end());
  // Neighboring blocks become neighbors in the pool's log.
  std::ranges::sort(slots, {},
                    [](const Slot* slot) { return std::pair(slot->address, slot->version); });
  // A pass may list a block once for each of its versions.
  slots.erase(std::ranges::unique(slots).begin(), slots.end());
  return slots;
}

size_t Destager::send_batch(const PassPointer& pass, WorkClass work_class, size_t max_block_count) {
  ShardContext& shard = home_.shard;
  if (pass->is_for_single_replica ? !shard.pool.can_reach_replicas(home_.get_first_key())
                                  : !writer_.can_send()) {
    pass->retry_time = shard.reactor.get_time() + kTickInterval;
    return 0;
  }
  const std::vector<const Slot*> slots = take_slots(*pass, max_block_count);
  if (slots.empty()) {
    mark_blocks_clean({});
    home_.schedule_full_run();
    return 0;
  }
  BlockVersions blocks;
  blocks.reserve(slots.size());
  for (const Slot* slot : slots) {
    blocks.emplace_back(slot->address, slot->version);
    writer_.expose_block(slot->address, slot->version);
  }
  const auto write_slots = [&](std::byte* output) {
    for (const Slot* slot : slots) output = encode_slot(output, shard.cache.arena, *slot);
  };
  const auto handle_reply = [this, pass, blocks = std::move(blocks)](PoolStatus status, ByteSpan) {
    --pass->in_flight_count;
    if (pass->handle_progress) pass->handle_progress();
    if (status == PoolStatus::kOk) {
      home_.shard.metrics.destaged_bytes += blocks.size() * kBlockSize;
      if (!pass->is_for_single_replica) mark_blocks_clean(blocks);
      return;
    }
    if (status == PoolStatus::kNoSpace) {
      pass->was_pool_full = true;
      pass->retry_time = home_.shard.reactor.get_time() + kFullPoolRetryDelay;
    }
    for (const auto& [address, version] : blocks) pass->blocks.push_back(address);
  };
  // The scheduler gets its credit back even if the home closes.
  const auto release_credit =
      [&scheduler = shard.destage_scheduler,
       batch = shard.destage_scheduler.start_batch(home_, work_class, slots.size()),
       callback = home_.bind_pool_callback(handle_reply)](PoolStatus status, ByteSpan body) {
        scheduler.handle_batch_end(batch, status);
        callback(status, body);
      };
  writer_.send_records(pass->is_urgent, slots.size() * kEncodedSlotSize, write_slots,
                       release_credit);
  ++pass->in_flight_count;
  return slots.size();
}

void Destager::mark_blocks_clean(const BlockVersions& blocks) {
  for (const auto& [address, version] : blocks) {
    SlotArena& arena = home_.shard.cache.arena;
    Slot* slot = is_rule_enabled("clean_only_destaged_version")
                     ? arena.find_version(address, version)
                     : arena.find(address);
    if (slot == nullptr) {
      record_probe("controller.rewritten_during_destage");
    } else if (slot->is_dirty()) {
      home_.cache.mark_clean(*slot);
    }
  }
  home_.shard.has_new_space = true;
  log_.send_progress();
}

}  // namespace symblock
