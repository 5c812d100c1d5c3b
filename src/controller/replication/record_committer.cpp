#include "controller/replication/record_committer.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"

namespace symblock {
namespace {

bool is_self_contained(const LogRecord* record) {
  return record->state.is_self_contained || !is_rule_enabled("order_dependent_records");
}

// A record without blocks answers a duplicate, and so depends on the original's first block.
bool is_dependent(const RecordHeader& header, const RecordHeader& earlier_header) {
  BlockRange range = get_range(header);
  range.block_count = std::max<uint64_t>(range.block_count, 1);
  return !is_auxiliary_block(header.first_block) &&
         range.is_overlapping(get_range(earlier_header)) &&
         is_rule_enabled("order_overlapping_records");
}

}  // namespace

// For a deletion of auxiliary blocks, the answer is exact only once the volume's earlier records
// have committed.
bool RecordCommitter::needs_pool(const RecordHeader& header) const {
  if ((header.flags & (kRecordNeedsPool | kRecordNeedsMark)) != 0) return true;
  if (!home_.has_mirror()) return is_rule_enabled("write_through_without_mirror");
  if (home_.is_caching_stopped() && is_rule_enabled("write_through_with_marker")) return true;
  if ((header.flags & kRecordDeletesUnstored) != 0 &&
      writer_.is_pool_unwritten_since(get_map_version(header.version))) {
    return false;
  }
  for (uint32_t index = 0; header.is_deletion() && index < header.block_count; ++index) {
    if (writer_.is_auxiliary_block_exposed({header.volume_id, header.first_block + index},
                                           header.version)) {
      return true;
    }
  }
  return false;
}

bool RecordCommitter::may_commit_cached(RecordHeader header) const {
  const auto* volume = home_.shard.router.find_volume(header.volume_id);
  if (volume != nullptr && volume->may_cache_writes && is_rule_enabled("commit_once_marked"))
    header.flags &= ~kRecordNeedsMark;
  return !needs_pool(header);
}

void RecordCommitter::commit_records() {
  RecordList& records = home_.cache.get_log();
  if (records.empty()) return;
  const WriteVersion replicated_version = log_.get_replicated_version();
  auto position = is_waiting_for_pool() ? std::next(records.iterator_to(*newest_waiting_record_))
                                        : records.begin();
  while (position != records.end() && position->header.version <= replicated_version) {
    LogRecord& record = *position++;
    const VolumeId volume_id = record.header.volume_id;
    const bool is_behind_volume = is_waiting_for_pool() && queues_.contains(volume_id);
    record.state.is_in_pool = false;
    if (is_behind_volume || needs_pool(record.header)) {
      VolumeQueue& queue = queues_[volume_id];
      if (!is_behind_volume) queue.attempt_id = ++last_attempt_id_;
      if (home_.has_mirror()) record.may_withdraw = false;
      queue.records.push_back(&record);
      newest_waiting_record_ = &record;
    } else if (!is_waiting_for_pool() || is_rule_enabled("commit_per_volume")) {
      commit_record(record);
    } else {
      break;
    }
  }
  if (!is_waiting_for_pool() || home_.is_pool_backing_off()) return;
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    auto& [volume_id, queue] = *entry;
    write_through(volume_id, queue);
    if (queue.in_flight_count == 0) {
      commit_queue(queue);
      commit_independent_records(volume_id, queue);
    }
    entry = queue.records.empty() ? queues_.erase(entry) : std::next(entry);
  }
}

void RecordCommitter::commit_queue(VolumeQueue& queue) {
  for (; !queue.records.empty(); queue.records.pop_front()) {
    LogRecord& record = *queue.records.front();
    if (!record.state.is_in_pool && needs_pool(record.header) &&
        (queue.in_flight_count != 0 || writer_.can_send() || !may_commit_cached(record.header))) {
      return;
    }
    if (queue.sent_count != 0) --queue.sent_count;
    queue.deferred_count = 0;
    commit_record(record);
  }
  SYMBLOCK_CHECK(queue.in_flight_count == 0);
}

