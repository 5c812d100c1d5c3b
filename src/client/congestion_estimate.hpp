// How long a host's healthy peers may take to reply while the network is congested.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

namespace symblock {

// Abandoning a connection resends all of its requests. With a fixed timeout, an overloaded host
// does so before any reply arrives, and never recovers (journal/congestion-collapse.md). So the
// estimate follows the slowest recent reply, and doubles at a timeout. All times are in the
// router's ticks.
class CongestionEstimate {
 public:
  explicit CongestionEstimate(uint64_t min_ticks) : min_ticks_(min_ticks), ticks_(min_ticks) {}

  [[nodiscard]] uint64_t get_ticks() const { return ticks_; }
  // The time that a request probably spends in a queue now. A slow reply counts with its latency
  // less its age, because it may have been the end of a stall.
  [[nodiscard]] uint64_t get_queue_ticks() const { return queue_ticks_; }
  // Whether further ticks would change nothing.
  [[nodiscard]] bool has_decayed() const { return ticks_ == min_ticks_ && queue_ticks_ == 0; }

  void record_reply(uint64_t latency_ticks) {
    queue_ticks_ = std::clamp(latency_ticks, queue_ticks_, kMaxFactor * min_ticks_);
    if (has_timeouts_) max_latency_ticks_ = std::max(max_latency_ticks_.value_or(0), latency_ticks);
    raise_estimate(latency_ticks);
  }

  // Call it after a wait of twice the estimate, which the other connections then get more time for.
  void record_timeout() {
    if (!std::exchange(has_timeouts_, true)) ticks_before_timeouts_ = ticks_;
    timeout_age_ticks_ = 0;
    max_latency_ticks_.reset();
    raise_estimate(2 * ticks_);
  }

  void handle_tick() {
    if (queue_ticks_ != 0) --queue_ticks_;
    // By then, a congested connection would have had a slow reply or another timeout.
    if (has_timeouts_ && ++timeout_age_ticks_ >= 3 * ticks_ && max_latency_ticks_) {
      ticks_ = std::min(ticks_, std::max(ticks_before_timeouts_, 2 * *max_latency_ticks_));
      has_timeouts_ = false;
    }
    if (++quiet_tick_count_ < kHalfLifeFactor * min_ticks_) return;
    quiet_tick_count_ = 0;
    ticks_ = std::max(min_ticks_, ticks_ / 2);
  }

 private:
  static constexpr uint64_t kMaxFactor = 32;
  static constexpr uint64_t kHalfLifeFactor = 40;

  void raise_estimate(uint64_t latency_ticks) {
    if (2 * latency_ticks <= ticks_) return;
    ticks_ = std::clamp(latency_ticks, ticks_, kMaxFactor * min_ticks_);
    quiet_tick_count_ = 0;
  }

  uint64_t min_ticks_;
  uint64_t ticks_;
  uint64_t queue_ticks_ = 0;
  uint64_t quiet_tick_count_ = 0;
  // These describe the timeouts that later replies may still show to have had another cause.
  uint64_t ticks_before_timeouts_ = 0;
  bool has_timeouts_ = false;
  uint64_t timeout_age_ticks_ = 0;
  std::optional<uint64_t> max_latency_ticks_;  // Since the last one.
};

}  // namespace symblock
