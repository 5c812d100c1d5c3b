#include "controller/replication/mirror_server.hpp"

#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxWindowBlockCount = 8192;

void commit_mirrored_record(CachedSlice& cache, LogRecord& record, WriteVersion cached_version) {
  const bool is_above_cached_version =
      record.header.version > cached_version || !is_rule_enabled("mirror_keeps_cached_fua");
  const uint32_t pool_flags = kRecordNeedsPool | (is_above_cached_version ? kRecordNeedsMark : 0);
  cache.commit_record(record, (record.header.flags & pool_flags) != 0);
}

}  // namespace

bool MirrorServer::handle_message(Channel& channel, const Message& message) {
  switch (message.type) {
    case MessageType::kMirrorRecord:
      return handle_record(channel, message);
    case MessageType::kSliceProgress:
      return handle_progress(channel, message);
    case MessageType::kVolumeProgress:
      return handle_volume_progress(channel, message);
    case MessageType::kBlockFetch:
      return handle_block_fetch(channel, message.body);
    case MessageType::kMirrorBarrier:
      return handle_barrier(channel, message.body);
    case MessageType::kActivate:
      commit_records();
      return handle_activation(channel, message);
    default:
      commit_records();
      return context_.copy_receiver.handle_message(channel, message);
  }
}

LocalCopy* MirrorServer::find_current_copy(const Channel& channel, const Message& message,
                                           RoutingKey key) {
  LocalCopy* copy = context_.slices.find_copy(key);
  if (copy == nullptr || copy->epoch > message.map_version ||
      (copy->role != CopyRole::kMirror && copy->role != CopyRole::kSyncing) ||
      copy->home_shard != channel.get_peer().shard) {
    record_probe("mirror.stale_message");
    return nullptr;
  }
  return copy;
}

MirrorAck MirrorServer::make_ack(uint64_t barrier_number) const {
  const size_t free_count = context_.count_free_mirror_slots();
  const auto stream_count = static_cast<uint32_t>(std::max<size_t>(streams_.size(), 1));
  const size_t window = free_count == 0 ? 0 : free_count / stream_count + 1;
  return {barrier_number, static_cast<uint32_t>(std::min(window, kMaxWindowBlockCount)),
          (context_.destage_scheduler.is_cache_under_pressure() ? kMirrorNeedsDestage : 0) |
              (context_.is_space_low() ? kMirrorSpaceLow : 0),
          context_.scheduler.get_copy_receive_limit() / stream_count,
          static_cast<uint32_t>(
              std::min<uint64_t>(context_.cache.get_max_request_distance(), UINT32_MAX))};
}

bool MirrorServer::handle_barrier(Channel& channel, ByteSpan body) {
  const auto barrier = consume_value<MirrorBarrier>(body);
  if (!barrier) return false;
  streams_[channel.get_id()] = {&channel, barrier->number, /*needs_ack=*/true};
  has_unanswered_barrier_ = true;
  barrier_times_[channel.get_peer().shard] = context_.router.get_recent_writes().advance_clock();
  return true;
}

ShardTime MirrorServer::get_barrier_time(ShardId home_shard) const {
  const auto entry = barrier_times_.find(home_shard);
  return entry == barrier_times_.end() ? 0 : entry->second;
}

void MirrorServer::announce_space() {
  MirrorAck ack = make_ack(0);
  const bool is_window_closed = ack.window_block_count == 0;
  const bool has_space_changed =
      is_window_closed != was_window_closed_ || ack.flags != announced_flags_;
  if (!std::exchange(has_unanswered_barrier_, false) && !has_space_changed) return;
  was_window_closed_ = is_window_closed;
  announced_flags_ = ack.flags;
  ShardTimes& times = context_.router.get_shard_times();
  times.set_time(context_.get_shard_id(), context_.router.get_recent_writes().read_clock());
  for (auto& [id, stream] : streams_) {
    if (!std::exchange(stream.needs_ack, false) && !has_space_changed) continue;
    ack.barrier_number = stream.barrier_number;
    std::byte* body = stream.channel->append_frame(MessageType::kMirrorAck,
                                                   sizeof ack + times.get_encoded_size());
    times.encode_times(store_value(body, ack));
  }
}

