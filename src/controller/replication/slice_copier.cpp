#include "controller/replication/slice_copier.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {
namespace {

// Writes wait for a copy's window, so a copy whose window stays closed is abandoned.
constexpr uint32_t kAbortTickCount = 20;
// A slice with this many records waiting for the pool may be writing faster than it can take.
constexpr size_t kUrgentRecordCount = 64;
// A syncing copy that takes nothing for this long no longer keeps the slice from being cleaned.
constexpr uint32_t kMaxStallTickCount = 100;
constexpr size_t kMaxListFrameSize = 1024 * sizeof(ListedBlock);
// Enough to keep the blocks that a copy may fetch at once in flight.
constexpr size_t kMaxUnansweredListCount = 4;

}  // namespace

bool SliceCopier::is_making_progress() const {
  return has_target() && stall_tick_count_ < kMaxStallTickCount;
}

// A retained copy drops what the list lacks. It may have committed a record that this home has yet
// to write through, and would then lose both that record and the blocks that it replaced.
bool SliceCopier::is_awaiting_commits() const {
  return is_resyncing(home_.slice) && is_rule_enabled("resync.await_commits") &&
         (log_.has_inherited_records() || home_.cache.get_commit_version() < aborted_version_);
}

size_t SliceCopier::get_remaining_count() const {
  return attempt_ ? attempt_->uncompared_count + attempt_->missing_blocks.size() : 0;
}

bool SliceCopier::can_start_copy() const {
  return home_.is_active() && get_link().has_copy_window() && !repairer_.is_repairing() &&
         !home_.get_home().get_marker_writer().is_copy_deferred() && !is_awaiting_commits();
}

bool SliceCopier::start_copy() {
  if (!repairer_.verify_records_after(0)) return false;
  Channel& channel = *get_link().get_channel();
  const SyncHeader header{home_.slice.first_key};
  channel.send(MessageType::kSyncBegin, header);
  attempt_ = std::make_unique<Attempt>(
      Attempt{.cursor = {home_.cache, DirtyBlockCursor::Order::kNewestFirst},
              .last_version = home_.cache.get_last_version(),
              .uncompared_count = home_.cache.get_dirty_count()});
  for (const LogRecord& record : home_.cache.get_log()) {
    attempt_->logged_versions.push_back(record.header.version);
  }
  // A retained copy stays valid by dropping all unlisted blocks at once, before any new record.
  if (is_resyncing(home_.slice)) {
    send_block_list(home_.cache.list_blocks(), /*is_last=*/true);
  } else {
    send_next_list();
  }
  for (const ByteVector& records : encode_metadata(home_)) {
    channel.send(MessageType::kSyncRecords, header, records);
    const auto block_count = static_cast<uint32_t>(records.size() / kBlockSize + 1);
    get_link().add_waiter({.home = &home_.get_home(), .block_count = block_count, .is_copy = true});
  }
  log_.start_syncing_stream();
  return true;
}

bool SliceCopier::send_next_list() {
  if (!attempt_ || attempt_->has_sent_last_list ||
      attempt_->unanswered_list_count == kMaxUnansweredListCount ||
      attempt_->missing_blocks.size() > home_.shard.options.step_block_count) {
    return false;
  }
  std::vector<ListedBlock> blocks =
      attempt_->cursor.list_next_blocks(home_.shard.options.step_block_count);
  std::erase_if(blocks, [this](const ListedBlock& block) {
    return block.version > attempt_->last_version ||
           std::ranges::binary_search(attempt_->logged_versions, block.version);
  });
  std::ranges::reverse(blocks);
  send_block_list(std::move(blocks), attempt_->cursor.is_finished());
  return true;
}

