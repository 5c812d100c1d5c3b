// Owns a pool shard's background tasks, and resumes those that wait for a condition or a time.
#pragma once

#include <algorithm>
#include <vector>

#include "io/reactor.hpp"
#include "pool/task.hpp"

namespace symblock::pool {

class Scheduler {
 public:
  struct ChangeAwaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) const { waiters->push_back(handle); }

    std::vector<std::coroutine_handle<>>* waiters = nullptr;
  };

  // The owner calls notify_change at least every `tick_interval`.
  Scheduler(Reactor& reactor, Duration tick_interval)
      : reactor_(reactor), tick_interval_(tick_interval) {}

  [[nodiscard]] Timestamp get_time() const { return reactor_.get_time(); }
  [[nodiscard]] Duration get_tick_interval() const { return tick_interval_; }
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
  Task<> wait_for_tick() { return wait_until(get_time() + tick_interval_); }

  // Resumes in a later batch of events.
  ChangeAwaiter yield() {
    request_batch();
    return {{}, &yielded_waiters_};
  }
  // Causes another batch of events.
  void request_batch() {
    if (alarm_ == nullptr) {
      alarm_ = reactor_.create_alarm([this] {
        for (const auto waiter : std::exchange(yielded_waiters_, {})) waiter.resume();
      });
    }
    alarm_->set_deadline(get_time() + std::chrono::microseconds(1));
  }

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
  Reactor& reactor_;
  Duration tick_interval_;
  std::vector<Task<>> tasks_;
  size_t pruning_threshold_ = 1;
  std::vector<std::coroutine_handle<>> waiters_;
  std::vector<std::coroutine_handle<>> resumed_waiters_;
  std::vector<std::coroutine_handle<>> yielded_waiters_;
  std::unique_ptr<Alarm> alarm_;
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
