// Owns a pool shard's background tasks, and resumes those that wait for a condition or a time.
#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "io/reactor.hpp"
#include "pool/pool_options.hpp"
#include "pool/task.hpp"

namespace symblock::pool {

// Estimates of CPU time. Measuring it would make the simulator nondeterministic.
inline constexpr Duration kBlockCost = std::chrono::microseconds(1);   // A checksum and a copy.
inline constexpr Duration kLookupCost = std::chrono::microseconds(2);  // In a large directory.
inline constexpr Duration kExtentCost = std::chrono::microseconds(8);  // Visiting all entries.

class Scheduler {
 public:
  struct ChangeAwaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) const { waiters->push_back(handle); }

    std::vector<std::coroutine_handle<>>* waiters = nullptr;
  };

  struct CpuTimeAwaiter : std::suspend_always {
    [[nodiscard]] bool await_ready() const { return scheduler->try_charge_step(cost); }
    void await_suspend(std::coroutine_handle<> handle) const {
      if (scheduler->postponed_work_.empty()) scheduler->request_batch();
      scheduler->postponed_work_.emplace_back(handle, cost);
    }

    Scheduler* scheduler = nullptr;
    Duration cost{};
  };

  // The owner calls notify_change at least every `tick_interval`.
  Scheduler(Reactor& reactor, Duration tick_interval, StepLimit step_limit = {})
      : reactor_(reactor), tick_interval_(tick_interval), step_limit_(step_limit) {}

  [[nodiscard]] Timestamp get_time() const { return reactor_.get_time(); }
  [[nodiscard]] Duration get_tick_interval() const { return tick_interval_; }
  [[nodiscard]] uint64_t get_wall_time() const { return reactor_.get_wall_time(); }
  void expect_input() { reactor_.expect_input(); }
  uint64_t generate_random() { return reactor_.generate_random(); }

  void add_task(Task<> task) {
    if (task.await_ready()) return;
    if (tasks_.size() >= pruning_threshold_) {
      std::erase_if(tasks_, [](const Task<>& other) { return other.await_ready(); });
      pruning_threshold_ = 2 * tasks_.size() + 1;
    }
    tasks_.push_back(std::move(task));
  }
  void destroy_tasks() { tasks_.clear(); }

  // Resumes after the next notify_change. The caller tests its condition in a loop.
  ChangeAwaiter wait_for_change() { return {{}, &waiters_}; }
  Task<> wait_until(Timestamp time) {
    while (get_time() < time) co_await wait_for_change();
  }
  // For a condition that another thread changes.
  Task<> poll_until(auto condition, Duration interval) {
    const auto timer = reactor_.add_timer(interval, [this] { notify_change(); });
    while (!condition()) co_await wait_for_change();
  }
  Task<> wait_for_tick() { return wait_until(get_time() + tick_interval_); }

  // Resumes in the first step of the event loop that has time for work of this `cost`, which may be
  // the current one.
  CpuTimeAwaiter acquire_cpu_time(Duration cost) { return {{}, this, cost}; }
  // Likewise, at a time when `condition()` is true.
  Task<> wait_for_condition(auto condition, Duration cost) {
    do {
      while (!condition()) co_await wait_for_change();
      co_await acquire_cpu_time(cost);
    } while (!condition());
  }
  // Causes another batch of events.
  void request_batch();

  void notify_change() { has_changed_ = true; }
  // Runs in the batch hook.
  void resume_waiters() {
    while (std::exchange(has_changed_, false)) {
      resumed_waiters_.swap(waiters_);
      for (const std::coroutine_handle<> waiter : resumed_waiters_) waiter.resume();
      resumed_waiters_.clear();
    }
  }

 private:
  bool try_charge_step(Duration cost);
  void resume_postponed_work();

  Reactor& reactor_;
  Duration tick_interval_;
  StepLimit step_limit_;
  Timestamp step_time_{};
  Duration step_cost_{};
  std::vector<Task<>> tasks_;
  size_t pruning_threshold_ = 1;
  std::vector<std::coroutine_handle<>> waiters_;
  std::vector<std::coroutine_handle<>> resumed_waiters_;
  std::deque<std::pair<std::coroutine_handle<>, Duration>> postponed_work_;
  std::unique_ptr<Alarm> alarm_;
  bool is_batch_requested_ = false;
  bool has_changed_ = false;
};

class RateLimiter {
 public:
  RateLimiter(Scheduler& scheduler, uint64_t bytes_per_second)
      : scheduler_(scheduler), bytes_per_second_(bytes_per_second) {}

  // Waits until the bytes of the earlier calls are within the rate.
  Task<> acquire_bytes(uint64_t byte_count) {
    const Timestamp start_time =
        std::max(next_time_, scheduler_.get_time() - scheduler_.get_tick_interval());
    next_time_ = start_time + Duration(byte_count * std::nano::den / bytes_per_second_);
    return scheduler_.wait_until(start_time);
  }

 private:
  Scheduler& scheduler_;
  uint64_t bytes_per_second_;
  Timestamp next_time_ = Timestamp::min();
};

}  // namespace symblock::pool
