// The three kinds of tasks that an event loop runs: posted tasks, timers and batch hooks.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/file_descriptor.hpp"
#include "io/reactor.hpp"

namespace symblock {

// Thread-safe, except that one thread runs the tasks.
class PostedTasks {
 public:
  explicit PostedTasks(FileDescriptor event) : event_(std::move(event)) {}

  void add_task(Reactor::Task task);
  // Returns false if there are tasks. Otherwise the first one until end_sleep signals the event.
  // A loop that polls gets no signal: it would sleep on the lock that the signaling thread holds.
  bool begin_sleep() {
    is_sleeping_ = true;
    return !has_tasks_;
  }
  void end_sleep() { is_sleeping_.store(false, std::memory_order_relaxed); }
  [[nodiscard]] bool has_tasks() const { return has_tasks_.load(std::memory_order_relaxed); }
  std::vector<Reactor::Task> take_tasks();
  // An eventfd that is never read, for edge-triggered polling.
  [[nodiscard]] int get_event_descriptor() const { return event_.get(); }

 private:
  FileDescriptor event_;
  std::mutex mutex_;
  std::vector<Reactor::Task> tasks_;
  std::atomic<bool> has_tasks_ = false;
  std::atomic<bool> is_sleeping_ = false;
};

class TimerQueue {
 public:
  std::unique_ptr<Registration> add_timer(Timestamp time, Duration interval, Reactor::Task task);
  std::unique_ptr<Alarm> create_alarm(Reactor::Task task);
  // Returns Timestamp::max() if there is no timer.
  [[nodiscard]] Timestamp get_next_deadline() const;
  void run_due_timers(Timestamp time);

 private:
  struct Timer;
  std::multimap<Timestamp, Timer*> timers_;
};

class HookList {
 public:
  std::unique_ptr<Registration> add_hook(Reactor::Task task);
  void run_hooks();

 private:
  struct Hook {
    Reactor::Task task;
    bool is_active = true;
  };
  struct HookRegistration;

  std::vector<std::unique_ptr<Hook>> hooks_;
};

}  // namespace symblock
