// Drains the samplers of a controller's shards, and answers the balancer's load queries.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "balancer/load_window.hpp"
#include "control/control_context.hpp"

namespace symblock {

class LoadReporter {
 public:
  explicit LoadReporter(ControlContext& context);

  void handle_tick();
  // Covers the time since the previous report, and is empty if that was too short.
  std::optional<LoadReport> take_report(const LoadQuery& query);
  // Returns a report that is due before the next query, because a base slice floods a shard.
  std::optional<LoadReport> take_flood_report();

 private:
  struct RequestCounts {
    double total = 0;
    double with_backlog = 0;
  };

  void raise_to_assumed_demand(LoadReport& report, size_t base_index) const;
  void drain_samplers();
  void restart_window();

  ControlContext& context_;
  LoadWindow window_;
  Timestamp window_start_;
  std::optional<LoadReport> last_report_;
  LoadQuery last_query_;  // Of the planner.
  // By shard index and base slice index, since flood_check_time_.
  std::map<std::pair<uint32_t, size_t>, RequestCounts> request_counts_;
  std::set<size_t> backlogged_base_indexes_;  // At the last check.
  Timestamp flood_check_time_{};
  uint32_t flood_count_ = 0;                   // Consecutive checks that have found a flood.
  std::vector<double> recent_request_counts_;  // By shard. Decays at each tick.
};

}  // namespace symblock
