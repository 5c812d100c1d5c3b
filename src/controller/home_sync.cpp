// Copying a slice to its syncing copy.
#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {
namespace {

// Writes wait for a copy's window, so a copy whose window stays closed is abandoned.
constexpr uint32_t kAbortTickCount = 20;
// A slice with this many records waiting for the pool may be writing faster than one pool write
// per round trip can take.
constexpr size_t kUrgentRecordCount = 64;
// A copy's metadata and map change cost about as much as this many blocks.
constexpr size_t kCopyOverheadBlockCount = 64;

}  // namespace

bool SliceHome::can_start_copy() const { return is_active_ && syncing_.link->has_copy_window(); }

// Slices with one copy come before planned moves. Among them, the most requests per copied block
// come first, which ends the most write-through soonest.
std::pair<bool, float> SliceHome::get_copy_priority() const {
  return {!has_mirror(), static_cast<float>(request_count_ + 1) /
                             static_cast<float>(get_dirty_count() + kCopyOverheadBlockCount)};
}

void SliceHome::start_copy() {
  Channel& channel = *syncing_.link->get_channel();
  const SyncHeader header{slice_.first_key};
  channel.send(MessageType::kSyncBegin, header);
  for (const ByteVector& records : encode_metadata()) {
    channel.send(MessageType::kSyncRecords, header, records);
    const auto block_count = static_cast<uint32_t>(records.size() / kBlockSize + 1);
    syncing_.link->add_waiter({.home = this, .block_count = block_count, .is_copy = true});
  }
  syncing_.state = FollowerState::kCopying;
  for (const LogRecord& record : cache_.get_log()) send_record(syncing_, record);
  copy_start_version_ = cache_.get_log().empty() ? cache_.get_last_version()
                                                 : cache_.get_log().front().header.version - 1;
  copy_blocks_.reserve(cache_.get_dirty_count());
  for (const Slot& slot : cache_.get_dirty_slots()) {
    copy_start_version_ = std::max(copy_start_version_, slot.version);
    copy_blocks_.emplace_back(&slot, slot.address);
  }
}

bool SliceHome::send_copy_chunk(uint32_t block_count) {
  if (!is_copying() || !syncing_.link->has_copy_window()) return false;
  Channel& channel = *syncing_.link->get_channel();
  const SyncHeader header{slice_.first_key};
  uint32_t sent_count = 0;
  for (; !copy_blocks_.empty() && sent_count < block_count; copy_blocks_.pop_back()) {
    const auto& [slot, address] = copy_blocks_.back();
    // A block with a newer version has reached the copy as a record.
    if (slot->state != SlotState::kDirty || slot->address != address ||
        slot->version > copy_start_version_) {
      continue;
    }
    // The receiver copies a frame once more if it straddles two buffers, as a large one would.
    std::byte* output =
        channel.append_frame(MessageType::kSyncRecords, sizeof header + kEncodedSlotSize);
    encode_slot(store_value(output, header), context_.cache.arena, *slot);
    ++sent_count;
  }
  if (sent_count != 0) {
    syncing_.link->add_waiter({.home = this, .block_count = sent_count, .is_copy = true});
    context_.metrics.synced_bytes += size_t{sent_count} * kBlockSize;
  }
  if (!copy_blocks_.empty() || !has_space(0)) return sent_count != 0;

  // The empty record gives the copy a shared version of this epoch, which an older copy of the
  // range in a restored cache file cannot have.
  copy_blocks_.shrink_to_fit();
  copy_end_version_ = append_without_data({}).header.version;
  channel.send(MessageType::kSyncEnd, header);
  send_progress();
  syncing_.state = FollowerState::kWitness;
  syncing_.confirmed_ticket = last_ticket_;
  return true;
}

// The end follows its record in the same batch, so one barrier acknowledges both.
void SliceHome::finish_copy() {
  if (is_copy_complete_ || syncing_.state != FollowerState::kWitness ||
      syncing_.acknowledged_version < copy_end_version_) {
    return;
  }
  is_copy_complete_ = true;
  record_probe("controller.copy_completed");
  if (!has_mirror() && cache_.get_log().size() >= kUrgentRecordCount) {
    context_.control.propose_urgently(make_in_sync_transition(slice_.first_key, slice_.epoch));
  } else {
    context_.sync_scheduler.report_copy({SliceStep::kCopy, slice_.first_key, slice_.epoch});
  }
}

void SliceHome::check_copy_progress() {
  if (syncing_.is_required() || !syncing_.link->is_window_closed()) {
    if (!should_clean()) copy_stall_tick_count_ = 0;
    return;
  }
  ++copy_stall_tick_count_;
  syncing_.link->request_barrier();
  if (is_copying() && copy_stall_tick_count_ >= kAbortTickCount) {
    record_probe("controller.copy_aborted");
    syncing_.link->get_channel()->send(MessageType::kSyncBegin, SyncHeader{slice_.first_key});
    syncing_.state = FollowerState::kIdle;
    copy_blocks_.clear();
    context_.sync_scheduler.enqueue(*this);
  } else if (copy_stall_tick_count_ % kAbortTickCount == 0 &&
             is_rule_enabled("clear_stalled_copy")) {
    // What a broken stream left on the copy may be what keeps its window closed.
    if (Channel* channel = syncing_.link->get_channel()) {
      channel->send(MessageType::kSyncBegin, SyncHeader{slice_.first_key});
    }
  }
}

}  // namespace symblock
