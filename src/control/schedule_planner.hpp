// Takes the steps of map/schedule_runs.hpp, by this controller's clock and the pool's reports.
#pragma once

#include "control/control_context.hpp"
#include "control/metrics_collector.hpp"
#include "map/schedule_runs.hpp"

namespace symblock {

class SchedulePlanner {
 public:
  SchedulePlanner(ControlContext& context, MetricsCollector& collector)
      : context_(context), collector_(collector) {}

  void handle_map(const ClusterMap* previous);
  void handle_tick();

 private:
  void check_pool_space(bool is_periodic);
  PoolPressure measure_pressure(const std::vector<NodeMetrics>& reports, bool is_periodic);
  void propose_steps(PoolPressure pressure, bool begins_runs);

  ControlContext& context_;
  MetricsCollector& collector_;
  bool is_busy_ = false;
  bool may_have_expired_snapshots_ = true;
  uint64_t freeable_bytes_ = 0;  // At the last periodic check.
  Timestamp next_check_time_{};
  Timestamp next_space_check_time_{};
};

}  // namespace symblock
