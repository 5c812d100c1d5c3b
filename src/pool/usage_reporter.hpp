// Records the sizes of a shard's replicas in the map, for the planner (map/pool_space.hpp).
#pragma once

#include "map/cluster_map.hpp"

namespace symblock::pool {

struct ShardContext;

class UsageReporter {
 public:
  explicit UsageReporter(ShardContext& context) : context_(context) {}

  void handle_tick();
  // A copy for a base slice that lacks redundancy has found no space.
  void record_blocked_copy();

 private:
  [[nodiscard]] PoolUsage measure_usage() const;
  // Returns the change in bytes that is worth a map version.
  [[nodiscard]] uint64_t get_tolerance() const;

  ShardContext& context_;
  Timestamp next_check_time_{};
  Timestamp blocked_until_{};
};

}  // namespace symblock::pool
