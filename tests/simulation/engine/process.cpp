#include "simulation/engine/process.hpp"

#include <utility>

#include "simulation/engine/network.hpp"

namespace symblock::simulation {

struct SimulatedReactor::Callback {
  Task task;
  Duration interval{0};
  Timestamp due_time{0};
  bool is_cancelled = false;
};

class SimulatedReactor::CallbackRegistration final : public Registration {
 public:
  explicit CallbackRegistration(std::shared_ptr<Callback> callback)
      : callback_(std::move(callback)) {}
  ~CallbackRegistration() override { callback_->is_cancelled = true; }

 private:
  std::shared_ptr<Callback> callback_;
};

class SimulatedReactor::SimulatedAlarm final : public Alarm {
 public:
  SimulatedAlarm(SimulatedReactor& reactor, Task task)
      : reactor_(reactor), task_(std::move(task)) {}

  void set_deadline(Timestamp deadline) override {
    pending_task_ = std::make_shared<Task>(task_);
    const Duration delay = deadline - reactor_.clock_origin_ - reactor_.world_.get_time();
    reactor_.world_.schedule(
        std::max(delay, Duration::zero()),
        [reactor = reactor_.shared_from_this(), weak_task = std::weak_ptr(pending_task_)] {
          if (weak_task.expired()) return;
          reactor->post([weak_task] {
            if (const auto task = weak_task.lock()) (*task)();
          });
        });
  }
  void cancel() override { pending_task_.reset(); }

 private:
  SimulatedReactor& reactor_;
  Task task_;
  std::shared_ptr<Task> pending_task_;
};

SimulatedReactor::SimulatedReactor(World& world, std::string host, std::string name,
                                   Duration clock_origin)
    : world_(world), host_(std::move(host)), name_(std::move(name)), clock_origin_(clock_origin) {}

Timestamp SimulatedReactor::get_time() const {
  return clock_origin_ + (is_in_batch_ ? batch_time_ : world_.get_time());
}

uint64_t SimulatedReactor::get_wall_time() const {
  return (world_.get_time() + world_.get_wall_clock_offsets()[host_]).count();
}

std::unique_ptr<Connection> SimulatedReactor::connect(const Endpoint& endpoint,
                                                      StreamHandler& handler) {
  return world_.get_network().connect(*this, endpoint, handler);
}

Result<std::unique_ptr<Registration>> SimulatedReactor::listen(const Endpoint& endpoint,
                                                               AcceptCallback callback) {
  return world_.get_network().listen(*this, endpoint, std::move(callback));
}

Result<DatagramAddress> SimulatedReactor::make_datagram_address(const Endpoint& endpoint) {
  return world_.get_network().get_datagrams().make_address(endpoint);
}

Result<std::unique_ptr<DatagramSocket>> SimulatedReactor::open_datagram_socket(
    const DatagramAddress& address, size_t buffer_size, DatagramHandler& handler) {
  return world_.get_network().get_datagrams().open_socket(*this, address, buffer_size, handler);
}

std::unique_ptr<Alarm> SimulatedReactor::create_alarm(Task task) {
  return std::make_unique<SimulatedAlarm>(*this, std::move(task));
}

std::unique_ptr<Registration> SimulatedReactor::add_timer(Duration interval, Task task) {
  SYMBLOCK_CHECK(interval > Duration::zero());
  auto timer = std::make_shared<Callback>(Callback{std::move(task), interval, world_.get_time()});
  arm_timer(timer);
  return std::make_unique<CallbackRegistration>(std::move(timer));
}

void SimulatedReactor::arm_timer(std::shared_ptr<Callback> timer) {
  const Timestamp now = world_.get_time();
  timer->due_time += ((now - timer->due_time) / timer->interval + 1) * timer->interval;
  const Duration delay = timer->due_time - now;
  world_.schedule(delay, [self = shared_from_this(), timer = std::move(timer)] {
    if (timer->is_cancelled) return;
    self->post([reactor = self.get(), timer] {
      if (timer->is_cancelled) return;
      timer->task();
      reactor->arm_timer(timer);
    });
  });
}

std::unique_ptr<Registration> SimulatedReactor::add_batch_hook(Task task) {
  hooks_.push_back(std::make_shared<Callback>(Callback{std::move(task)}));
  return std::make_unique<CallbackRegistration>(hooks_.back());
}

void SimulatedReactor::post(Task task) {
  if (is_stopped_) return;
  ready_events_.push_back(std::move(task));
  schedule_step();
}

void SimulatedReactor::add_output_task(Task task) {
  if (is_stopped_) return;
  output_tasks_.push_back(std::move(task));
  schedule_step();
}

void SimulatedReactor::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  schedule_step();
}

