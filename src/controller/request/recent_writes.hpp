// Which process has recently written which blocks in a shard. A write that another process may have
// overtaken needs evidence that its sender was still running afterward.
#pragma once

#include <array>
#include <deque>
#include <vector>

#include "cache/block_range.hpp"
#include "io/reactor.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

// A volume's part of RecentWrites. It is all that a volume with a single writer needs.
struct VolumeWriters {
  WriterId last_writer_id = 0;
  ShardTime last_time = 0;
  ShardTime other_writer_time = 0;  // Of the last write that was not by last_writer_id.
  ShardTime unlisted_time = 0;      // Of the last write that has no entries.
  MapVersion opening_version = 0;   // Of the newest session that has written.
  ShardTime new_session_time = 0;   // Of the last session change before its first write.
  bool is_shared = false;           // Whether a second process has tried to write.
};

class RecentWrites {
 public:
  // `seed` is unique to the shard and its process, so that another's times are not valid here.
  RecentWrites(const Reactor& reactor, uint64_t seed) : reactor_(reactor), origin_(seed / 2 + 1) {}

  // Returns a time that is below those of exactly the writes that are recorded later.
  ShardTime read_clock() {
    return time_ = std::max(time_, origin_ + reactor_.get_time() / std::chrono::nanoseconds(1));
  }
  void record_write(VolumeWriters& writers, const BlockRange& range, const IoRequest& header);
  // As record_write, for a range of any length.
  void record_long_trim(VolumeWriters& writers, const BlockRange& range, const IoRequest& header);
  // Requires is_write_covered.
  void record_covered_write(VolumeWriters& writers, const IoRequest& header);
  void record_session_change() { session_change_time_ = time_ = read_clock() + 1; }
  // Whether the process of the write in `header` was running after `min_time`, and after other
  // processes submitted the writes that its blocks have had.
  [[nodiscard]] bool is_sender_confirmed(VolumeWriters& writers, const IoRequest& header,
                                         ShardTime min_time);
  // Whether the write in `header` has a conflict, and can be ordered just before the newest write
  // of its blocks. That one has replaced them all after `min_time`, and its process was running
  // after the refusal_time.
  [[nodiscard]] bool is_write_covered(const VolumeWriters& writers, const IoRequest& header,
                                      ShardTime min_time) const;

 private:
  // Seconds of a saturated shard's writes. It refuses all writes that are queued for longer.
  static constexpr uint64_t kMaxEntryCount = 131072;
  static constexpr size_t kBucketCount = 16384;
  static constexpr size_t kMaxLongTrimCount = 4096;

  // The part of a write within one chunk of 32 blocks.
  struct Entry {
    VolumeId volume_id = 0;
    uint64_t chunk_index = 0;
    uint32_t block_mask = 0;
    WriterId writer_id = 0;
    ShardTime time = 0;
    // This write and all earlier ones of its blocks were submitted before this time.
    ShardTime submission_time = 0;
    // The shard_time of the write whose data fills the blocks, or 0 if none does.
    ShardTime sender_time = 0;
    uint64_t previous_number = 0;  // Of the bucket's next older entry, or 0.
  };

  struct LongTrim {
    BlockRange range;
    WriterId writer_id = 0;
    ShardTime time = 0;
  };

  static size_t get_bucket_index(VolumeId volume_id, uint64_t chunk_index);
  void record_writer(VolumeWriters& writers, const IoRequest& header);
  void add_entries(const BlockRange& range, const IoRequest& header, ShardTime sender_time);
  // Calls `visit` with the entries after `min_time` that overlap `block_mask`, newest first. It
  // returns the blocks for which no older entry is needed.
  void visit_entries(VolumeId volume_id, uint64_t chunk_index, uint32_t block_mask,
                     ShardTime min_time, const auto& visit) const;
  // Returns the newest entry of the write's blocks, if it is after `min_time` and has them all.
  [[nodiscard]] const Entry* find_covering_entry(const IoRequest& header, ShardTime min_time) const;
  [[nodiscard]] bool may_precede_new_session(const VolumeWriters& writers, const IoRequest& header,
                                             ShardTime min_time) const;
  [[nodiscard]] bool may_have_conflict(const VolumeWriters& writers, const IoRequest& header) const;
  [[nodiscard]] bool may_precede_long_trim(const BlockRange& range, const IoRequest& header) const;

  const Reactor& reactor_;
  const ShardTime origin_;
  ShardTime time_ = 0;
  ShardTime dropped_time_ = 0;  // Of the newest entry that was overwritten.
  ShardTime session_change_time_ = 0;
  uint64_t last_number_ = 0;
  std::vector<Entry> entries_;  // A ring buffer, indexed by an entry's number minus 1.
  std::array<uint64_t, kBucketCount> newest_numbers_{};
  std::deque<LongTrim> long_trims_;  // Newest first.
};

}  // namespace symblock
