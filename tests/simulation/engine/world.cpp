#include "simulation/engine/world.hpp"

#include <algorithm>
#include <utility>

#include "simulation/engine/network.hpp"

namespace symblock::simulation {
namespace {

constexpr auto kIsLater = [](const auto& left, const auto& right) {
  return left.time != right.time ? left.time > right.time : left.sequence > right.sequence;
};

}  // namespace

World::World(uint64_t seed) : random_(seed), network_(std::make_unique<Network>(*this)) {}

World::~World() = default;

void World::schedule(Duration delay, Task task) {
  size_t task_index = tasks_.size();
  if (free_task_indexes_.empty()) {
    tasks_.push_back(std::move(task));
  } else {
    task_index = free_task_indexes_.back();
    free_task_indexes_.pop_back();
    tasks_[task_index] = std::move(task);
  }
  event_heap_.push_back({time_ + delay, next_sequence_++, task_index});
  std::push_heap(event_heap_.begin(), event_heap_.end(), kIsLater);
}

bool World::run_next_event(Timestamp deadline) {
  if (event_heap_.empty() || event_heap_.front().time > deadline) {
    time_ = deadline;
    return false;
  }
  std::pop_heap(event_heap_.begin(), event_heap_.end(), kIsLater);
  const Event event = event_heap_.back();
  event_heap_.pop_back();
  time_ = event.time;
  ++event_count_;
  add_to_hash(static_cast<uint64_t>(time_.count()));
  const Task task = std::exchange(tasks_[event.task_index], nullptr);
  free_task_indexes_.push_back(event.task_index);
  task();
  return true;
}

void World::run_for(Duration duration) {
  const Timestamp deadline = time_ + duration;
  while (run_next_event(deadline)) {
  }
}

bool World::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Timestamp deadline = time_ + timeout;
  while (!condition()) {
    if (!run_next_event(deadline)) return false;
  }
  return true;
}

}  // namespace symblock::simulation
