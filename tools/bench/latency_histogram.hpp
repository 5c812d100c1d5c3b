#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <numeric>

#include "base/types.hpp"

namespace symblock::bench {

// Log-linear buckets. A quantile is at most 1/64 above its exact value, and never below it.
class LatencyHistogram {
 public:
  void add_sample(Duration latency) {
    ++buckets_[get_bucket_index(latency)];
    ++count_;
    maximum_ = std::max(maximum_, latency);
  }

  void add_histogram(const LatencyHistogram& other) {
    const size_t last_index = get_bucket_index(other.maximum_);
    for (size_t index = 0; index <= last_index; ++index) {
      buckets_[index] += other.buckets_[index];
    }
    count_ += other.count_;
    maximum_ = std::max(maximum_, other.maximum_);
  }

  [[nodiscard]] uint64_t get_count() const { return count_; }
  [[nodiscard]] Duration get_maximum() const { return maximum_; }

  // Includes samples that are up to 1/64 below `limit`.
  [[nodiscard]] uint64_t count_samples_above(Duration limit) const {
    return std::reduce(buckets_.begin() + get_bucket_index(limit), buckets_.end());
  }

  // Returns 0 without samples.
  [[nodiscard]] Duration get_quantile(double quantile) const {
    const auto rank = static_cast<uint64_t>(std::ceil(quantile * static_cast<double>(count_)));
    size_t index = 0;
    for (uint64_t total = buckets_[0]; total < rank; total += buckets_[index]) ++index;
    const size_t shift = std::max<size_t>(index >> kPrecisionBits, 1) - 1;
    const uint64_t bucket_end = (index - (shift << kPrecisionBits) + 1) << shift;
    return std::min(Duration(bucket_end - 1), maximum_);
  }

 private:
  static constexpr unsigned kPrecisionBits = 6;

  static size_t get_bucket_index(Duration latency) {
    const auto value = static_cast<uint64_t>(std::max(latency, Duration{}).count());
    const auto shift = static_cast<unsigned>(std::bit_width(value >> (kPrecisionBits + 1)));
    return (size_t{shift} << kPrecisionBits) + (value >> shift);
  }

  std::array<uint64_t, (64 - kPrecisionBits) << kPrecisionBits> buckets_{};
  uint64_t count_ = 0;
  Duration maximum_{};
};

}  // namespace symblock::bench
