#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "balancer/balancer_options.hpp"
#include "base/types.hpp"
#include "io/reactor.hpp"
#include "map/deleted_volumes.hpp"
#include "security/credential.hpp"

namespace symblock {

// Keeps a short destage age from changing the map at every pause of a writer.
inline constexpr Duration kMinMarkIdleTimeout = std::chrono::seconds(1);

struct PlannerOptions {
  // The moves in progress and the swaps of one map change that may involve a shard. 0 turns the
  // balancer off, and drains too. Repair is not limited.
  uint32_t max_moves_per_shard = 32;
  BalancerOptions balancer;
};

struct ShutdownOptions {
  // The node abandons its handover after this long without progress, with and without the database.
  Duration progress_timeout = std::chrono::seconds(30);
  Duration database_timeout = std::chrono::seconds(5);
  Duration total_timeout = std::chrono::minutes(10);
  // Lets nodes that got their signals at about the same time see each other's shutdown, which
  // saves evictions and rebuilds. No data depends on it.
  Duration min_eviction_delay = std::chrono::milliseconds(500);
  // How long the rebuild of a pool node that has shut down waits for it to restart and catch up.
  Duration pool_restart_timeout = std::chrono::minutes(5);
};

struct SlowDrainOptions {
  // A node is drained once the mean latency of requests to it has been at least min_latency, and
  // far above that of its peers, in at least window_count recent windows.
  Duration min_latency = std::chrono::milliseconds(4);
  Duration window = std::chrono::milliseconds(400);
  uint32_t window_count = 5;
  // It is resumed this long after it has recovered. The delay doubles at each drain.
  Duration min_resume_delay = std::chrono::seconds(30);
};

struct ControlOptions {
  // Of the first map version, which any node creates if the database is empty.
  uint64_t cluster_id = 0;
  uint32_t base_slice_count = 4096;
  uint32_t pool_replica_count = 2;  // Set at the first placement.
  Credential credential;            // The nodes'.
  // If not empty, a mistake in the configuration for which a node is refused unless the map has it.
  std::string new_node_refusal;
  // The control endpoints of the cluster file's nodes, which a rolled-back map may lack.
  std::vector<Endpoint> configured_endpoints;
  // Slices are first placed once this many controllers and pool nodes are up, or once no node has
  // been admitted for startup_timeout.
  uint32_t expected_node_count = 0;
  // Also how long a node that has just started waits for peers that it has never reached, and how
  // long recovery waits after an admission for the other holders of retained copies.
  Duration startup_timeout = std::chrono::seconds(2);

  Duration tick_interval = std::chrono::milliseconds(10);
  Duration heartbeat_interval = std::chrono::milliseconds(100);
  Duration failure_timeout = std::chrono::milliseconds(500);
  // Whether the silence that evicts a node follows the measured delays, from an eighth of
  // failure_timeout to four times that.
  bool is_timeout_adaptive = true;
  // A disk is stalled after this long without progress, and works again after this long with it.
  Duration disk_timeout = std::chrono::seconds(5);
  uint32_t monitored_node_count = 8;
  // The delay before an evicted process asks for admission again. It doubles at each eviction, and
  // is reset once the node has been up for twice the maximum.
  Duration min_readmission_delay = std::chrono::milliseconds(250);
  Duration max_readmission_delay = std::chrono::seconds(30);

  Duration planning_interval = std::chrono::milliseconds(50);
  PlannerOptions planner;

  // The shards' transitions are batched for this long after each commit of their node.
  Duration batch_interval = std::chrono::milliseconds(25);
  Duration database_poll_interval = std::chrono::seconds(1);
  // How often a node stores the sequence numbers of its storage in the database.
  Duration sequence_record_interval = std::chrono::seconds(1);
  Duration map_save_interval = std::chrono::milliseconds(250);
  uint32_t snapshot_interval = 64;  // In map versions.
  // A new version restarts the shards' write counters long before they can overflow.
  Duration max_map_age = std::chrono::hours(1);
  Duration deleted_volume_retention = kDeletedVolumeRetention;
  // A host's session is closed if it has not been renewed for this long.
  Duration session_timeout = std::chrono::hours(24);
  // Replaces it while more than kSessionWarningCount sessions are open.
  Duration short_session_timeout = std::chrono::minutes(10);
  // A volume's dirty mark is cleared once it has had no plain write for this long.
  Duration mark_idle_timeout = std::chrono::seconds(30);
  Duration mark_interval =
      std::chrono::milliseconds(100);  // Between map versions that change marks.
  ShutdownOptions shutdown;
  SlowDrainOptions slow_drain;
};

}  // namespace symblock
