#pragma once

#include <algorithm>
#include <chrono>

#include "base/types.hpp"

namespace symblock {

// Decides whether an idle event loop polls or sleeps. It polls only while most recent events came
// within the polling time, so occasional heartbeats cost no polling at all.
class PollingPolicy {
 public:
  explicit PollingPolicy(Duration max_poll_time) : max_poll_time_(max_poll_time) {}

  // A batch that had input ran from `start_time` to `end_time`.
  void record_activity(Timestamp start_time, Timestamp end_time) {
    const Duration idle_time = start_time - last_activity_time_;
    last_activity_time_ = end_time;
    if (idle_time < max_poll_time_) {
      score_ = std::min(score_ + 1, kMaxScore);
    } else {
      score_ = idle_time < kResetFactor * max_poll_time_ ? std::max(score_ - kMissPenalty, 0) : 0;
    }
  }

  // Polls from `time` on, whatever the recent events and the polling time are.
  void expect_input(Timestamp time) { expected_input_deadline_ = time + kExpectedInputTime; }

  // Another thread held the core for `lost_time` while this one was polling. A sleeping thread
  // would have preempted it, so polling stops for a multiple of that time. The allowance covers
  // the short and rare interruptions that any core has.
  void record_contention(Timestamp time, Duration lost_time) {
    resume_time_ = std::max(resume_time_, time - kAllowance) +
                   std::min(kSuspensionFactor * lost_time, kMaxSuspension);
  }

  // Returns the time until which to poll. It is not after `time` if the loop should sleep.
  [[nodiscard]] Timestamp get_poll_deadline(Timestamp time) const {
    if (time < resume_time_) return time;
    return std::max(expected_input_deadline_,
                    score_ >= kMinScore ? last_activity_time_ + max_poll_time_ : time);
  }

 private:
  static constexpr int kMinScore = 16;
  static constexpr int kMaxScore = 64;
  static constexpr int kMissPenalty = 4;
  static constexpr int kResetFactor = 10;
  static constexpr int kSuspensionFactor = 50;
  static constexpr Duration kExpectedInputTime = std::chrono::milliseconds(20);
  static constexpr Duration kAllowance = std::chrono::milliseconds(50);
  static constexpr Duration kMaxSuspension = std::chrono::milliseconds(250);

  Duration max_poll_time_;
  Timestamp last_activity_time_{};
  Timestamp resume_time_{};
  Timestamp expected_input_deadline_{};
  int score_ = 0;
};

}  // namespace symblock
