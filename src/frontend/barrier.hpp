#pragma once

#include <memory>
#include <mutex>
#include <utility>

#include "io/reactor.hpp"

namespace symblock {

// Connections wait until nobody holds the barrier.
using Barrier = std::shared_ptr<void>;
using AwaitedBarrier = std::weak_ptr<void>;

// Runs a task on its reactor whenever any thread has released the last reference to one of its
// barriers. The task may destroy the listener.
class BarrierListener {
 public:
  BarrierListener(Reactor& reactor, Reactor::Task task)
      : state_(std::make_shared<State>(&reactor, std::move(task))) {}
  BarrierListener(const BarrierListener&) = delete;
  BarrierListener& operator=(const BarrierListener&) = delete;
  ~BarrierListener() { cancel(); }

  [[nodiscard]] Barrier create_barrier() const {
    return {state_.get(), [state = state_](void* /*pointer*/) {
              const std::scoped_lock lock(state->mutex);
              if (state->reactor == nullptr) return;
              state->reactor->post([state] {
                if (state->reactor != nullptr) state->task();
              });
            }};
  }

  // The task never runs again.
  void cancel() {
    const std::scoped_lock lock(state_->mutex);
    state_->reactor = nullptr;
  }

 private:
  struct State {
    Reactor* reactor;
    Reactor::Task task;
    std::mutex mutex;
  };

  const std::shared_ptr<State> state_;
};

}  // namespace symblock
