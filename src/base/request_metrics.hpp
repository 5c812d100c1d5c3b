// Request counters that one thread writes and any thread reads. An update is a plain load and
// store, without a lock prefix.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

namespace symblock {

inline void add_to_counter(std::atomic<uint64_t>& counter, uint64_t amount) {
  counter.store(counter.load(std::memory_order_relaxed) + amount, std::memory_order_relaxed);
}

// A histogram whose bounds double from 16 us to 8.4 s. The last bucket has no bound.
struct LatencyCounters {
  static constexpr size_t kBucketCount = 21;
  static constexpr uint64_t kFirstBoundMicroseconds = 16;

  void record_latency(uint64_t microseconds) {
    const size_t index = std::bit_width(microseconds / kFirstBoundMicroseconds);
    add_to_counter(bucket_counts[std::min(index, kBucketCount - 1)], 1);
    add_to_counter(sum_microseconds, microseconds);
  }

  std::atomic<uint64_t> sum_microseconds{0};
  std::array<std::atomic<uint64_t>, kBucketCount> bucket_counts{};
};

struct RequestMetrics {
  void record_request(bool is_write, uint64_t microseconds) {
    (is_write ? writes : reads).record_latency(microseconds);
  }

  LatencyCounters reads;
  LatencyCounters writes;  // Trims too.
  std::atomic<uint64_t> error_count{0};
};

}  // namespace symblock
