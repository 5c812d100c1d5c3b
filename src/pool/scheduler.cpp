#include "pool/scheduler.hpp"

#include "base/test_hooks.hpp"

namespace symblock::pool {

void Scheduler::request_batch() {
  if (alarm_ == nullptr) alarm_ = reactor_.create_alarm([this] { resume_postponed_work(); });
  if (!std::exchange(is_batch_requested_, true))
    alarm_->set_deadline(get_time() + step_limit_.pause);
}

// The reactor's time is constant within a step.
bool Scheduler::try_charge_step(Duration cost) {
  if (std::exchange(step_time_, get_time()) != get_time()) step_cost_ = {};
  if (step_cost_ != Duration() && step_cost_ + cost > step_limit_.budget) return false;
  step_cost_ += cost;
  return true;
}

// The first one runs even if new work has used the budget, so none starves.
void Scheduler::resume_postponed_work() {
  is_batch_requested_ = false;
  for (bool is_first = true; !postponed_work_.empty(); is_first = false) {
    const auto [handle, cost] = postponed_work_.front();
    if (!try_charge_step(cost)) {
      if (!is_first) return request_batch();
      step_cost_ += cost;
    }
    record_probe("pool.postponed_work");
    postponed_work_.pop_front();
    handle.resume();
  }
}

}  // namespace symblock::pool