// `blocks` has the newest last.
void SliceCopier::send_block_list(std::vector<ListedBlock> blocks, bool is_last) {
  const SyncHeader header{home_.slice.first_key};
  for (ByteSpan list = std::as_bytes(std::span(blocks)); !list.empty();) {
    const ByteSpan part = list.first(std::min(list.size(), kMaxListFrameSize));
    get_link().get_channel()->send(MessageType::kSyncList, header, part);
    list = list.subspan(part.size());
  }
  ++attempt_->unanswered_list_count;
  attempt_->has_sent_last_list = is_last;
  // Any other status follows a new epoch, a broken connection or an abort.
  auto handle_reply = [this, number = attempt_number_, blocks = std::move(blocks)](
                          const IoReply& reply, ByteSpan result) {
    if (number == attempt_number_ && reply.status == IoStatus::kOk) {
      handle_comparison(blocks, result);
    }
  };
  std::byte* output = get_link().send_request(MessageType::kSyncCompare, {}, sizeof header + 1,
                                              home_.bind_callback(std::move(handle_reply)));
  *store_value(output, header) = std::byte{is_last};
}

// After a malformed `result`, every block counts as missing.
void SliceCopier::handle_comparison(const std::vector<ListedBlock>& blocks, ByteSpan result) {
  --attempt_->unanswered_list_count;
  attempt_->uncompared_count -= std::min(attempt_->uncompared_count, blocks.size());
  const auto fetched_count = consume_value<uint32_t>(result);
  const bool is_valid = fetched_count && result.size() == (blocks.size() + 7) / 8;
  if (is_valid) home_.shard.metrics.synced_bytes += size_t{*fetched_count} * kBlockSize;
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!is_valid || (result[index / 8] & std::byte{1} << index % 8) != std::byte{0}) {
      attempt_->missing_blocks.push_back(blocks[index]);
    }
  }
}

bool SliceCopier::send_copy_chunk(uint32_t block_count) {
  if (!is_copying() || !get_link().has_copy_window()) return false;
  std::vector<ListedBlock>& blocks = attempt_->missing_blocks;
  Channel& channel = *get_link().get_channel();
  const SyncHeader header{home_.slice.first_key};
  uint32_t sent_count = 0;
  for (; !blocks.empty() && sent_count < block_count; blocks.pop_back()) {
    Slot* slot = home_.shard.cache.arena.find_dirty_slot(blocks.back());
    // A newer version has reached the copy as a record. A preserved one is needed beside it.
    if (slot == nullptr ||
        (slot->state == SlotState::kPreserved && !is_rule_enabled("resend_preserved_blocks"))) {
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
  if (!blocks.empty() || !attempt_->has_sent_last_list || attempt_->unanswered_list_count != 0 ||
      !log_.has_space(0)) {
    return sent_count != 0;
  }

  // The empty record gives the copy a shared version of this epoch, which an older copy of the
  // range in a restored cache file cannot have.
  attempt_.reset();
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
  if (home_.has_mirror()) {
    home_.schedule_full_run();  // For SliceMover.
  } else {
    home_.shard.sync_scheduler.report_copy(
        {SliceStep::kCopy, home_.slice.first_key, home_.slice.epoch},
        /*is_urgent=*/home_.cache.get_log().size() >= kUrgentRecordCount);
  }
}

// Another target needs neither the pool nor space in that cache.
void SliceCopier::check_resync_progress() {
  if (is_copy_complete_ || !(is_awaiting_commits() || get_link().is_window_closed()) ||
      ++resync_wait_tick_count_ != kAbortTickCount) {
    return;
  }
  record_probe("controller.resync_canceled");
  home_.shard.control.propose(
      make_copy_cancellation_transition(home_.slice.first_key, home_.slice.epoch));
}

bool SliceCopier::needs_progress_check() const {
  return is_copying() || stall_tick_count_ != 0 || get_link().is_window_closed() ||
         is_awaiting_commits() || !is_rule_enabled("skip_homes_awaiting_copy");
}

void SliceCopier::check_copy_progress() {
  if (is_resyncing(home_.slice) && is_rule_enabled("resync.cancel_when_stalled")) {
    check_resync_progress();
  }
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
    attempt_.reset();
    ++attempt_number_;
    aborted_version_ = home_.cache.get_last_version();
    home_.shard.sync_scheduler.enqueue(home_.get_home());
  } else if (stall_tick_count_ % kAbortTickCount == 0 && is_rule_enabled("clear_stalled_copy")) {
    // What a broken stream left on the copy may be what keeps its window closed.
    if (Channel* channel = get_link().get_channel()) {
      channel->send(MessageType::kSyncBegin, SyncHeader{home_.slice.first_key});
    }
  }
}

}  // namespace symblock
