// Limits the rate of snapshot cuts, each of which takes three of the 2^30 map versions
// (journal/schedules.md). Every controller counts the cuts that it sees in the map.
#pragma once

#include <algorithm>

#include "base/types.hpp"

namespace symblock {

inline constexpr Duration kSustainedCutInterval = std::chrono::seconds(4);
inline constexpr int kCutBurstCount = 300;

class CutLimiter {
 public:
  [[nodiscard]] bool allows_cut(Timestamp now) const {
    return full_time_ - now <= (kCutBurstCount - 1) * kSustainedCutInterval;
  }
  void record_cut(Timestamp now) {
    full_time_ = std::min(std::max(full_time_, now) + kSustainedCutInterval,
                          now + kCutBurstCount * kSustainedCutInterval);
  }

 private:
  Timestamp full_time_{};  // When a whole burst is allowed again.
};

}  // namespace symblock
