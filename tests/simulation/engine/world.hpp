// A deterministic discrete-event world: simulated time, one random sequence and one network.
//
//   World world(seed);
//   Process process(world, "host-1");
//   Server server(process.add_reactor());
//   world.run_until([&] { return server.is_ready(); });
//
// The world outlives its processes, and a process outlives the objects that use its reactors.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/types.hpp"
#include "simulation/engine/random.hpp"

namespace symblock::simulation {

class Network;

class World {
 public:
  using Task = std::function<void()>;

  explicit World(uint64_t seed = 1);
  ~World();

  [[nodiscard]] Timestamp get_time() const { return time_; }
  // How far the wall clock of each machine is ahead of get_time.
  std::map<std::string, Duration>& get_wall_clock_offsets() { return wall_clock_offsets_; }
  Random& get_random() { return random_; }
  Network& get_network() { return *network_; }

  // Runs `task` outside any reactor. Tasks that are due at the same time run in scheduling order.
  void schedule(Duration delay, Task task);
  void run_for(Duration duration);
  // Tests `condition` between events. Returns false if `timeout` of simulated time passes first.
  bool run_until(const std::function<bool()>& condition,
                 Duration timeout = std::chrono::seconds(60));

  // The hash covers the time of every event and every byte sent, so equal hashes mean equal runs.
  void add_to_hash(uint64_t value) { hash_ = std::rotl(hash_ ^ value, 23) * 0x9e3779b97f4a7c15; }
  [[nodiscard]] uint64_t get_event_hash() const { return hash_; }
  [[nodiscard]] uint64_t get_event_count() const { return event_count_; }

  // For traces: the name of the reactor that is running, or empty.
  [[nodiscard]] std::string_view get_reactor_name() const { return reactor_name_; }
  void set_reactor_name(std::string_view name) { reactor_name_ = name; }

 private:
  struct Event {
    Timestamp time;
    uint64_t sequence;
    size_t task_index;
  };

  // Returns false, with the time at `deadline`, if no event is due until then.
  bool run_next_event(Timestamp deadline);

  Random random_;
  Timestamp time_{0};
  std::map<std::string, Duration> wall_clock_offsets_;
  std::string_view reactor_name_;
  uint64_t hash_ = 0;
  uint64_t event_count_ = 0;
  uint64_t next_sequence_ = 0;
  std::unique_ptr<Network> network_;
  std::vector<Event> event_heap_;
  std::vector<Task> tasks_;
  std::vector<size_t> free_task_indexes_;
};

}  // namespace symblock::simulation
