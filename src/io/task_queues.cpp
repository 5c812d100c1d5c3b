#include "io/task_queues.hpp"

#include <sys/eventfd.h>

#include <algorithm>

namespace symblock {

void PostedTasks::add_task(Reactor::Task task) {
  // The signal is sent under the lock, because the task may lead to this object's destruction.
  const std::scoped_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (!has_tasks_.exchange(true) && is_sleeping_) eventfd_write(event_.get(), 1);
}

std::vector<Reactor::Task> PostedTasks::take_tasks() {
  const std::scoped_lock lock(mutex_);
  has_tasks_ = false;
  return std::exchange(tasks_, {});
}

// It keeps its node of the queue while it is not set, so setting it allocates nothing.
struct TimerQueue::Timer final : Registration, Alarm {
  Timer(TimerQueue& owner, Reactor::Task timer_task)
      : queue(owner),
        idle_node(queue.timers_.extract(queue.timers_.emplace(Timestamp(), this))),
        task(std::make_shared<Reactor::Task>(std::move(timer_task))) {}
  ~Timer() override { cancel(); }

  void set_deadline(Timestamp deadline) override {
    cancel();
    idle_node.key() = deadline;
    position = queue.timers_.insert(std::move(idle_node));
  }
  void cancel() override {
    if (idle_node.empty()) idle_node = queue.timers_.extract(position);
  }

  TimerQueue& queue;
  std::multimap<Timestamp, Timer*>::iterator position;
  std::multimap<Timestamp, Timer*>::node_type idle_node;
  Duration interval{};                  // 0 for an alarm.
  std::shared_ptr<Reactor::Task> task;  // Shared with its call, which may destroy the timer.
};

std::unique_ptr<Registration> TimerQueue::add_timer(Timestamp time, Duration interval,
                                                    Reactor::Task task) {
  auto timer = std::make_unique<Timer>(*this, std::move(task));
  timer->interval = std::clamp(interval, Duration(1), Duration::max() / 2);
  timer->set_deadline(time + timer->interval);
  return timer;
}

std::unique_ptr<Alarm> TimerQueue::create_alarm(Reactor::Task task) {
  return std::make_unique<Timer>(*this, std::move(task));
}

Timestamp TimerQueue::get_next_deadline() const {
  return timers_.empty() ? Timestamp::max() : timers_.begin()->first;
}

void TimerQueue::run_due_timers(Timestamp time) {
  while (get_next_deadline() <= time) {
    Timer& timer = *timers_.begin()->second;
    if (timer.interval == Duration::zero()) {
      timer.cancel();
    } else {
      const Timestamp deadline = get_next_deadline() + timer.interval;
      timer.set_deadline(deadline > time ? deadline : time + timer.interval);
    }
    const std::shared_ptr<Reactor::Task> task = timer.task;
    (*task)();
  }
}

struct HookList::HookRegistration final : Registration {
  explicit HookRegistration(Hook& registered_hook) : hook(registered_hook) {}
  ~HookRegistration() override { hook.is_active = false; }

  Hook& hook;
};

std::unique_ptr<Registration> HookList::add_hook(Reactor::Task task) {
  hooks_.push_back(std::make_unique<Hook>(Hook{std::move(task)}));
  return std::make_unique<HookRegistration>(*hooks_.back());
}

void HookList::run_hooks() {
  bool has_inactive_hook = false;
  size_t index = 0;
  // A hook may add another one, which then runs in this batch too.
  while (index < hooks_.size()) {
    const Hook& hook = *hooks_[index++];
    if (hook.is_active) hook.task();
    has_inactive_hook |= !hook.is_active;
  }
  if (has_inactive_hook) std::erase_if(hooks_, [](const auto& hook) { return !hook->is_active; });
}

}  // namespace symblock
