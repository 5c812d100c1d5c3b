// Sets the dirty marks of the volumes that hosts write, and clears those of idle volumes. The
// planner does so for all controllers, so that many volumes share a map version.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "control/control_context.hpp"
#include "control/metrics_collector.hpp"
#include "control/sole_writer_planner.hpp"
#include "control/version_barrier.hpp"

namespace symblock {

class MarkMaintainer {
 public:
  MarkMaintainer(ControlContext& context, MetricsCollector& collector)
      : context_(context), collector_(collector) {}

  [[nodiscard]] SoleWriterPlanner& get_sole_writers() { return sole_writers_; }

  // `ids` are from this node's shards.
  void submit_written_volumes(const std::vector<VolumeId>& ids);
  // `ids` are from any node.
  void record_written_volumes(const std::vector<VolumeId>& ids);
  void handle_map(const ClusterMap* previous);
  void handle_tick();

 private:
  void forward_written_volumes();
  void confirm_controllers();
  [[nodiscard]] std::vector<NodeId> list_unconfirmed_controllers() const;
  void find_idle_volumes();
  void collect_stored_versions();
  void schedule_next_proposal(bool has_committed);
  void propose_changes();

  ControlContext& context_;
  MetricsCollector& collector_;
  SoleWriterPlanner sole_writers_{context_, collector_};
  std::set<VolumeId> unforwarded_ids_;
  // Only on the planner, for the marked volumes: the last report of a write, or else the time at
  // which this planner first saw the mark.
  std::map<VolumeId, Timestamp> write_times_;
  // They need a mark, once every controller has answered a request that follows their report.
  std::set<VolumeId> unconfirmed_ids_;
  // Those for which the requests have begun, and the controllers that have answered since.
  std::set<VolumeId> confirming_ids_;
  std::set<NodeId> confirmed_nodes_;
  // The inputs of the next proposal.
  std::set<VolumeId> requested_ids_;
  std::set<VolumeId> idle_ids_;
  MapVersion stored_version_ = 0;

  VersionBarrier stored_barrier_;
  // The range of clearing_version over the volumes that await destage. Both are 0 without any.
  MapVersion oldest_clearing_version_ = 0;
  MapVersion newest_clearing_version_ = 0;
  bool is_collecting_ = false;
  bool is_proposing_ = false;
  Timestamp next_idle_check_time_{};
  Timestamp next_collection_time_{};
  Timestamp next_confirmation_time_{};
  Timestamp next_proposal_time_{};
  // The time by which the past changes would have been made at the sustained rate.
  Timestamp sustained_time_{};
};

}  // namespace symblock
