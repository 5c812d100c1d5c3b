// Derives from the map which shards a flush must ask. Flushes share the result, so the slices are
// visited once per map version, and not once per flush.
#pragma once

#include <boost/container/flat_map.hpp>

#include <array>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "controller/durability/flush_messages.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

using KeyRanges = std::vector<std::pair<RoutingKey, RoutingKey>>;  // First and last keys.

// The shards that answer for `ranges` at the version of `map`. No shard is listed twice.
struct FlushPlan {
  MapPointer map;
  KeyRanges ranges;
  bool needs_witnesses = false;
  std::vector<ShardId> homes;
  std::vector<ShardId> witnesses;  // Of controllers and of pool nodes.
  // For each controller that has many of those shards. One of its shards can answer for them all.
  boost::container::flat_map<NodeId, ShardMask> shard_groups;
  // The parts of `ranges` for which no shard is asked: their slice has no home, or lacks a witness.
  KeyRanges blocked_ranges;
  MapVersion interim_version = 0;  // The highest of the slices for which an interim home is asked.
};

using FlushPlanPointer = std::shared_ptr<const FlushPlan>;

class FlushPlanner {
 public:
  // The other functions plan for the last `map`.
  void adopt_map(MapPointer map);

  [[nodiscard]] FlushPlanPointer plan_ranges(KeyRanges ranges, bool needs_witnesses) const;
  [[nodiscard]] FlushPlanPointer plan_all_ranges(bool needs_witnesses);
  // Plans all ranges of `plan` again.
  [[nodiscard]] FlushPlanPointer plan_repetition(const FlushPlanPointer& plan);
  // Plans the ranges that the replies of all shards of `plan` do not cover. Returns null if there
  // are none.
  [[nodiscard]] FlushPlanPointer plan_remainder(const FlushPlanPointer& plan);

 private:
  FlushPlanPointer get_shared_plan(KeyRanges ranges, bool needs_witnesses);
  [[nodiscard]] KeyRanges list_changed_ranges(const FlushPlan& plan) const;

  MapPointer map_;
  std::array<FlushPlanPointer, 2> full_plans_;  // By needs_witnesses.
  std::map<std::pair<KeyRanges, bool>, FlushPlanPointer> shared_plans_;
  // Both by the earlier plan.
  std::map<FlushPlanPointer, FlushPlanPointer> repetitions_;
  std::map<FlushPlanPointer, FlushPlanPointer> remainders_;
};

// Whether a process that is admitted runs `shard`.
[[nodiscard]] bool is_shard_running(const ClusterMap& map, ShardId shard);

}  // namespace symblock
