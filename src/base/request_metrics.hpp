// Request counters that one thread writes and any thread reads.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include "base/counter.hpp"

namespace symblock {

// A histogram whose bounds double from 16 us to 8.4 s. The last bucket has no bound.
struct LatencyCounters {
  static constexpr size_t kBucketCount = 21;
  static constexpr uint64_t kFirstBoundMicroseconds = 16;

  void record_latency(uint64_t microseconds) {
    const size_t index = std::bit_width(microseconds / kFirstBoundMicroseconds);
    ++bucket_counts[std::min(index, kBucketCount - 1)];
    sum_microseconds += microseconds;
  }

  Counter sum_microseconds;
  std::array<Counter, kBucketCount> bucket_counts{};
};

struct RequestMetrics {
  void record_request(bool is_write, uint64_t microseconds) {
    (is_write ? writes : reads).record_latency(microseconds);
  }

  LatencyCounters reads;
  LatencyCounters writes;  // Trims and flushes too.
  Counter error_count;
  Counter checksum_failure_count;  // Only in an NBD server.
};

}  // namespace symblock
