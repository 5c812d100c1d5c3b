// What all parts of one simulated cluster share.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <stdexcept>
#include <string>
#include <vector>

#include "block/storage_limits.hpp"
#include "client/client.hpp"
#include "control/control_options.hpp"
#include "controller/controller_shard.hpp"
#include "pool/pool_options.hpp"
#include "simulation/engine/memory_database.hpp"
#include "simulation/engine/network.hpp"

namespace symblock::simulation {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

inline constexpr uint64_t kClusterId = 0x51b10c;
// Not the default key, so that a Messenger without a credential is refused as in a real cluster.
inline constexpr Credential kNodeCredential{.key = {std::byte{0x51}}};
inline constexpr Duration kFailureTimeout = 100ms;
inline constexpr Duration kDiskTimeout = 8 * kFailureTimeout;
// A condition that must become true and is still false after this long is a liveness failure.
inline constexpr Duration kLivenessTimeout = 30s;

ControlOptions make_control_options();

struct ClusterOptions {
  uint64_t seed = 1;
  uint32_t controller_count = 3;
  uint32_t min_controller_shard_count = 1;
  uint32_t max_controller_shard_count = 1;  // Each node draws its own count.
  uint32_t pool_count = 3;
  uint32_t max_pool_shard_count = 1;
  uint32_t host_count = 3;
  // Pool node i runs on the machine of controller i, and in its failure domain.
  bool has_shared_machines = false;
  uint32_t domain_count = 0;  // If not 0, the machines take turns in this many failure domains.
  size_t shard_cache_size = size_t{512} << 10;
  uint64_t disk_size = 8 * kMinPoolShardCapacity;
  bool has_unequal_disks = false;  // Those of pool-1 have twice that size.
  size_t map_history_length = MapStore::kDefaultHistoryLength;
  bool has_shared_maps = false;  // Each version is decoded once, instead of in each process.
  // Otherwise ENOSPC, and a second history of the map, are failures.
  bool may_fill_pool = false;         // Only for writes to blocks that may be unallocated.
  bool may_fill_file_system = false;  // For any write or flush.
  bool may_fork_map = false;
  bool has_snapshots = false;   // In a random run.
  bool has_clones = false;      // Likewise. It requires has_snapshots.
  bool has_front_ends = false;  // Likewise.
  // Otherwise controllers exit like those of 0.2.0, with no final mark and no cache image.
  bool marks_final_state = false;

  ControlOptions control = make_control_options();
  ControllerOptions controller{.failure_timeout = kFailureTimeout, .min_move_interval = 5ms};
  PoolOptions pool{.failure_timeout = kFailureTimeout, .disk_probe_interval = kDiskTimeout / 5};
  ClientOptions client{.retry_interval = 10ms, .silence_timeout = 40ms};
  DatagramOptions datagrams;
  // Hosts connect to every shard at once, and a Scenario has a DatagramTap.
  bool has_datagram_traps = false;

  // The largest write that a shard's cache always has room for.
  [[nodiscard]] uint32_t get_max_write_block_count() const;
};

// Thrown by the code that drives a simulation, never through the product's code.
class SimulationFailure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct Environment {
  explicit Environment(const ClusterOptions& cluster_options);

  // Records a broken promise. The current or next wait throws it.
  template <typename... Arguments>
  void report_failure(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (failure.empty()) failure = fmt::format(format, std::forward<Arguments>(arguments)...);
  }

  ClusterOptions options;
  World world;
  MemoryDatabase database;
  std::vector<Endpoint> controller_endpoints;
  MapStore::MapFinder find_shared_map;
  std::string failure;
};

}  // namespace symblock::simulation
