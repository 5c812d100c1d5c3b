#pragma once

#include <chrono>

#include "base/types.hpp"

namespace symblock {

// Limits a log message that a persistent fault would repeat to one per kInterval.
class LogLimiter {
 public:
  static constexpr Duration kInterval = std::chrono::seconds(10);

  // Returns whether the caller may log at `now`.
  [[nodiscard]] bool try_acquire(Timestamp now) {
    if (now < next_time_) return false;
    next_time_ = now + kInterval;
    return true;
  }

 private:
  Timestamp next_time_ = Timestamp::min();
};

}  // namespace symblock
