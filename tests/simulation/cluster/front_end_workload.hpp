// A stock host with two paths to a volume of its own, over NBD or NVMe/TCP. It repeats the commands
// of a failed or slow path on another at once. Its commands never overlap, so each read must return
// the last acknowledged write, whatever the abandoned paths still do. The cluster must lose no
// data.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "simulation/cluster/front_end_servers.hpp"
#include "simulation/cluster/guest_path.hpp"
#include "simulation/cluster/simulated_cluster.hpp"

namespace symblock::simulation {

class FrontEndWorkload {
 public:
  // Starts the servers, the commands and the paths' faults. The world must not run after its
  // destruction.
  explicit FrontEndWorkload(SimulatedCluster& cluster);

  // Ends the faults, reads every block, and stops the servers.
  void finish();

 private:
  static constexpr size_t kPathCount = SimulatedGateway::kMaxCount;
  // They surround a boundary between extents, so some commands span slices.
  static constexpr uint32_t kBlockCount = 6;
  static constexpr uint64_t kFirstBlock = kBlocksPerExtent - kBlockCount / 2;

  struct PathState {
    std::optional<NbdAgent> agent;
    std::optional<SimulatedGateway> gateway;
    std::string owner_name;  // Of the gateway.
    uint64_t owner_incarnation = 0;
    std::unique_ptr<GuestPath> path;
    Timestamp connect_time{};  // Of `path`, or the earliest for the next one.
    bool is_faulty = false;
  };

  struct PendingCommand {
    GuestCommand command;
    uint64_t write_id = 0;  // 0 for a trim.
    std::optional<size_t> path_index;
    Timestamp deadline{};
    uint32_t attempt_count = 0;
  };

  void handle_tick();
  void restart_server(size_t path_index);
  void poll_path(size_t path_index);
  void abandon_path(size_t path_index);
  void inject_path_fault(size_t path_index);
  void add_random_command();
  // Does nothing if the command would overlap a pending one.
  void add_command(RequestType type, uint32_t first_index, uint32_t block_count);
  void submit_commands();
  void handle_response(const GuestResponse& response);
  [[nodiscard]] Endpoint get_endpoint(size_t path_index);

  SimulatedCluster& cluster_;
  World& world_ = cluster_.get_world();
  Random& random_ = world_.get_random();
  const bool uses_nvme_ = random_.draw_chance(0.5);
  const double fault_probability_ = random_.draw_value({0.005, 0.03, 0.1});
  const Duration first_timeout_ = random_.draw_value<Duration>({10ms, 60ms, 400ms});
  const Volume volume_;
  Process guest_process_;
  SimulatedReactor& guest_reactor_ = guest_process_.add_reactor();
  std::array<PathState, kPathCount> paths_;
  std::map<uint16_t, PendingCommand> commands_;    // By ID.
  std::array<uint64_t, kBlockCount> write_ids_{};  // Of each block's last acknowledged write.
  uint64_t command_count_ = 0;
  bool is_finishing_ = false;
  bool is_stopped_ = false;
};

}  // namespace symblock::simulation
