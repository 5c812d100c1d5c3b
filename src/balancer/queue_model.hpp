// Finds the shards at which requests wait much longer than at the others, although their loads are
// equal, as behind a slow network path. Such a shard gets a smaller share of the load.
#pragma once

#include <map>

#include "balancer/speed_model.hpp"

namespace symblock {

class QueueModel {
 public:
  // A shard that is missing from `activities` keeps its reduction, because its report may be late.
  void add_round(const ClusterMap& map, const std::map<ShardId, ShardActivity>& activities);
  // In shares.
  [[nodiscard]] double get_reduction(ShardId shard) const;

 private:
  struct Estimate {
    ShardActivity activity;
    double reduction = 0;
    uint32_t slow_round_count = 0;  // Consecutive, up to the latest round.
  };

  // Returns the mean latency since the previous report, in microseconds, of each busy shard.
  std::map<ShardId, double> update_activities(const ClusterMap& map,
                                              const std::map<ShardId, ShardActivity>& activities);
  void limit_total_reduction();

  std::map<ShardId, Estimate> estimates_;
};

}  // namespace symblock