bool MirrorServer::handle_activation(Channel& channel, const Message& message) {
  ByteSpan body = message.body;
  auto activation = consume_value<Activation>(body);
  if (!activation) return false;
  const LocalCopy* copy = find_current_copy(channel, message, activation->slice_key);
  if (copy == nullptr) return true;
  CachedSlice& cache = *copy->cache;
  if (cache.get_last_version() > activation->last_version &&
      is_rule_enabled("truncate_at_activation")) {
    record_probe("mirror.log_truncated");
    cache.truncate_log(activation->last_version);
  }
  cache.raise_shared_version(cache.get_last_version());
  for (LogRecord& record : cache.get_log()) record.may_withdraw = false;
  activation->last_version = cache.get_last_version();
  activation->started_marker_version = cache.get_markers().started_version;
  activation->stored_marker_version = cache.get_markers().stored_version;
  channel.send(MessageType::kActivateReply, *activation);
  return true;
}

void MirrorServer::commit_records() {
  CachedSlice::prefetch_commits(pending_commits_, &PendingCommit::cache);
  for (const auto& [cache, version, cached_version] : pending_commits_) {
    for (RecordList& log = cache->get_log();
         !log.empty() && log.front().header.version <= version;) {
      commit_mirrored_record(*cache, log.front(), cached_version);
    }
  }
  pending_commits_.clear();
}

bool MirrorServer::handle_progress(Channel& channel, const Message& message) {
  ByteSpan body = message.body;
  const auto progress = consume_value<SliceProgress>(body);
  if (!progress) return false;
  LocalCopy* copy = find_current_copy(channel, message, progress->slice_key);
  if (copy == nullptr) return true;
  CachedSlice& cache = *copy->cache;
  pending_commits_.push_back({&cache, progress->commit_version, progress->cached_version});
  commit_records();
  mark_clean_through(*copy, progress->clean_version);
  cache.set_destage_deadline(
      context_.reactor.get_time() +
      std::clamp(progress->destage_delay, {}, context_.options.max_dirty_age));
  context_.has_new_space = true;
  return true;
}

void MirrorServer::mark_clean_through(const LocalCopy& copy, WriteVersion version) {
  if (copy.cache->mark_clean_through(version, context_.options.step_block_count)) return;
  context_.run_in_steps([this, key = copy.first_key, epoch = copy.epoch, version] {
    const LocalCopy* current = context_.slices.find_copy(key);
    context_.has_new_space = true;
    return current == nullptr || current->epoch != epoch ||
           current->cache->mark_clean_through(version, context_.options.step_block_count);
  });
}

bool MirrorServer::handle_volume_progress(Channel& channel, const Message& message) {
  ByteSpan body = message.body;
  const auto progress = consume_value<VolumeProgress>(body);
  if (!progress) return false;
  const LocalCopy* copy = find_current_copy(channel, message, progress->slice_key);
  if (copy == nullptr || !is_rule_enabled("mirror_commits_per_volume")) return true;
  RecordList& log = copy->cache->get_log();
  auto waiting_version = consume_value<WriteVersion>(body);
  for (auto position = log.begin();
       position != log.end() && position->header.version <= progress->commit_version;) {
    LogRecord& record = *position++;
    while (waiting_version && *waiting_version < record.header.version) {
      waiting_version = consume_value<WriteVersion>(body);
    }
    if (record.header.volume_id == progress->volume_id &&
        (waiting_version != record.header.version ||
         !is_rule_enabled("mirror_keeps_waiting_records"))) {
      commit_mirrored_record(*copy->cache, record, progress->cached_version);
    }
  }
  context_.has_new_space = true;
  return true;
}

