#pragma once

#include <algorithm>
#include <utility>

#include "base/types.hpp"

namespace symblock {

// The longest delay of the current and the previous period. Scheduling delays have a heavy tail,
// which a mean and a deviation underestimate (journal/failure-detection.md).
class PeakDelay {
 public:
  // `initial_peak` holds for the first period.
  PeakDelay(Duration period, Duration initial_peak)
      : period_(period), previous_peak_(initial_peak) {}

  void record_delay(Duration delay, Timestamp now) {
    if (period_end_ == Timestamp()) period_end_ = now + period_;
    if (now >= period_end_) {
      period_end_ = now + period_;
      previous_peak_ = std::exchange(current_peak_, {});
    }
    current_peak_ = std::max(current_peak_, delay);
  }
  [[nodiscard]] Duration get_peak() const { return std::max(current_peak_, previous_peak_); }

 private:
  Duration period_;
  Timestamp period_end_{};
  Duration current_peak_{};
  Duration previous_peak_;
};

}  // namespace symblock
