// Writing a slice's dirty blocks to the pool, and marking a slice without a mirror clean.
#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"

namespace symblock {
namespace {

// A syncing copy that takes nothing for this long no longer keeps the slice from being cleaned.
constexpr uint32_t kMaxCopyStallTickCount = 100;
// All homes of a shard may start a pass in one iteration, and listing a block takes 150 ns.
constexpr size_t kMaxCleaningPassBlockCount = 2048;
// A full pool stays full for long, and retries at every tick would saturate it and the network.
constexpr Duration kFullPoolRetryDelay = std::chrono::seconds(1);

}  // namespace

bool SliceHome::should_clean() const {
  return !has_mirror() && slice_.may_be_dirty && cache_.get_shared_version() != 0 &&
         (syncing_.link == nullptr || copy_stall_tick_count_ >= kMaxCopyStallTickCount);
}

bool SliceHome::is_destage_urgent() const {
  const auto needs_destage = [](const Follower& follower) {
    return follower.link != nullptr && follower.link->needs_destage();
  };
  return context_.destage_scheduler.is_cache_under_pressure() || needs_destage(mirror_) ||
         needs_destage(syncing_) || should_clean();
}

bool SliceHome::can_queue_destage() const {
  return !is_destaging_ && !is_destage_queued_ && !is_pool_backing_off_ &&
         context_.reactor.get_time() >= destage_retry_time_;
}

bool SliceHome::can_start_destage_pass() const {
  return destage_blocks_.empty() && cache_.get_dirty_count() != 0 && can_queue_destage();
}

void SliceHome::start_destage_pass(size_t block_count) {
  if (cache_.get_dirty_count() == 0) return;
  destage_blocks_.clear();
  for (const Slot& slot : cache_.get_dirty_slots()) {
    if (destage_blocks_.size() == block_count) break;
    destage_blocks_.push_back(slot.address);
  }
  std::ranges::reverse(destage_blocks_);
  has_slow_work_ = true;
  queue_destage();
}

void SliceHome::start_age_pass() {
  start_destage_pass(SIZE_MAX);
  if (uncollected_version_ == 0) return;
  const WriteVersion floor = get_version_floor();
  const auto handle_reply = [this, floor](PoolStatus status, ByteSpan) {
    if (status == PoolStatus::kOk && uncollected_version_ <= floor) uncollected_version_ = 0;
  };
  // The next pass tries again.
  std::ignore = context_.pool.send_write(
      {0, slice_.first_key, floor, 0}, 0, [](std::byte*) {}, bind_pool_callback(handle_reply));
}

void SliceHome::queue_destage() {
  if (destage_blocks_.empty() || !can_queue_destage()) return;
  is_destage_queued_ = true;
  context_.destage_scheduler.enqueue(*this, slice_.is_recovering && !waiting_requests_.empty());
}

size_t SliceHome::send_destage_batch(size_t max_block_count) {
  if (!std::exchange(is_destage_queued_, false)) return 0;
  std::vector<const Slot*> slots;
  size_t remaining_count = destage_blocks_.size();
  while (remaining_count > 0 && slots.size() < max_block_count) {
    Slot* slot = context_.cache.arena.find(destage_blocks_[--remaining_count]);
    if (slot == nullptr || slot->state != SlotState::kDirty) continue;
    if (context_.router.find_volume(slot->address.volume_id) == nullptr) {
      cache_.mark_clean(*slot);
    } else {
      slots.push_back(slot);
    }
  }
  // Neighboring blocks become neighbors in the pool's log.
  std::ranges::sort(slots, {}, &Slot::address);
  std::vector<std::pair<BlockAddress, WriteVersion>> blocks;
  blocks.reserve(slots.size());
  for (const Slot* slot : slots) {
    blocks.emplace_back(slot->address, slot->version);
    exposed_version_ = std::max(exposed_version_, slot->version);
  }
  if (slots.empty()) {
    destage_blocks_.clear();
    finish_destage_batch(blocks);
    return 0;
  }

  const auto write_slots = [&](std::byte* output) {
    for (const Slot* slot : slots) output = encode_slot(output, context_.cache.arena, *slot);
  };
  const auto handle_reply = bind_pool_callback([this, blocks](PoolStatus status, ByteSpan) {
    is_destaging_ = false;
    if (status == PoolStatus::kOk) {
      finish_destage_batch(blocks);
      return;
    }
    if (status == PoolStatus::kNoSpace) {
      destage_retry_time_ = context_.reactor.get_time() + kFullPoolRetryDelay;
    }
    for (const auto& [address, version] : blocks) destage_blocks_.push_back(address);
  });
  const auto release_credit = [&scheduler = context_.destage_scheduler, handle_reply,
                               block_count = slots.size()](PoolStatus status, ByteSpan body) {
    scheduler.handle_batch_end(block_count);
    handle_reply(status, body);
  };
  // Hosts wait for a recovering home.
  const uint32_t flags = slice_.is_recovering ? kPoolWriteIsUrgent : 0;
  is_destaging_ =
      context_.pool.send_write({0, slice_.first_key, get_version_floor(), flags},
                               slots.size() * kEncodedSlotSize, write_slots, release_credit);
  if (!is_destaging_) {
    is_pool_backing_off_ = has_slow_work_ = true;
    return 0;
  }
  destage_blocks_.resize(remaining_count);
  return slots.size();
}

void SliceHome::finish_destage_batch(
    const std::vector<std::pair<BlockAddress, WriteVersion>>& blocks) {
  for (const auto& [address, version] : blocks) {
    Slot* slot = context_.cache.arena.find(address);
    if (slot == nullptr || slot->state != SlotState::kDirty) continue;
    if (slot->version == version || !is_rule_enabled("clean_only_destaged_version")) {
      cache_.mark_clean(*slot);
    } else {
      record_probe("controller.rewritten_during_destage");
    }
  }
  if (destage_blocks_.empty()) destage_blocks_.shrink_to_fit();
  context_.metrics.destaged_bytes += blocks.size() * kBlockSize;
  context_.has_new_space = true;
  send_progress();
}

// New records are written through, so once the dirty blocks and then the metadata are in the pool,
// the pool stays complete.
void SliceHome::advance_cleaning() {
  if (!should_clean() || is_clean_proposed_ || is_destaging_ || is_pool_backing_off_) return;
  if (cache_.get_dirty_count() != 0 && is_rule_enabled("destage_before_clean")) {
    if (destage_blocks_.empty()) start_destage_pass(kMaxCleaningPassBlockCount);
    return;
  }
  if (cache_.get_commit_version() < inherited_version_) return;
  if (!std::exchange(is_metadata_encoded_, true)) unsent_metadata_ = encode_metadata();
  if (unsent_metadata_.empty()) {
    is_clean_proposed_ = true;
    context_.control.report_slices({{SliceStep::kCleaning, slice_.first_key, slice_.epoch}});
    return;
  }
  const ByteVector& records = unsent_metadata_.back();
  const auto handle_reply = [this](PoolStatus status, ByteSpan) {
    is_destaging_ = false;
    if (status == PoolStatus::kOk) unsent_metadata_.pop_back();
  };
  is_destaging_ = context_.pool.send_write(
      {0, slice_.first_key, 0, kPoolWriteIsUrgent}, records.size(),
      [&](std::byte* output) { store_bytes(output, records); }, bind_pool_callback(handle_reply));
}

std::vector<ByteVector> SliceHome::encode_metadata() const {
  std::vector<ByteVector> pieces;
  const auto reserve_bytes = [&](size_t size) {
    if (pieces.empty() || pieces.back().size() + size > kMaxPoolWriteSize) pieces.emplace_back();
    ByteVector& piece = pieces.back();
    piece.resize(piece.size() + size);
    return piece.data() + piece.size() - size;
  };
  if (is_rule_enabled("copy_completions")) {
    context_.cache.completions.for_each_record(
        slice_.first_key, slice_.last_key,
        [&](const RecordHeader& header) { store_value(reserve_bytes(sizeof header), header); });
  }
  for (const ControlCell& cell : cache_.list_control_cells()) {
    encode_control_cell(reserve_bytes(kEncodedSlotSize), cell);
  }
  return pieces;
}

}  // namespace symblock
