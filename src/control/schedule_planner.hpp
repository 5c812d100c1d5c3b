// Takes the steps of map/schedule_runs.hpp, by the pool's reports and clocks.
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
  struct Steps {
    PoolPressure pressure = PoolPressure::kLow;
    bool begins_runs = false;
    bool expires_snapshots = false;
    std::vector<VolumeId> open_ids;  // Of the snapshots that hosts report as open.
  };

  void check_pool_space(bool is_periodic);
  PoolPressure measure_pressure(const std::vector<NodeMetrics>& reports, bool is_periodic);
  [[nodiscard]] uint64_t get_wall_time() const {
    return context_.reactor.get_wall_time() + clock_correction_;
  }
  void take_steps(Steps steps);
  // Continues `steps.open_ids` after `last_key`, and then proposes the steps.
  void collect_open_snapshots(Steps steps, OpenVolumeKey last_key);
  void propose_steps(Steps steps);

  ControlContext& context_;
  MetricsCollector& collector_;
  bool is_busy_ = false;
  bool may_have_expired_snapshots_ = true;
  uint64_t freeable_bytes_ = 0;  // At the last periodic check.
  // Added modulo 2^64 to this machine's clock. Not 0 only if that is far from most pool nodes'.
  uint64_t clock_correction_ = 0;
  // Since when some hosts' reports of open snapshots may be missing.
  std::optional<Timestamp> incomplete_report_time_;
  Timestamp next_check_time_{};
  Timestamp next_space_check_time_{};
};

}  // namespace symblock
