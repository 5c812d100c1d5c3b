// Takes the steps of map/cut_transitions.hpp once the homes have reported what each one needs.
#pragma once

#include <map>

#include "control/control_context.hpp"
#include "control/metrics_collector.hpp"
#include "control/version_barrier.hpp"

namespace symblock {

// A cut that takes longer is aborted and repeated, so that its volumes' writes pass no gate
// meanwhile.
inline constexpr Duration kCutTimeout = std::chrono::seconds(10);

class SnapshotPlanner {
 public:
  SnapshotPlanner(ControlContext& context, MetricsCollector& collector)
      : context_(context), collector_(collector) {}

  void handle_map(const ClusterMap* previous);
  void handle_tick();

 private:
  // One of the versions that the shards report.
  struct Progress {
    MapVersion NodeMetrics::* field;
    MapVersion awaited_version = 0;  // 0 if nothing depends on it.
    MapVersion reported_version = 0;
    VersionBarrier barrier{};

    [[nodiscard]] bool is_pending() const { return reported_version < awaited_version; }
    [[nodiscard]] bool is_reached() const { return awaited_version != 0 && !is_pending(); }
  };

  void read_snapshots();
  void collect_reports();
  [[nodiscard]] bool has_due_step() const;
  Result<void> take_due_steps(MapEditor& editor) const;
  void propose_steps();

  ControlContext& context_;
  MetricsCollector& collector_;
  Progress cut_{&NodeMetrics::cut_map_version};
  Progress destage_{&NodeMetrics::destaged_map_version};
  Progress flush_{&NodeMetrics::flushed_map_version};
  MapVersion prepare_version_ = 0;  // Of the cut in progress.
  Timestamp cut_deadline_{};
  std::map<SnapshotId, Timestamp> creation_deadlines_;  // Of the snapshots that are not closed.
  MapVersion oldest_cached_version_ = 0;
  bool is_collecting_ = false;
  bool is_proposing_ = false;
  Timestamp next_destage_check_time_{};
  Timestamp next_proposal_time_{};
};

}  // namespace symblock
