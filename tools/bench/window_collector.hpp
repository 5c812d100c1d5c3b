// Merges the threads' measurements, second by second.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "bench/latency_histogram.hpp"
#include "bench/request_source.hpp"

namespace symblock::bench {

inline constexpr Duration kWindowLength = std::chrono::seconds(1);

// The requests that completed in some interval.
struct Window {
  // Of successful requests. A phase's last window includes those that completed after its end.
  std::array<LatencyHistogram, kRequestClassCount> latencies;
  // From the write of a commit to the end of its flush. No other latency or count includes those.
  LatencyHistogram commit_latencies;
  uint64_t operation_count = 0;  // Successful, and within the interval.
  uint64_t byte_count = 0;
  uint64_t error_count = 0;
  uint64_t retry_count = 0;
  uint64_t wrong_answer_count = 0;
  uint64_t in_flight_count = 0;  // At the end of the interval.
  Duration longest_stall{};      // Includes failed and outstanding requests.

  void add_window(const Window& other);
  [[nodiscard]] LatencyHistogram merge_latencies() const;
};

// Thread-safe.
class WindowCollector {
 public:
  explicit WindowCollector(size_t thread_count) : next_indexes_(thread_count) {}

  // Adds the thread's next window.
  void add_window(size_t thread_index, const Window& window, bool is_last);
  // Returns the next window, in order, once every thread has added its part or its last window.
  std::optional<Window> take_window();
  // Whether every thread has added its last window.
  [[nodiscard]] bool is_finished() const;

 private:
  static constexpr size_t kFinished = SIZE_MAX;

  mutable std::mutex mutex_;
  std::vector<size_t> next_indexes_;
  std::deque<Window> windows_;
  size_t taken_count_ = 0;
};

}  // namespace symblock::bench
