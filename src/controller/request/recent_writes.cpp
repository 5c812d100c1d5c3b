#include "controller/request/recent_writes.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "base/test_hooks.hpp"

namespace symblock {
namespace {

constexpr uint64_t kChunkBlockCount = 32;

// Calls `visit` with the index and the block mask of each chunk that `range` touches.
void for_each_chunk(const BlockRange& range, const auto& visit) {
  for (uint64_t block = range.first_block; block < range.get_end_block();) {
    const uint64_t first_bit = block % kChunkBlockCount;
    const uint64_t count = std::min(kChunkBlockCount - first_bit, range.get_end_block() - block);
    visit(block / kChunkBlockCount,
          static_cast<uint32_t>(((uint64_t{1} << count) - 1) << first_bit));
    block += count;
  }
}

BlockRange get_block_range(const IoRequest& header) {
  return {header.volume_id, header.offset / kBlockSize,
          count_touched_blocks(header.offset, header.length)};
}

// Starts the entries at a second process's first attempt, so that its next one is judged exactly.
void detect_second_writer(VolumeWriters& writers, const IoRequest& header) {
  if (writers.is_shared || writers.last_time == 0 || writers.last_writer_id == header.writer_id)
    return;
  writers.is_shared = true;
  writers.unlisted_time = writers.last_time;
}

}  // namespace

size_t RecentWrites::get_bucket_index(VolumeId volume_id, uint64_t chunk_index) {
  return IntegerHash()(IntegerHash()(volume_id) + chunk_index) % kBucketCount;
}

void RecentWrites::record_writer(VolumeWriters& writers, const IoRequest& header) {
  time_ = read_clock() + 1;
  detect_second_writer(writers, header);
  if (writers.last_writer_id != header.writer_id) {
    writers.other_writer_time = writers.last_time;
    writers.last_writer_id = header.writer_id;
  }
  writers.last_time = time_;
  if (const MapVersion version = get_opening_version(header.session_id);
      version > writers.opening_version) {
    writers.opening_version = version;
    writers.new_session_time = session_change_time_;
  }
}

void RecentWrites::record_long_trim(VolumeWriters& writers, const BlockRange& range,
                                    const IoRequest& header) {
  record_writer(writers, header);
  if (long_trims_.size() == kMaxLongTrimCount) long_trims_.pop_back();
  long_trims_.push_front({range, header.writer_id, time_});
}

bool RecentWrites::may_precede_long_trim(const BlockRange& range, const IoRequest& header) const {
  for (const LongTrim& trim : long_trims_) {
    if (trim.time <= header.shard_time) return false;
    if (trim.writer_id != header.writer_id && trim.range.is_overlapping(range)) return true;
  }
  return long_trims_.size() == kMaxLongTrimCount;  // Older ones may have been dropped.
}

void RecentWrites::visit_entries(VolumeId volume_id, uint64_t chunk_index, uint32_t block_mask,
                                 ShardTime min_time, const auto& visit) const {
  uint64_t number = newest_numbers_[get_bucket_index(volume_id, chunk_index)];
  while (block_mask != 0 && number > last_number_ - entries_.size()) {
    const Entry& entry = entries_[(number - 1) % kMaxEntryCount];
    if (entry.time <= min_time) return;
    if (entry.volume_id == volume_id && entry.chunk_index == chunk_index &&
        (entry.block_mask & block_mask) != 0) {
      block_mask &= ~visit(entry);
    }
    number = entry.previous_number;
  }
}

void RecentWrites::add_entries(const BlockRange& range, const IoRequest& header,
                               ShardTime sender_time) {
  for_each_chunk(range, [&](uint64_t chunk_index, uint32_t block_mask) {
    ShardTime submission_time = time_;
    if (header.refusal_time != 0 && header.refusal_time < time_) {
      submission_time = header.refusal_time + 1;
      visit_entries(range.volume_id, chunk_index, block_mask, submission_time,
                    [&](const Entry& entry) {
                      submission_time = std::max(submission_time, entry.submission_time);
                      return entry.block_mask;
                    });
    }
    if (entries_.size() < kMaxEntryCount) entries_.emplace_back();
    Entry& entry = entries_[last_number_ % kMaxEntryCount];
    uint64_t& newest_number = newest_numbers_[get_bucket_index(range.volume_id, chunk_index)];
    dropped_time_ = entry.time;
    entry = {range.volume_id, chunk_index,     block_mask,  header.writer_id,
             time_,           submission_time, sender_time, newest_number};
    newest_number = ++last_number_;
  });
}

void RecentWrites::record_write(VolumeWriters& writers, const BlockRange& range,
                                const IoRequest& header) {
  record_writer(writers, header);
  if (!writers.is_shared) return;
  // A part may be applied again after its write was answered. It has no shard_time, so covers none.
  const bool can_cover = header.operation == IoOperation::kWrite &&
                         (header.offset | header.length) % kBlockSize == 0 &&
                         header.shard_time < time_;
  add_entries(range, header, can_cover ? header.shard_time : 0);
}

// An ended process's write must not follow this one either.
void RecentWrites::record_covered_write(VolumeWriters& writers, const IoRequest& header) {
  record_writer(writers, header);
  add_entries(get_block_range(header), header, find_covering_entry(header, 0)->sender_time);
}

const RecentWrites::Entry* RecentWrites::find_covering_entry(const IoRequest& header,
                                                             ShardTime min_time) const {
  const BlockRange range = get_block_range(header);
  if (range.first_block % kChunkBlockCount + range.block_count > kChunkBlockCount) return nullptr;
  const Entry* covering_entry = nullptr;
  for_each_chunk(range, [&](uint64_t chunk_index, uint32_t block_mask) {
    visit_entries(range.volume_id, chunk_index, block_mask, min_time, [&](const Entry& entry) {
      if ((block_mask & ~entry.block_mask) == 0) covering_entry = &entry;
      return block_mask;
    });
  });
  return covering_entry;
}

bool RecentWrites::is_write_covered(const VolumeWriters& writers, const IoRequest& header,
                                    ShardTime min_time) const {
  if (header.refusal_time == 0 || !is_rule_enabled("order_refused_writes")) return false;
  const Entry* entry = find_covering_entry(header, min_time);
  return entry != nullptr &&
         (entry->sender_time > header.refusal_time ||
          !is_rule_enabled("confirm_covering_sender")) &&
         may_have_conflict(writers, header);
}

bool RecentWrites::may_have_conflict(const VolumeWriters& writers, const IoRequest& header) const {
  if ((header.flags & kIoHasOtherWriters) != 0) return true;
  const bool is_last_writer = writers.last_writer_id == header.writer_id;
  if (header.shard_time >= (is_last_writer ? writers.other_writer_time : writers.last_time))
    return false;
  const BlockRange range = get_block_range(header);
  bool has_conflict = header.shard_time < std::max(writers.unlisted_time, dropped_time_) ||
                      may_precede_long_trim(range, header);
  // A first attempt that passed refused writes would cause another refusal of those that follow it.
  const bool is_repeated = header.refusal_time != 0 && is_rule_enabled("order_refused_writes");
  for_each_chunk(range, [&](uint64_t chunk_index, uint32_t block_mask) {
    if (has_conflict) return;
    visit_entries(range.volume_id, chunk_index, block_mask, header.shard_time,
                  [&](const Entry& entry) {
                    if (entry.writer_id == header.writer_id) return uint32_t{0};
                    has_conflict = !is_repeated || entry.submission_time > header.shard_time;
                    return has_conflict ? block_mask : entry.block_mask;
                  });
  });
  return has_conflict;
}

// Whether the sender may have ended before a session opened that has written the volume.
bool RecentWrites::may_precede_new_session(const VolumeWriters& writers, const IoRequest& header,
                                           ShardTime min_time) const {
  // This shard has recorded neither another home's writes nor a leader's followers.
  const bool has_unknown_writers =
      header.shard_time < min_time || (header.flags & kIoHasOtherWriters) != 0;
  return is_rule_enabled("protect_new_sessions") &&
         header.shard_time <
             std::max(writers.new_session_time, has_unknown_writers ? session_change_time_ : 0);
}

bool RecentWrites::is_sender_confirmed(VolumeWriters& writers, const IoRequest& header,
                                       ShardTime min_time) {
  if (header.refusal_count >= kMaxRefusalCount || !is_rule_enabled("confirm_senders")) return true;
  detect_second_writer(writers, header);
  const ShardTime now = read_clock();
  if (header.shard_time > now) return false;
  if (header.shard_time >= min_time && !may_have_conflict(writers, header)) return true;
  ++time_;  // No two writes get the same refusal_time, which would leave their order open.
  if (header.refusal_count < kRacingRefusalCount ||
      may_precede_new_session(writers, header, min_time)) {
    return false;
  }
  // Such a write competes with processes that do not wait for its sender's end, and would starve.
  return header.refusal_count == kMaxRefusalCount - 1 ||
         now - header.shard_time <
             static_cast<ShardTime>(get_tolerated_age(header.refusal_count).count());
}

}  // namespace symblock
