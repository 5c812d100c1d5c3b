#include "bench/window_collector.hpp"

#include <algorithm>

namespace symblock::bench {

void Window::add_window(const Window& other) {
  for (size_t index = 0; index < latencies.size(); ++index) {
    latencies[index].add_histogram(other.latencies[index]);
  }
  commit_latencies.add_histogram(other.commit_latencies);
  operation_count += other.operation_count;
  byte_count += other.byte_count;
  error_count += other.error_count;
  retry_count += other.retry_count;
  wrong_answer_count += other.wrong_answer_count;
  in_flight_count += other.in_flight_count;
  longest_stall = std::max(longest_stall, other.longest_stall);
}

LatencyHistogram Window::merge_latencies() const {
  LatencyHistogram merged;
  for (const LatencyHistogram& histogram : latencies) merged.add_histogram(histogram);
  return merged;
}

void WindowCollector::add_window(size_t thread_index, const Window& window, bool is_last) {
  const std::scoped_lock lock(mutex_);
  const size_t position = next_indexes_[thread_index]++ - taken_count_;
  if (position == windows_.size()) windows_.emplace_back();
  windows_[position].add_window(window);
  if (is_last) next_indexes_[thread_index] = kFinished;
}

std::optional<Window> WindowCollector::take_window() {
  const std::scoped_lock lock(mutex_);
  if (windows_.empty() || std::ranges::min(next_indexes_) == taken_count_) return std::nullopt;
  std::optional<Window> window = windows_.front();
  windows_.pop_front();
  ++taken_count_;
  return window;
}

bool WindowCollector::is_finished() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::min(next_indexes_) == kFinished;
}

}  // namespace symblock::bench
