// Simulated processes and their event loops.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "io/reactor.hpp"
#include "simulation/engine/world.hpp"

namespace symblock::simulation {

// Runs its ready events in batches of random size, after a random scheduling delay. Test code may
// call the objects of a reactor between events; post() also makes the batch hooks run afterwards.
class SimulatedReactor final : public Reactor,
                               public std::enable_shared_from_this<SimulatedReactor> {
 public:
  SimulatedReactor(World& world, std::string host, std::string name, Duration clock_origin);

  [[nodiscard]] Timestamp get_time() const override;
  [[nodiscard]] uint64_t get_wall_time() const override;
  uint64_t generate_random() override { return world_.get_random().draw_bits(); }
  std::unique_ptr<Connection> connect(const Endpoint& endpoint, StreamHandler& handler) override;
  Result<std::unique_ptr<Registration>> listen(const Endpoint& endpoint,
                                               AcceptCallback callback) override;
  Result<DatagramAddress> make_datagram_address(const Endpoint& endpoint) override;
  Result<std::unique_ptr<DatagramSocket>> open_datagram_socket(const DatagramAddress& address,
                                                               size_t buffer_size,
                                                               DatagramHandler& handler) override;
  std::unique_ptr<Alarm> create_alarm(Task task) override;
  std::unique_ptr<Registration> add_timer(Duration interval, Task task) override;
  std::unique_ptr<Registration> add_batch_hook(Task task) override;
  void post(Task task) override;

  // A paused reactor runs nothing, while its sockets still accept connections and buffer input.
  void set_paused(bool is_paused);
  // The longest delay between an event and its batch. A large value makes the reactor slow.
  void set_max_scheduling_delay(Duration delay) { max_scheduling_delay_ = delay; }
  // Runs `task` once, after the hooks of the current or next batch.
  void add_output_task(Task task);
  // Drops all events, now and later.
  void stop();

  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  [[nodiscard]] World& get_world() const { return world_; }
  [[nodiscard]] const std::string& get_host() const { return host_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }

  static constexpr Duration kDefaultSchedulingDelay = std::chrono::microseconds(50);

 private:
  struct Callback;
  class CallbackRegistration;
  class SimulatedAlarm;

  void arm_timer(std::shared_ptr<Callback> timer);
  void schedule_step();
  void run_step();
  void run_events();
  void finish_batch();

  World& world_;
  std::string host_;
  std::string name_;
  Duration clock_origin_;
  Duration max_scheduling_delay_ = kDefaultSchedulingDelay;
  std::deque<Task> ready_events_;
  std::vector<std::shared_ptr<Callback>> hooks_;
  std::vector<Task> output_tasks_;
  Timestamp batch_time_{0};
  bool is_in_batch_ = false;
  bool is_step_scheduled_ = false;
  bool is_paused_ = false;
  bool is_stopped_ = false;
};

// One run of a program on the machine `host`, with a clock origin of its own.
class Process {
 public:
  // Powers the machine on. `name` labels the reactors, and defaults to `host`.
  Process(World& world, std::string host, const std::string& name = {});
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  ~Process() { kill(); }

  SimulatedReactor& add_reactor();
  [[nodiscard]] const std::vector<std::shared_ptr<SimulatedReactor>>& get_reactors() const {
    return reactors_;
  }
  void set_paused(bool is_paused);

  // After either call no callback runs and nothing more is sent. Destroy the objects next.
  // As SIGKILL: the peers see their connections close.
  void kill();
  // The peers see nothing until they send to the machine after it is powered on again.
  void cut_power();

 private:
  World& world_;
  std::string host_;
  std::string name_;
  Duration clock_origin_;
  std::vector<std::shared_ptr<SimulatedReactor>> reactors_;
};

}  // namespace symblock::simulation
