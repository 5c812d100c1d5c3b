// Predicts which write is a volume's last before its next flush, so that its destage can overlap
// with the host's round trip (journal/commit-path.md).
#pragma once

#include <tsl/robin_map.h>

#include <chrono>
#include <utility>

#include "base/hash.hpp"
#include "base/types.hpp"

namespace symblock {

// It predicts at most one write per flush, and only after two flushes that followed equally many
// writes in this shard. A destage that starts too early would delay the flush by a second sync.
class FlushPredictor {
 public:
  // Returns whether a flush is expected to follow.
  bool record_write(VolumeId volume_id) {
    const auto entry = volumes_.find(volume_id);
    return entry != volumes_.end() && ++entry.value().write_count == entry->second.expected_count;
  }

  void record_flush(VolumeId volume_id, Timestamp time) {
    FlushPattern& pattern = volumes_[volume_id];
    pattern.flush_time = time;
    if (pattern.write_count == 0) return;
    record_commit(time);
    pattern.expected_count = pattern.write_count == pattern.last_count ? pattern.write_count : 0;
    pattern.last_count = std::exchange(pattern.write_count, 0);
  }

  // A commit is a write-through, or a flush that closely follows another one and a write.
  void record_commit(Timestamp time) { last_commit_time_ = time; }
  [[nodiscard]] bool has_recent_commit(Timestamp time) const {
    return last_commit_time_ >= time - kMaxFlushInterval;
  }

  void erase_idle_volumes(Timestamp time) {
    for (auto entry = volumes_.begin(); entry != volumes_.end();) {
      entry = time - entry->second.flush_time > kMaxFlushInterval ? volumes_.erase(entry)
                                                                  : std::next(entry);
    }
  }

 private:
  static constexpr Duration kMaxFlushInterval = std::chrono::milliseconds(50);

  struct FlushPattern {
    Timestamp flush_time{};
    uint32_t write_count = 0;     // Since the last flush.
    uint32_t last_count = 0;      // Before that flush.
    uint32_t expected_count = 0;  // Before the next flush, or 0.
  };

  tsl::robin_map<VolumeId, FlushPattern, IntegerHash> volumes_;
  Timestamp last_commit_time_ = Timestamp::min();
};

}  // namespace symblock
