// A shard's tick, which is less frequent while the shard is idle (journal/idle-cpu.md).
#pragma once

#include <algorithm>
#include <memory>
#include <utility>

#include "controller/replication/link.hpp"
#include "io/reactor.hpp"

namespace symblock {

class TickTimer {
 public:
  // The failure detector counts the time since a shard's last tick towards `failure_timeout`.
  TickTimer(Reactor& reactor, Duration failure_timeout, Reactor::Task handle_tick)
      : reactor_(reactor),
        idle_interval_(std::clamp(failure_timeout / 5, kTickInterval, 5 * kTickInterval)),
        handle_tick_(std::move(handle_tick)) {
    start_timer(kTickInterval);
  }
  TickTimer(const TickTimer&) = delete;
  TickTimer& operator=(const TickTimer&) = delete;

  // The next kActiveTickCount ticks are kTickInterval apart.
  void record_activity() {
    if (std::exchange(active_tick_count_, kActiveTickCount) == 0) start_timer(kTickInterval);
  }

 private:
  static constexpr uint32_t kActiveTickCount = 50;

  void start_timer(Duration interval) {
    if (std::exchange(interval_, interval) == interval) return;
    timer_ = reactor_.add_timer(interval, [this] {
      if (active_tick_count_ != 0) --active_tick_count_;
      if (active_tick_count_ == 0) start_timer(idle_interval_);
      handle_tick_();
    });
  }

  uint32_t active_tick_count_ = kActiveTickCount;
  Reactor& reactor_;
  const Duration idle_interval_;
  const Reactor::Task handle_tick_;
  Duration interval_{};
  std::unique_ptr<Registration> timer_;
};

}  // namespace symblock
