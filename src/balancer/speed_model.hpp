// Finds the shards that are busier than their requests explain, because their cores are slower.
// Such a shard gets a penalty: work that the balancer counts beside that of its slices.
#pragma once

#include <cstdint>
#include <map>

#include "base/types.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

// Since the start of the shard's process.
struct ShardActivity {
  uint64_t busy_nanoseconds = 0;
  uint64_t operation_count = 0;
};

class SpeedModel {
 public:
  // A shard that is missing from `activities` starts anew.
  void add_round(const std::map<ShardId, ShardActivity>& activities);
  // In shares.
  [[nodiscard]] double get_penalty(ShardId shard) const;

 private:
  struct Estimate {
    ShardActivity activity;
    // Over the mean of all shards, smoothed.
    double busy_ratio = 1;
    double operations_ratio = 1;
    double penalty = 0;
    uint32_t slow_round_count = 0;  // Consecutive, up to the latest round.
    uint32_t fast_round_count = 0;

    void update(double latest_busy_ratio, double latest_operations_ratio,
                double max_operations_ratio);
  };

  std::map<ShardId, Estimate> estimates_;
};

}  // namespace symblock