bool MirrorServer::handle_block_fetch(Channel& channel, ByteSpan body) {
  const auto request = consume_value<IoRequest>(body);
  const auto fetch = consume_value<BlockFetch>(body);
  if (!request || !fetch) return false;
  const LocalCopy* copy = context_.slices.find_copy(
      get_routing_key(fetch->address.volume_id, fetch->address.block_index));
  const Slot* slot =
      copy != nullptr ? copy->cache->find_slot(fetch->address, fetch->version) : nullptr;
  const size_t block_size = slot == nullptr ? 0 : sizeof slot->checksum + kBlockSize;
  std::byte* output = channel.append_frame(MessageType::kIoReply,
                                           sizeof(IoReply) + block_size + sizeof(WriteVersion));
  output = store_value(output, IoReply{request->tag});
  WriteVersion version = copy == nullptr ? 0 : copy->cache->get_last_version();
  if (slot != nullptr) {
    output = store_bytes(store_value(output, slot->checksum), context_.cache.arena.get_data(*slot));
    version = slot->version;
  }
  store_value(output, version);
  return true;
}

bool MirrorServer::handle_record(Channel& channel, const Message& message) {
  ByteSpan body = message.body;
  const auto header = consume_value<MirrorRecordHeader>(body);
  if (!header) return false;
  LocalCopy* copy = find_current_copy(channel, message, header->slice_key);
  if (copy == nullptr) return true;
  CachedSlice& cache = *copy->cache;
  pending_commits_.push_back({&cache, header->commit_version, header->cached_version});
  const auto record = consume_record(body);
  if (!record) return false;
  // These cache misses overlap with each other and with the checksum.
  prefetch_object(&cache);
  context_.cache.prefetch_request(record->header.session_id, record->header.request_id);
  context_.cache.arena.prefetch_free_slot();
  if (!accept_record(channel, *record)) return true;
  if (record->header.version <= cache.get_last_version()) return false;
  if (copy->role == CopyRole::kSyncing) [[unlikely]] {
    context_.copy_receiver.handle_record(copy->first_key, record->header);
  }
  cache.append(*record);
  if (is_rule_enabled("mirrored_record_is_conflict")) {
    copy->other_home_time = context_.router.get_recent_writes().advance_clock();
  }
  if (cache.get_shared_version() != 0) cache.raise_shared_version(record->header.version);
  ++context_.metrics.mirrored_record_count;
  if ((record->header.flags & (kRecordNeedsPool | kRecordNeedsMark)) != 0)
    context_.reactor.expect_input();
  context_.scheduler.record_work(record->header.block_count);
  return true;
}

// A home of 0.4.0 leaves most block checksums out of the frame's, and an inverted one looks like
// the mark of a damaged block. Returns whether `record` has a mark that was not received before.
bool MirrorServer::record_unconfirmed_marks(const RecordView& record) {
  constexpr uint32_t kCoveredCount =
      (kBodyHeadSize - sizeof(MirrorRecordHeader) - sizeof(RecordHeader)) / sizeof(uint32_t);
  const RecordHeader& header = record.header;
  bool has_new_mark = false;
  for (uint32_t index = kCoveredCount; index < header.get_data_block_count(); ++index) {
    if (verify_block(record.get_block(index), record.get_checksum(index)) ==
        BlockIntegrity::kMarkedDamaged) {
      const BlockAddress address{header.volume_id, header.first_block + index};
      has_new_mark |= received_marks_.emplace(address, header.version).second;
    }
  }
  return has_new_mark;
}

bool MirrorServer::accept_record(Channel& channel, const RecordView& record) {
  const RecordHeader& header = record.header;
  if (const auto index = record.find_checksum_mismatch();
      index && is_rule_enabled("mirror_verifies_blocks")) [[unlikely]] {
    record_probe("mirror.damaged_record");
    ++context_.metrics.damaged_message_count;
    context_.log_damaged_block({header.volume_id, header.first_block + *index},
                               fmt::format("in a message from node {}, which sends it again",
                                           channel.get_peer().shard.node));
  } else if (channel.get_protocol_version() < kFirstHashedProtocolVersion &&
             is_rule_enabled("mirror_confirms_marks") && record_unconfirmed_marks(record))
      [[unlikely]] {
    record_probe("mirror.unconfirmed_mark");
  } else if (context_.cache.can_allocate(header.get_data_block_count())) {
    return true;
  } else {
    record_probe("mirror.cache_overflow");
  }
  context_.messenger.close(channel);
  return false;
}

}  // namespace symblock
