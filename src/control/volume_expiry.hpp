// Purges the volumes that have been deleted for ControlOptions::deleted_volume_retention, by the
// clocks of most machines.
#pragma once

#include <set>

#include "control/cluster_clock.hpp"
#include "control/control_context.hpp"
#include "control/metrics_collector.hpp"

namespace symblock {

class VolumeExpiry {
 public:
  VolumeExpiry(ControlContext& context, MetricsCollector& collector)
      : context_(context), collector_(collector) {}

  void handle_map(const ClusterMap* previous);
  void handle_tick();

 private:
  void collect_times(std::function<void(MedianTimes)> callback);
  void correct_deletion_times(uint64_t wall_time);
  void purge_expired_volumes(uint64_t wall_time);

  ControlContext& context_;
  MetricsCollector& collector_;
  Timestamp next_check_time_{};
  Timestamp next_verification_time_{};
  // Just deleted, with a deletion_time that has not been compared with the nodes' clocks yet.
  std::set<VolumeId> unverified_ids_;
  bool is_busy_ = false;
};

}  // namespace symblock
