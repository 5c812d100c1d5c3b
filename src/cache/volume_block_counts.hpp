// Counts a cache's clean and dirty blocks by volume, so that eviction can share the space fairly.
#pragma once

#include <array>
#include <cstdint>

#include "base/types.hpp"

namespace symblock {

class VolumeBlockCounts {
 public:
  void add_block(VolumeId volume_id) {
    ++total_;
    sum_of_squares_ += 2 * uint64_t{counts_[volume_id % kCounterCount]++} + 1;
  }
  void remove_block(VolumeId volume_id) {
    --total_;
    sum_of_squares_ -= 2 * uint64_t{--counts_[volume_id % kCounterCount]} + 1;
  }

  // Whether a few volumes hold much of the cache, and this one has less than half of what
  // they have each. Requires at least one block.
  [[nodiscard]] bool is_below_fair_share(VolumeId volume_id) const {
    const uint64_t typical_count = sum_of_squares_ / total_;  // Of a random block's volume.
    return typical_count * kMaxDominantVolumeCount > total_ &&
           counts_[volume_id % kCounterCount] < typical_count / 2;
  }

 private:
  // Volumes whose IDs differ by a multiple of this count as one.
  static constexpr size_t kCounterCount = 1024;
  static constexpr uint64_t kMaxDominantVolumeCount = 16;

  uint64_t total_ = 0;
  uint64_t sum_of_squares_ = 0;
  std::array<uint32_t, kCounterCount> counts_{};
};

}  // namespace symblock
