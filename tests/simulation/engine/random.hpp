// Seeded random choices. The standard distributions are avoided because their results differ
// between standard libraries.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <random>

#include "base/types.hpp"

namespace symblock::simulation {

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }
  // `limit` is at least 1.
  uint64_t draw_below(uint64_t limit) { return engine_() % limit; }
  // Both bounds are included.
  template <std::integral Integer>
  Integer draw_between(Integer low, Integer high) {
    return low + static_cast<Integer>(draw_below(static_cast<uint64_t>(high - low) + 1));
  }
  bool draw_chance(double probability) {
    return probability > 0 && static_cast<double>(engine_() >> 11) * 0x1p-53 < probability;
  }

  // Each power of two between the bounds is about equally likely.
  template <std::integral Integer>
  Integer draw_logarithmic(Integer low, Integer high) {
    const auto bit_count = draw_between(std::bit_width(static_cast<uint64_t>(low)),
                                        std::bit_width(static_cast<uint64_t>(high)));
    const uint64_t limit = uint64_t{1} << bit_count;
    return static_cast<Integer>(draw_between(std::max(limit / 2, static_cast<uint64_t>(low)),
                                             std::min(limit - 1, static_cast<uint64_t>(high))));
  }
  Duration draw_duration(Duration low, Duration high) {
    return Duration(draw_logarithmic(low.count(), high.count()));
  }

  // `elements` is not empty.
  template <typename Container>
  auto& draw_element(Container& elements) {
    return *std::next(elements.begin(), static_cast<ptrdiff_t>(draw_below(elements.size())));
  }
  template <typename Value>
  Value draw_value(std::initializer_list<Value> values) {
    return draw_element(values);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace symblock::simulation
