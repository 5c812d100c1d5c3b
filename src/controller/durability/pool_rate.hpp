// The rate at which one pool shard stores a controller shard's writes, and the limit of dirty
// blocks that follows from it (docs/protocol.md, "The pool's rate").
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/types.hpp"

namespace symblock {

class PoolRate {
 public:
  static constexpr uint64_t kMinDirtyLimit = 256;

  void record_request(Timestamp time, size_t block_count);
  void record_reply(Timestamp time, size_t block_count, bool is_stored);
  // Ages the measurement of a pool shard without writes in flight. With `is_destage_limited`, this
  // shard's own limits keep it idle, so the time does not count.
  void handle_tick(Timestamp time, bool is_destage_limited);

  // Blocks that this shard has taken over, or with a negative count handed on.
  void add_excess_blocks(int64_t block_count) { excess_count_ += block_count; }
  // Call it at each tick, after handle_tick. The pool shard lacks `held_count` blocks.
  void update_excess(uint64_t held_count, bool is_destage_limited);

  // Returns how many more blocks may become dirty, which is negative above the limit.
  [[nodiscard]] int64_t get_headroom(uint64_t held_count) const {
    return dirty_limit_ + excess_count_ - static_cast<int64_t>(held_count);
  }
  [[nodiscard]] int64_t get_dirty_limit() const { return dirty_limit_; }
  // Returns the number of blocks above two thirds of the limit, which need an early destage.
  [[nodiscard]] int64_t get_backlog(uint64_t held_count) const {
    return dirty_limit_ / 3 - get_headroom(held_count);
  }
  // Returns the blocks per second while writes were in flight, or nothing without a measurement.
  [[nodiscard]] std::optional<double> get_busy_rate() const;
  // With more blocks in flight, a pass by age would spend too much of its time behind them.
  [[nodiscard]] int64_t get_in_flight_limit() const;
  [[nodiscard]] size_t get_in_flight_count() const { return in_flight_count_; }

  void set_max_dirty_age(Duration age);

 private:
  void advance_time(Timestamp time, bool is_busy);
  void update_limit();

  int64_t dirty_limit_ = kMinDirtyLimit;
  // Dirty blocks that the limit ignores, so that a takeover or the end of an outage slows writes
  // down instead of stopping them. Every second stored block reduces it.
  int64_t excess_count_ = 0;
  size_t in_flight_count_ = 0;
  // Both decay exponentially.
  double stored_count_ = 0;
  double busy_seconds_ = 0;
  Timestamp update_time_{};
  double horizon_seconds_ = 0;    // The limit is the pool shard's work of this long.
  uint32_t idle_tick_count_ = 0;  // Above the limit.
};

}  // namespace symblock
