#include "controller/durability/pool_rate.hpp"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

namespace symblock {
namespace {

using Seconds = std::chrono::duration<double>;

// The time constant of the measurement.
constexpr double kDecaySeconds = 5;
// Short writes measure a burst, and ignore the other controllers that share the disk. So the
// estimate is less than four times the rate that the pool shard has actually served.
constexpr double kMinBusySeconds = kDecaySeconds / 3.75;
// Of max_dirty_age. A block that is always rewritten can be first in one pass and last in the next.
constexpr double kHorizonFraction = 0.4;
// In blocks per second. It is assumed without a measurement.
constexpr double kMinRate = 40;
// get_busy_rate needs this many recent blocks.
constexpr double kMinSampleBlockCount = 64;
// Destage in flight takes at most 1/60 of max_dirty_age, unless that is shorter than this.
constexpr double kInFlightDivisor = 24;
constexpr double kMinInFlightSeconds = 0.25;
constexpr uint32_t kMaxIdleTickCount = 10;

}  // namespace

void PoolRate::set_max_dirty_age(Duration age) {
  horizon_seconds_ = Seconds(age).count() * kHorizonFraction;
  update_limit();
}

void PoolRate::update_limit() {
  const double rate = std::max(stored_count_ / std::max(busy_seconds_, kMinBusySeconds), kMinRate);
  dirty_limit_ = std::max<int64_t>(std::llround(rate * horizon_seconds_), kMinDirtyLimit);
}

void PoolRate::advance_time(Timestamp time, bool is_busy) {
  const double seconds = Seconds(time - std::exchange(update_time_, time)).count();
  const double factor = std::exp(-std::max(seconds, 0.0) / kDecaySeconds);
  stored_count_ *= factor;
  busy_seconds_ = busy_seconds_ * factor + (is_busy ? kDecaySeconds * (1 - factor) : 0);
}

void PoolRate::record_request(Timestamp time, size_t block_count) {
  if (in_flight_count_ == 0) advance_time(time, /*is_busy=*/false);
  in_flight_count_ += block_count;
}

// A stall counts only if it ends with a stored write. One that ends with an eviction is an outage.
void PoolRate::record_reply(Timestamp time, size_t block_count, bool is_stored) {
  in_flight_count_ -= block_count;
  if (!is_stored) {
    update_time_ = time;
    return;
  }
  advance_time(time, /*is_busy=*/true);
  stored_count_ += static_cast<double>(block_count);
  excess_count_ = std::max<int64_t>(excess_count_ - static_cast<int64_t>(block_count + 1) / 2, 0);
  update_limit();
}

void PoolRate::handle_tick(Timestamp time, bool is_destage_limited) {
  if (in_flight_count_ != 0) return;
  if (is_destage_limited) update_time_ = time;
  advance_time(time, /*is_busy=*/false);
  update_limit();
}

// A pool shard that stays idle above the limit is not what keeps the blocks dirty: they are
// damaged, or their other replica is down, full or slower.
void PoolRate::update_excess(uint64_t held_count, bool is_destage_limited) {
  const auto max_count = static_cast<int64_t>(held_count);
  excess_count_ = std::clamp<int64_t>(excess_count_, 0, max_count);
  if (get_headroom(held_count) > 0 || in_flight_count_ != 0 || is_destage_limited) {
    idle_tick_count_ -= std::min(idle_tick_count_, 2U);
  } else if (++idle_tick_count_ == kMaxIdleTickCount) {
    idle_tick_count_ = 0;
    excess_count_ = max_count;
  }
}

int64_t PoolRate::get_in_flight_limit() const {
  const std::optional<double> rate = get_busy_rate();
  if (!rate) return kMinDirtyLimit;
  const double seconds = std::max(horizon_seconds_ / kInFlightDivisor, kMinInFlightSeconds);
  return std::llround(std::max(*rate * seconds, kMinSampleBlockCount));
}

std::optional<double> PoolRate::get_busy_rate() const {
  if (stored_count_ < kMinSampleBlockCount || busy_seconds_ <= 0) return std::nullopt;
  return stored_count_ / busy_seconds_;
}

}  // namespace symblock
