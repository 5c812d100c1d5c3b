// Replication of a slice's log to its witnesses, commit, and confirmation of reads.
#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"

namespace symblock {

bool SliceHome::has_space(size_t block_count) const {
  const auto has_window = [](const Follower& follower) {
    return !follower.is_streaming() || follower.link->has_window();
  };
  // A record without data needs only a cell, and a deletion may be what frees the space.
  if (block_count == 0) return context_.cache.can_allocate(0);
  if (block_count > kMaxSmallBlockCount && has_mirror() && !mirror_.link->has_bulk_window()) {
    return false;
  }
  return context_.has_home_space(block_count) && has_window(mirror_) && has_window(syncing_);
}

void SliceHome::prepare_header(RecordHeader& header) {
  header.version = context_.allocate_write_version();
  const auto* volume = context_.router.find_volume(header.volume_id);
  if ((volume != nullptr && volume->is_write_through && is_rule_enabled("write_through_policy")) ||
      (header.is_deletion() && !is_auxiliary_block(header.first_block))) {
    header.flags |= kRecordNeedsPool;
  }
}

LogRecord& SliceHome::append_without_data(const RecordHeader& header) {
  return append_record(header, [](uint32_t, MutableByteSpan) { return uint32_t{0}; });
}

void SliceHome::replicate(const LogRecord& record) {
  for (Request& request : fetching_requests_) invalidate_fetch(request, record.header);
  if (mirror_.is_streaming()) send_record(mirror_, record);
  if (syncing_.is_streaming()) send_record(syncing_, record);
  if (!has_mirror() || !is_rule_enabled("commit_after_mirror")) schedule();
}

void SliceHome::send_record(const Follower& follower, const LogRecord& record) {
  const SliceProgress progress{slice_.first_key, cache_.get_commit_version(), 0};
  std::byte* output = follower.link->get_channel()->append_frame(
      MessageType::kMirrorRecord, sizeof progress + record.header.get_encoded_size());
  encode_record(store_value(output, progress), context_.cache.arena, record);
  follower.link->add_waiter({.home = this,
                             .version = record.header.version,
                             .block_count = record.header.get_data_block_count()});
}

void SliceHome::send_progress() {
  announced_commit_version_ = cache_.get_commit_version();
  const SliceProgress progress{slice_.first_key, announced_commit_version_,
                               cache_.get_clean_version()};
  for (const Follower* follower : {&mirror_, &syncing_}) {
    if (follower->state > FollowerState::kDisconnected) {
      follower->link->get_channel()->send(MessageType::kSliceProgress, progress);
    }
  }
}

void SliceHome::handle_acknowledgement(const PeerLink& link, const PeerLink::Waiter& waiter) {
  Follower& follower = mirror_.link == &link ? mirror_ : syncing_;
  follower.acknowledged_version = std::max(follower.acknowledged_version, waiter.version);
  follower.confirmed_ticket = std::max(follower.confirmed_ticket, waiter.ticket);
  if (&follower == &syncing_) finish_copy();
  schedule();
}

uint64_t SliceHome::allocate_ticket() {
  ++last_ticket_;
  for (const Follower* follower : {&mirror_, &syncing_}) {
    if (follower->state == FollowerState::kWitness) {
      follower->link->add_waiter({.home = this, .ticket = last_ticket_});
    }
  }
  if (!has_mirror() || !is_rule_enabled("confirm_reads")) schedule();
  return last_ticket_;
}

uint64_t SliceHome::get_confirmed_ticket() const {
  if (!is_rule_enabled("confirm_reads")) return last_ticket_;
  const uint64_t ticket = has_mirror() ? mirror_.confirmed_ticket : pool_confirmed_ticket_;
  return syncing_.is_required() && is_rule_enabled("syncing_copy_is_witness")
             ? std::min(ticket, syncing_.confirmed_ticket)
             : ticket;
}

void SliceHome::confirm_with_pool() {
  if (is_confirming_ || is_pool_backing_off_ || pool_confirmed_ticket_ == last_ticket_) return;
  const auto handle_reply = [this, ticket = last_ticket_](PoolStatus status, ByteSpan) {
    is_confirming_ = false;
    if (status == PoolStatus::kOk) pool_confirmed_ticket_ = ticket;
  };
  is_confirming_ = context_.pool.send_ping(slice_.first_key, bind_pool_callback(handle_reply));
}

// For a deletion of auxiliary blocks, the answer is exact only once the earlier records have
// committed.
bool SliceHome::needs_pool(const LogRecord& record) const {
  const RecordHeader& header = record.header;
  if ((header.flags & kRecordNeedsPool) != 0) return true;
  if (!has_mirror()) return is_rule_enabled("write_through_without_mirror");
  if (!header.is_deletion() || &record != &cache_.get_log().front()) return false;
  for (uint32_t index = 0; index < header.block_count; ++index) {
    const auto version = cache_.find_version({header.volume_id, header.first_block + index});
    if (!version || *version <= exposed_version_) return true;
  }
  return false;
}

void SliceHome::advance_log() {
  RecordList& log = cache_.get_log();
  if (log.empty()) return;
  WriteVersion witnessed_version = UINT64_MAX;
  if (mirror_.is_required() && is_rule_enabled("commit_after_mirror")) {
    witnessed_version = mirror_.acknowledged_version;
  }
  if (syncing_.is_required() && is_rule_enabled("syncing_copy_is_witness")) {
    witnessed_version = std::min(witnessed_version, syncing_.acknowledged_version);
  }
  while (!log.empty() && log.front().header.version <= witnessed_version) {
    const LogRecord& record = log.front();
    if (!record.is_in_pool && needs_pool(record)) {
      write_through(witnessed_version);
      return;
    }
    if (record.is_in_pool && record.header.is_deletion()) {
      uncollected_version_ = record.header.version;
    }
    const ReplyTarget reply = record.reply;
    cache_.raise_shared_version(record.header.version);
    cache_.commit_front(record.is_in_pool);
    context_.router.send_reply(reply, IoStatus::kOk);
  }
}

void SliceHome::write_through(WriteVersion witnessed_version) {
  if (is_writing_through_ || is_pool_backing_off_ || is_write_through_deferred_) return;
  std::vector<LogRecord*> records;
  size_t size = 0;
  for (LogRecord& record : cache_.get_log()) {
    const size_t record_size = record.header.get_encoded_size();
    if (record.header.version > witnessed_version || size + record_size > kMaxPoolWriteSize) break;
    if (record.is_in_pool || !needs_pool(record)) continue;
    records.push_back(&record);
    size += record_size;
  }
  // The pool may get a trim without the lock that precedes it, so a recovery must keep that lock.
  if (has_mirror() && is_rule_enabled("share_before_write_through")) {
    cache_.raise_shared_version(records.back()->header.version);
  }
  const auto write_records = [&](std::byte* output) {
    for (const LogRecord* record : records) {
      output = encode_record(output, context_.cache.arena, *record);
    }
  };
  // The records stay in the log until this reply, unless the home closes.
  const auto handle_reply = [this, records](PoolStatus status, ByteSpan) {
    is_writing_through_ = false;
    if (status != PoolStatus::kOk) return;
    for (LogRecord* record : records) record->is_in_pool = true;
    context_.metrics.write_through_count += records.size();
    // Commits at once, while the replicas that answered are still the listed ones.
    advance_log();
  };
  record_probe("controller.write_through");
  is_writing_through_ =
      context_.pool.send_write({0, slice_.first_key, get_version_floor(), kPoolWriteIsUrgent}, size,
                               write_records, bind_pool_callback(handle_reply));
  is_write_through_deferred_ = !is_writing_through_;
}

WriteVersion SliceHome::get_version_floor() const {
  if (!is_active_ || context_.get_map().get_base_slice(slice_.first_key).slices.size() > 1)
    return 0;
  if (!is_rule_enabled("floor_below_dirty_blocks")) return cache_.get_commit_version();
  WriteVersion floor = cache_.get_clean_version();
  for (const ControlCell& cell : cache_.list_control_cells())
    floor = std::min(floor, cell.version - 1);
  return floor;
}

}  // namespace symblock
