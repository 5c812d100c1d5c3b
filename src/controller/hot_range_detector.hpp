// Finds the ranges that get so many equal requests that combining them relieves their home.
#pragma once

#include <boost/container/flat_set.hpp>
#include <cstdint>
#include <map>

#include "wire/request_range.hpp"

namespace symblock {

class HotRangeDetector {
 public:
  static constexpr Duration kWindowLength = std::chrono::milliseconds(100);

  // A range becomes hot at `hot_rate` requests per second, and stays hot down to half of that.
  HotRangeDetector(double hot_rate, Timestamp now) : hot_rate_(hot_rate), window_start_(now) {}

  [[nodiscard]] bool is_hot(const RequestRange& range) const { return hot_ranges_.contains(range); }
  [[nodiscard]] bool has_hot_range() const { return !hot_ranges_.empty(); }

  void add_requests(const RequestRange& range, uint64_t count) { counts_[range] += count; }

  void handle_tick(Timestamp now) {
    if (now - window_start_ < kWindowLength) return;
    const double hot_count = hot_rate_ * std::chrono::duration<double>(now - window_start_).count();
    boost::container::flat_set<RequestRange> hot_ranges;
    for (const auto& [range, count] : counts_) {
      if (static_cast<double>(count) >= (is_hot(range) ? hot_count / 2 : hot_count)) {
        hot_ranges.insert(range);
      }
    }
    hot_ranges_ = std::move(hot_ranges);
    counts_.clear();
    window_start_ = now;
  }

 private:
  boost::container::flat_set<RequestRange> hot_ranges_;
  double hot_rate_;
  Timestamp window_start_;
  std::map<RequestRange, uint64_t> counts_;  // Estimated from the window's sampled requests.
};

}  // namespace symblock
