#include "io/task_queues.hpp"

#include <sys/eventfd.h>

#include <algorithm>

namespace symblock {

void PostedTasks::add_task(Reactor::Task task, bool needs_wakeup) {
  // The signal is sent under the lock, because the task may lead to this object's destruction.
  const std::scoped_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (!has_tasks_.exchange(true) && needs_wakeup) eventfd_write(event_.get(), 1);
}

std::vector<Reactor::Task> PostedTasks::take_tasks() {
  const std::scoped_lock lock(mutex_);
  has_tasks_ = false;
  return std::exchange(tasks_, {});
}

struct TimerQueue::Timer final : Registration {
  ~Timer() override { queue->timers_.erase(position); }

  TimerQueue* queue = nullptr;
  std::multimap<Timestamp, Timer*>::iterator position;
  Duration interval{};
  std::shared_ptr<Reactor::Task> task;  // Shared with its call, which may destroy the timer.
};

std::unique_ptr<Registration> TimerQueue::add_timer(Timestamp time, Duration interval,
                                                    Reactor::Task task) {
  auto timer = std::make_unique<Timer>();
  timer->queue = this;
  timer->interval = std::clamp(interval, Duration(1), Duration::max() / 2);
  timer->task = std::make_shared<Reactor::Task>(std::move(task));
  timer->position = timers_.emplace(time + timer->interval, timer.get());
  return timer;
}

Timestamp TimerQueue::get_next_deadline() const {
  return timers_.empty() ? Timestamp::max() : timers_.begin()->first;
}

void TimerQueue::run_due_timers(Timestamp time) {
  while (get_next_deadline() <= time) {
    auto node = timers_.extract(timers_.begin());
    Timer& timer = *node.mapped();
    node.key() += timer.interval;
    if (node.key() <= time) node.key() = time + timer.interval;
    timer.position = timers_.insert(std::move(node));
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
