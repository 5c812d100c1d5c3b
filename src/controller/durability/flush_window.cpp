#include "controller/durability/flush_window.hpp"

#include <chrono>
#include <utility>

namespace symblock {
namespace {

// A write waits for the pool's previous group and for its own, and may queue for this long.
constexpr Duration kMaxQueueDelay = std::chrono::milliseconds(30);
// A latency that the smallest windows do not lower within this time is the pool's own.
constexpr Duration kBaseLatencyTimeout = std::chrono::seconds(3);

}  // namespace

void FlushWindow::record_reply(size_t block_count, Timestamp send_time, Timestamp time,
                               Duration input_delay) {
  round_latency_ = std::min(round_latency_, time - send_time);
  if (send_time >= round_start_time_) finish_round(time, input_delay);
  in_flight_count_ -= block_count;
}

void FlushWindow::finish_round(Timestamp time, Duration input_delay) {
  const Duration latency = std::exchange(round_latency_, Duration::max());
  const size_t peak_count = std::exchange(peak_count_, in_flight_count_);
  round_start_time_ = time;
  base_latency_ = std::min(base_latency_, latency);
  const Duration target = 2 * base_latency_ + kMaxQueueDelay + input_delay;
  if (size_ != kMinSize || latency <= 2 * target) {
    slow_start_time_ = time;
    slow_latency_ = Duration::max();
  } else {
    slow_latency_ = std::min(slow_latency_, latency);
    if (time - slow_start_time_ >= kBaseLatencyTimeout) base_latency_ = slow_latency_;
  }
  // The constant increase lets the windows of all shards converge to equal sizes.
  const size_t used_size = std::min(size_, peak_count);
  const size_t size = std::clamp<size_t>(used_size * target / std::max(latency, Duration(1)),
                                         used_size / 4, 2 * used_size);
  size_ = std::clamp(latency <= target ? std::max(size_, size + kMinSize / 4) : size, kMinSize,
                     kMaxSize);
}

}  // namespace symblock
