#include "simulation/cluster/environment.hpp"

#include <algorithm>

namespace symblock::simulation {

ControlOptions make_control_options() {
  return {.cluster_id = kClusterId,
          .base_slice_count = 8,
          .credential = kNodeCredential,
          .startup_timeout = 3 * kFailureTimeout,
          .tick_interval = 10ms,
          .heartbeat_interval = 25ms,
          .failure_timeout = kFailureTimeout,
          .disk_timeout = kDiskTimeout,
          .min_readmission_delay = 30ms,
          .max_readmission_delay = 240ms,
          .planning_interval = 20ms,
          .database_poll_interval = 200ms,
          .sequence_record_interval = 200ms,
          .map_save_interval = 50ms,
          .mark_interval = 10ms,
          .shutdown = {.progress_timeout = 10 * kFailureTimeout,
                       .database_timeout = 3 * kFailureTimeout,
                       .min_eviction_delay = 20ms,
                       .pool_restart_timeout = 3 * kFailureTimeout},
          .slow_drain = {.min_resume_delay = 5 * kFailureTimeout}};
}

uint32_t ClusterOptions::get_max_write_block_count() const {
  return static_cast<uint32_t>(shard_cache_size / kBlockSize / 10);
}

Environment::Environment(const ClusterOptions& cluster_options)
    : options(cluster_options), world(options.seed), database(world) {
  options.control.expected_node_count = options.controller_count + options.pool_count;
  world.get_network().get_datagrams().get_options() = options.datagrams;
  database.get_options().request_timeout = 60ms;
  database.get_options().max_late_delay = 2 * kFailureTimeout;
}

}  // namespace symblock::simulation
