#include "controller/slice_copier.hpp"

#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {
namespace {

// Writes wait for a copy's window, so a copy whose window stays closed is abandoned.
constexpr uint32_t kAbortTickCount = 20;
// A slice with this many records waiting for the pool may be writing faster than it can take.
constexpr size_t kUrgentRecordCount = 64;
// A syncing copy that takes nothing for this long no longer keeps the slice from being cleaned.
constexpr uint32_t kMaxStallTickCount = 100;

}  // namespace

bool SliceCopier::is_making_progress() const {
  return has_target() && stall_tick_count_ < kMaxStallTickCount;
}

bool SliceCopier::can_start_copy() const {
  return home_.is_active() && get_link().has_copy_window() && !repairer_.is_repairing() &&
         !home_.get_home().get_marker_writer().is_copy_deferred();
}

bool SliceCopier::start_copy() {
  if (!repairer_.verify_records_after(0)) return false;
  Channel& channel = *get_link().get_channel();
  const SyncHeader header{home_.slice.first_key};
  channel.send(MessageType::kSyncBegin, header);
  for (const ByteVector& records : encode_metadata(home_)) {
    channel.send(MessageType::kSyncRecords, header, records);
    const auto block_count = static_cast<uint32_t>(records.size() / kBlockSize + 1);
    get_link().add_waiter({.home = &home_.get_home(), .block_count = block_count, .is_copy = true});
  }
  log_.start_syncing_stream();
  start_version_ = home_.cache.get_log().empty() ? home_.cache.get_last_version()
                                                 : home_.cache.get_log().front().header.version - 1;
  blocks_.reserve(home_.cache.get_dirty_count());
  for (Slot& slot : home_.cache.get_dirty_slots()) {
    start_version_ = std::max(start_version_, slot.version);
    blocks_.emplace_back(&slot, slot.address);
  }
  return true;
}

bool SliceCopier::send_copy_chunk(uint32_t block_count) {
  if (!is_copying() || !get_link().has_copy_window()) return false;
  Channel& channel = *get_link().get_channel();
  const SyncHeader header{home_.slice.first_key};
  uint32_t sent_count = 0;
  for (; !blocks_.empty() && sent_count < block_count; blocks_.pop_back()) {
    const auto& [slot, address] = blocks_.back();
    // A block with a newer version has reached the copy as a record.
    if (slot->state != SlotState::kDirty || slot->address != address ||
        slot->version > start_version_) {
      continue;
    }
    if (!repairer_.verify_slot(*slot)) break;
    // The receiver copies a frame once more if it straddles two buffers, as a large one would.
    std::byte* output =
        channel.append_frame(MessageType::kSyncRecords, sizeof header + kEncodedSlotSize);
    encode_slot(store_value(output, header), home_.shard.cache.arena, *slot);
    ++sent_count;
  }
  if (sent_count != 0) {
    get_link().add_waiter({.home = &home_.get_home(), .block_count = sent_count, .is_copy = true});
    home_.shard.metrics.synced_bytes += size_t{sent_count} * kBlockSize;
  }
  if (!blocks_.empty() || !log_.has_space(0)) return sent_count != 0;

  // The empty record gives the copy a shared version of this epoch, which an older copy of the
  // range in a restored cache file cannot have.
  blocks_.shrink_to_fit();
  end_version_ = log_.append_without_data({}).header.version;
  channel.send(MessageType::kSyncEnd, header);
  log_.send_progress();
  log_.make_syncing_witness();
  return true;
}

// The end follows its record in the same batch, so one barrier acknowledges both.
void SliceCopier::finish_copy() {
  if (is_copy_complete_ || get_follower().state != FollowerState::kWitness ||
      get_follower().acknowledged_version < end_version_) {
    return;
  }
  is_copy_complete_ = true;
  record_probe("controller.copy_completed");
  if (!home_.has_mirror() && home_.cache.get_log().size() >= kUrgentRecordCount) {
    home_.shard.control.propose_urgently(
        make_in_sync_transition(home_.slice.first_key, home_.slice.epoch));
  } else {
    home_.shard.sync_scheduler.report_copy(
        {SliceStep::kCopy, home_.slice.first_key, home_.slice.epoch});
  }
}

void SliceCopier::check_copy_progress() {
  if (get_follower().is_required() || !get_link().is_window_closed()) {
    if (!home_.get_home().get_cleaner().should_clean()) stall_tick_count_ = 0;
    return;
  }
  ++stall_tick_count_;
  get_link().request_barrier();
  if (is_copying() && stall_tick_count_ >= kAbortTickCount) {
    record_probe("controller.copy_aborted");
    get_link().get_channel()->send(MessageType::kSyncBegin, SyncHeader{home_.slice.first_key});
    log_.stop_syncing_stream();
    blocks_.clear();
    home_.shard.sync_scheduler.enqueue(home_.get_home());
  } else if (stall_tick_count_ % kAbortTickCount == 0 && is_rule_enabled("clear_stalled_copy")) {
    // What a broken stream left on the copy may be what keeps its window closed.
    if (Channel* channel = get_link().get_channel()) {
      channel->send(MessageType::kSyncBegin, SyncHeader{home_.slice.first_key});
    }
  }
}

}  // namespace symblock