// A deletion of auxiliary blocks takes effect in the cache, and stays in the log until the pool has
// it. If the caches are lost first, so is its write, because the volume's dirty mark is set.
void RecordCommitter::commit_independent_records(VolumeId volume_id, VolumeQueue& queue) {
  const auto* volume = home_.shard.router.find_volume(volume_id);
  if (queue.deferred_count == queue.records.size() || !home_.has_mirror() ||
      home_.is_caching_stopped() || volume == nullptr || !volume->may_cache_writes ||
      writer_.can_send() || !is_rule_enabled("commit_independent_records")) {
    return;
  }
  restart_queue(queue);
  while (queue.deferred_count < queue.records.size()) {
    const auto position = queue.records.begin() + static_cast<ptrdiff_t>(queue.deferred_count);
    LogRecord& record = **position;
    const auto is_dependency = [&](const LogRecord* earlier) {
      return is_dependent(record.header, earlier->header);
    };
    if (may_commit_cached(record.header) &&
        std::none_of(queue.records.begin(), position, is_dependency)) {
      record_probe("controller.record_committed_early");
      queue.records.erase(position);
      commit_record(record);
      continue;
    }
    if (is_auxiliary_block(record.header.first_block)) {
      if (!record.header.is_deletion()) return;
      record_probe("controller.deletion_deferred");
      home_.cache.raise_shared_version(record.header.version);
      home_.cache.delete_blocks(record.header);
      record.state.is_applied = true;
      home_.schedule_full_run();
    }
    ++queue.deferred_count;
  }
}

void RecordCommitter::commit_record(LogRecord& record) {
  const RecordHeader header = record.header;
  const RecordState state = record.state;
  if (state.is_in_pool && header.is_deletion()) writer_.add_tombstones(header.version);
  RecordList& records = home_.cache.get_log();
  const bool is_oldest = &record == &records.front();
  if (!is_oldest) {
    WriteVersion& version = early_commits_[header.volume_id];
    version = std::max(version, header.version);
  }
  if (&record == newest_waiting_record_) {
    newest_waiting_record_ = is_oldest ? nullptr : &*std::prev(records.iterator_to(record));
  }
  home_.cache.raise_shared_version(header.version);
  const size_t unstored_count = home_.cache.count_unstored_blocks();
  home_.cache.commit_record(record, state.is_in_pool);
  if (!state.is_in_pool) {
    home_.shard.flusher.record_write(header);
    if ((header.flags & kRecordNeedsMark) != 0) log_.raise_cached_version(header.version);
    // The blocks that it has replaced in the cache had their own space.
    home_.space.add_credit(
        static_cast<int64_t>(unstored_count - home_.cache.count_unstored_blocks()));
  }
  const bool are_blocks_durable = state.is_in_pool && header.block_count != 0;
  const bool is_excluded =
      header.session_id != 0 && state.request_block_count != 0 &&
      home_.shard.sole_writers.is_excluded(header.volume_id, header.session_id) &&
      is_rule_enabled(header.block_count != 0 ? "flush_excluded_write"
                                              : "flush_excluded_duplicate");
  const bool needs_flush =
      (state.needs_flush || is_excluded) && !are_blocks_durable && !state.has_damaged_edge;
  if (needs_flush && header.session_id == 0) [[unlikely]] {
    // The coordinator of a part flushes once it has released its locks.
    if (std::byte* body = home_.shard.router.send_reply(state.reply, IoStatus::kOk, 1)) {
      *body = std::byte{1};
    }
  } else if (needs_flush || state.is_edge_unchecked) [[unlikely]] {
    const FlushRequest request{
        state.reply,
        header.session_id,
        header.volume_id,
        get_map_version(header.version),
        get_map_version(header.version),
        get_map_version(header.version),
        BlockRange{header.volume_id, header.first_block, state.request_block_count},
        /*is_excluded_write=*/!state.needs_flush,
        state.is_edge_unchecked};
    FlushCoordinator& coordinator = home_.shard.flush_coordinator;
    needs_flush ? coordinator.start_flush(request) : coordinator.verify_blocks(request);
  } else {
    home_.shard.router.send_reply(state.reply,
                                  state.has_damaged_edge ? IoStatus::kDataLost : IoStatus::kOk);
  }
}

void RecordCommitter::announce_early_commits() {
  for (const auto& [volume_id, version] : std::exchange(early_commits_, {})) {
    if (version > home_.cache.get_commit_version()) log_.send_volume_progress(volume_id, version);
  }
}

