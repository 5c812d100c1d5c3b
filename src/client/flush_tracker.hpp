// Lists the extents that a session has written since its last flush, for the volumes that it
// flushes.
#pragma once

#include <tsl/robin_map.h>

#include <optional>
#include <utility>
#include <vector>

#include "base/bytes.hpp"
#include "base/hash.hpp"
#include "base/types.hpp"
#include "wire/flush_listing.hpp"

namespace symblock {

// What one flush covers.
struct FlushScope {
  VolumeId volume_id = 0;
  uint64_t write_number = 0;  // Of the last write that had completed at its submission.
  ByteVector payload;         // See wire/flush_listing.hpp. It is empty in a full flush.
  uint64_t last_block = 0;    // Of the last range in `payload`, or 0.
};

class FlushTracker {
 public:
  // The first `full_flush_count` flushes of each volume list no extents. After those, one in each
  // `candidate_interval` with frequent flushes asks to become the sole writer.
  FlushTracker(uint32_t full_flush_count, Duration candidate_interval)
      : full_flush_count_(full_flush_count), candidate_interval_(candidate_interval) {}

  // A full flush asks every controller, so in a large cluster it counts as several.
  void set_controller_count(size_t controller_count);
  // Call it when a write or a trim ends, with any result.
  void record_write(VolumeId volume_id, uint64_t offset, uint32_t length) {
    if (const auto entry = volumes_.find(volume_id); entry != volumes_.end()) {
      add_extents(entry.value(), offset, length);
    }
  }
  FlushScope start_flush(VolumeId volume_id, Timestamp time, bool is_full);
  // Call it for a flush that has succeeded, and whose last attempt had `map_version`.
  void finish_flush(const FlushScope& scope, MapVersion map_version);

 private:
  struct WrittenExtent {
    FlushedRange range;
    uint64_t write_number = 0;  // Of its last write.
  };
  struct VolumeState {
    std::vector<WrittenExtent> extents;
    // If set, `extents` may lack the writes up to this number, so flushes are full.
    std::optional<uint64_t> unlisted_write_number;
    // The highest write_number of the flushes that have succeeded, and that flush's map version.
    std::pair<uint64_t, MapVersion> last_flush;
    uint64_t flush_count = 0;
    Timestamp interval_end_time{};
    int64_t interval_flush_count = 0;
    bool has_interval_candidate = false;
  };

  void add_extents(VolumeState& volume, uint64_t offset, uint32_t length);

  const uint32_t full_flush_count_;
  const Duration candidate_interval_;
  uint32_t flush_weight_ = 1;
  uint64_t write_number_ = 0;
  tsl::robin_map<VolumeId, VolumeState, IntegerHash> volumes_;  // Those that have had a flush.
};

}  // namespace symblock