void SimulatedReactor::stop() {
  is_stopped_ = true;
  std::exchange(ready_events_, {});
  std::exchange(output_tasks_, {});
}

void SimulatedReactor::schedule_step() {
  if (is_step_scheduled_ || is_paused_ || is_stopped_) return;
  is_step_scheduled_ = true;
  const Duration delay =
      world_.get_random().draw_duration(max_scheduling_delay_ / 32, max_scheduling_delay_);
  world_.schedule(delay, [self = shared_from_this()] { self->run_step(); });
}

// Some batches take several steps, so that other reactors, pauses and crashes can come between
// the events of a batch, and between its events and its output.
void SimulatedReactor::run_step() {
  if (!is_paused_ && !is_stopped_) {
    if (!is_in_batch_) batch_time_ = world_.get_time();
    is_in_batch_ = true;
    world_.set_reactor_name(name_);
    run_events();
    if (!world_.get_random().draw_chance(1.0 / 16)) finish_batch();
    world_.set_reactor_name({});
  }
  is_step_scheduled_ = false;
  if (is_in_batch_ || !ready_events_.empty() || !output_tasks_.empty()) schedule_step();
}

void SimulatedReactor::run_events() {
  size_t event_count = ready_events_.size();
  if (event_count > 1 && world_.get_random().draw_chance(0.5)) {
    event_count = world_.get_random().draw_between(size_t{1}, event_count);
  }
  for (; event_count > 0 && !is_stopped_; --event_count) {
    const Task task = std::move(ready_events_.front());
    ready_events_.pop_front();
    task();
  }
}

void SimulatedReactor::finish_batch() {
  std::erase_if(hooks_, [](const auto& hook) { return hook->is_cancelled; });
  // A hook may add hooks, which invalidates iterators.
  for (size_t index = 0; index < hooks_.size() && !is_stopped_; ++index) {
    const Callback& hook = *hooks_[index];
    if (!hook.is_cancelled) hook.task();
  }
  for (const Task& task : std::exchange(output_tasks_, {})) task();
  is_in_batch_ = false;
}

Process::Process(World& world, std::string host, const std::string& name)
    : world_(world),
      host_(std::move(host)),
      name_(name.empty() ? host_ : name),
      clock_origin_(world.get_random().draw_duration(std::chrono::milliseconds(1),
                                                     std::chrono::hours(10000)) -
                    world.get_time()) {
  world_.get_network().set_powered(host_, true);
}

SimulatedReactor& Process::add_reactor() {
  return *reactors_.emplace_back(std::make_shared<SimulatedReactor>(
      world_, host_, fmt::format("{}/{}", name_, reactors_.size()), clock_origin_));
}

void Process::set_paused(bool is_paused) {
  for (const auto& reactor : reactors_) reactor->set_paused(is_paused);
}

void Process::kill() {
  for (const auto& reactor : reactors_) {
    if (reactor->is_stopped()) continue;
    world_.get_network().close_sockets(*reactor);
    reactor->stop();
  }
}

void Process::cut_power() {
  world_.get_network().set_powered(host_, false);
  kill();
}

}  // namespace symblock::simulation
