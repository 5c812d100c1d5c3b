// How long a host's healthy peers may take to reply while the network is congested.
#pragma once

#include <algorithm>
#include <cstdint>

namespace symblock {

// Abandoning a connection resends all of its requests. With a fixed timeout, an overloaded host
// does so before any reply arrives, and never recovers (journal/congestion-collapse.md). So the
// estimate follows the slowest recent reply, and doubles at a timeout. All times are in the
// router's ticks.
class CongestionEstimate {
 public:
  explicit CongestionEstimate(uint64_t min_ticks) : min_ticks_(min_ticks), ticks_(min_ticks) {}

  [[nodiscard]] uint64_t get_ticks() const { return ticks_; }

  void record_reply(uint64_t latency_ticks) {
    if (2 * latency_ticks <= ticks_) return;
    ticks_ = std::clamp(latency_ticks, ticks_, kMaxFactor * min_ticks_);
    quiet_tick_count_ = 0;
  }

  // Call it after a wait of twice the estimate, which the other connections then get more time for.
  void record_timeout() { record_reply(2 * ticks_); }

  void handle_tick() {
    if (++quiet_tick_count_ < kHalfLifeFactor * min_ticks_) return;
    quiet_tick_count_ = 0;
    ticks_ = std::max(min_ticks_, ticks_ / 2);
  }

 private:
  static constexpr uint64_t kMaxFactor = 32;
  static constexpr uint64_t kHalfLifeFactor = 40;

  uint64_t min_ticks_;
  uint64_t ticks_;
  uint64_t quiet_tick_count_ = 0;
};

}  // namespace symblock
