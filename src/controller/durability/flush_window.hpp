// Limits the flushed blocks in flight to one pool shard by their latency. A backlog then waits in
// the controller, which orders it by volume, and not in the pool, which serves it by arrival.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/types.hpp"

namespace symblock {

class FlushWindow {
 public:
  static constexpr size_t kMinSize = 16;
  static constexpr size_t kInitialSize = 1024;
  static constexpr size_t kMaxSize = 2560;

  void record_request(size_t block_count) {
    in_flight_count_ += block_count;
    peak_count_ = std::max(peak_count_, in_flight_count_);
  }
  void record_failure(size_t block_count) { in_flight_count_ -= block_count; }
  // `input_delay` is the part of the latency that this shard's own load has caused.
  void record_reply(size_t block_count, Timestamp send_time, Timestamp time, Duration input_delay);

  // `total_count` is all blocks in flight to the pool shard. Flushes get as many as other writes,
  // which would otherwise starve them by raising the latency.
  [[nodiscard]] size_t get_size(size_t total_count) const {
    return std::max(size_, total_count - std::min(total_count, in_flight_count_));
  }
  [[nodiscard]] size_t get_in_flight_count() const { return in_flight_count_; }

  // The unsent blocks of flushes that need this pool shard.
  size_t queued_count = 0;

 private:
  void finish_round(Timestamp time, Duration input_delay);

  size_t size_ = kInitialSize;
  size_t in_flight_count_ = 0;
  Duration base_latency_ = Duration::max();  // Without a queue.
  // A round ends with the first reply to a batch that was sent in it.
  Timestamp round_start_time_{};
  Duration round_latency_ = Duration::max();  // The lowest.
  size_t peak_count_ = 0;                     // Of in_flight_count_.
  // The rounds since this time were far too slow with kMinSize, and had at least slow_latency_.
  Timestamp slow_start_time_{};
  Duration slow_latency_ = Duration::max();
};

}  // namespace symblock