// An interrupted write-through leaves any subset of the writes in flight in the pool. That is
// harmless for self-contained records. Any other may depend on an earlier one, as data does on its
// lock, so it shares a write with that one or waits for it.
std::vector<LogRecord*> RecordCommitter::select_records(const VolumeQueue& queue, size_t& end) {
  std::vector<LogRecord*> records;
  for (size_t size = 0; end < queue.records.size(); ++end) {
    LogRecord* record = queue.records[end];
    if (!needs_pool(record->header)) {
      if (record->header.is_deletion()) break;
      continue;
    }
    size += record->header.get_encoded_size();
    const bool may_overtake = queue.is_pipelining && is_self_contained(record);
    if (size > kMaxPoolWriteSize || (queue.in_flight_count != 0 && !may_overtake) ||
        !repairer_.verify_record(*record)) {
      break;
    }
    records.push_back(record);
  }
  return records;
}

void RecordCommitter::write_through(VolumeId volume_id, VolumeQueue& queue) {
  while (queue.sent_count < queue.records.size() && writer_.can_write_through()) {
    // The next reply for this home, or the next tick, continues.
    if (home_.shard.pool.is_output_full(home_.get_first_key())) return;
    if (!home_.shard.write_through_pacer.try_send(home_.get_home())) return;
    const std::vector<LogRecord*> records = select_records(queue, queue.sent_count);
    if (records.empty()) return;
    // The pool may get a trim without the lock that precedes it, so a recovery must keep that lock.
    if (home_.has_mirror() && is_rule_enabled("share_before_write_through")) {
      home_.cache.raise_shared_version(records.back()->header.version);
    }
    size_t size = 0;
    for (LogRecord* record : records) {
      record->may_withdraw = false;
      const RecordHeader& header = record->header;
      size += header.get_encoded_size();
      if (header.is_deletion()) continue;
      writer_.expose_block({header.volume_id, header.first_block}, header.version);
    }
    const auto write_records = [&](std::byte* output) {
      for (const LogRecord* record : records) {
        output = encode_record(output, home_.shard.cache.arena, *record);
      }
    };
    const auto handle_reply = [=, this, attempt_id = queue.attempt_id](PoolStatus status,
                                                                       ByteSpan) {
      finish_write(volume_id, attempt_id, records, status);
    };
    record_probe(queue.in_flight_count == 0 ? "controller.write_through"
                                            : "controller.write_through_pipelined");
    home_.shard.flusher.record_write_through();
    writer_.send_records(true, size, write_records, home_.bind_pool_callback(handle_reply));
    ++queue.in_flight_count;
    queue.is_pipelining = std::ranges::all_of(records, is_self_contained);
  }
}

void RecordCommitter::restart_queue(VolumeQueue& queue) {
  // Also those that the pool has, since other replicas may be listed by now.
  for (LogRecord* record : queue.records) record->state.is_in_pool = false;
  queue.sent_count = queue.in_flight_count = 0;
  queue.attempt_id = ++last_attempt_id_;
}

void RecordCommitter::restart_pool_writes() {
  for (auto& [volume_id, queue] : queues_) restart_queue(queue);
}

// Such a record is only in the cache, or in an overdue write, which no further record follows.
void RecordCommitter::release_blocked_writes() {
  if (queues_.empty() || writer_.can_write_through()) return;
  for (const auto& [volume_id, queue] : queues_) {
    for (LogRecord* record : queue.records) {
      home_.shard.admission.set_memory_class(record->state.reply, MemoryClass::kNone);
    }
  }
}

// The records of the current attempt stay in the log until this reply, unless the home closes.
void RecordCommitter::finish_write(VolumeId volume_id, uint64_t attempt_id,
                                   const std::vector<LogRecord*>& records, PoolStatus status) {
  const auto entry = queues_.find(volume_id);
  if (entry == queues_.end() || entry->second.attempt_id != attempt_id) return;
  VolumeQueue& queue = entry->second;
  if (status != PoolStatus::kOk) return restart_queue(queue);
  --queue.in_flight_count;
  for (LogRecord* record : records) record->state.is_in_pool = true;
  home_.shard.metrics.write_through_count += records.size();
  commit_queue(queue);
  if (queue.records.empty()) queues_.erase(entry);
}

}  // namespace symblock
