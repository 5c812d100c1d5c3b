// Finds the keys, such as ranges or volumes, whose sampled load exceeds a rate.
#pragma once

#include <tsl/robin_map.h>
#include <boost/container/flat_set.hpp>
#include <cstdint>
#include <utility>

#include "base/hash.hpp"
#include "base/types.hpp"

namespace symblock {

template <typename Key, typename Hash = IntegerHash>
class HotKeyDetector {
 public:
  static constexpr Duration kWindowLength = std::chrono::milliseconds(100);

  // A key becomes hot at a load of `hot_rate` per second, and stays hot down to half of that.
  explicit HotKeyDetector(double hot_rate) : hot_rate_(hot_rate) {}

  [[nodiscard]] bool is_hot(const Key& key) const { return hot_keys_.contains(key); }
  [[nodiscard]] size_t count_hot_keys() const { return hot_keys_.size(); }

  void add_load(const Key& key, uint64_t load) { loads_[key] += load; }

  void handle_tick(Timestamp now) {
    if (now - window_start_ >= kWindowLength)
      finish_window(now - std::exchange(window_start_, now));
  }

  // For a caller without a clock.
  void finish_window(Duration length) {
    const double hot_load = hot_rate_ * std::chrono::duration<double>(length).count();
    boost::container::flat_set<Key> hot_keys;
    for (const auto& [key, load] : loads_) {
      if (static_cast<double>(load) >= (is_hot(key) ? hot_load / 2 : hot_load))
        hot_keys.insert(key);
    }
    hot_keys_ = std::move(hot_keys);
    loads_.clear();
  }

 private:
  boost::container::flat_set<Key> hot_keys_;
  double hot_rate_;
  Timestamp window_start_{};
  tsl::robin_map<Key, uint64_t, Hash> loads_;  // Of the current window.
};

}  // namespace symblock
