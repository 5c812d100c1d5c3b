// Which writer has last written which blocks in a shard. It may report a conflict that does not
// exist, which costs a challenge, but misses none (docs/protocol.md, "Hold and confirm").
#pragma once

#include <vector>

#include "cache/block_range.hpp"
#include "io/reactor.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

// The newest writes to a set of blocks.
struct LastWrites {
  WriterId writer_id = 0;
  ShardTime time = 0;
  ShardTime other_writer_time = 0;  // Of the newest write that was not by writer_id.

  void record_write(WriterId id, ShardTime now) {
    if (id != writer_id) other_writer_time = time;
    writer_id = id;
    time = now;
  }
  [[nodiscard]] bool has_other_writer_after(WriterId id, ShardTime evidence) const {
    return evidence < (id == writer_id ? other_writer_time : time);
  }
};

// A volume's part of RecentWrites. It is all that a volume with a single writer needs.
struct VolumeWriters {
  LastWrites last_writes;
  ShardTime unlisted_time = 0;  // Of the newest write that is in no bucket.
};

class RecentWrites {
 public:
  // `seed` is unique to the shard and its process, so that another's times are not valid here.
  RecentWrites(const Reactor& reactor, uint64_t seed) : reactor_(reactor), origin_(seed / 2 + 1) {}

  // Returns a time that is below those of exactly the writes that are recorded later.
  ShardTime read_clock() {
    return time_ = std::max(time_, origin_ + reactor_.get_time() / std::chrono::nanoseconds(1));
  }
  // Returns a time that is above all earlier ones.
  ShardTime advance_clock() { return time_ = read_clock() + 1; }

  // Starts loading what has_conflict and record_write read into the CPU's cache.
  void prefetch_bucket(const BlockAddress& address) const;
  void record_write(VolumeWriters& writers, const BlockRange& range, WriterId writer_id);
  // Counts as a write of every block.
  void record_volume_write(VolumeWriters& writers, WriterId writer_id);
  // Whether another writer may have written `range` after `evidence`.
  [[nodiscard]] bool has_conflict(const VolumeWriters& writers, const BlockRange& range,
                                  WriterId writer_id, ShardTime evidence) const;

 private:
  static constexpr size_t kBucketCount = 65536;

  const Reactor& reactor_;
  const ShardTime origin_;
  ShardTime time_ = 0;
  std::vector<LastWrites> buckets_;  // By block. Empty until a volume has had two writers.
};

}  // namespace symblock
