// The map changes that nobody requests: placement, session expiry and the periodic new version.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>

#include "control/control_context.hpp"
#include "control/load_collector.hpp"

namespace symblock {

class MapMaintainer {
 public:
  MapMaintainer(ControlContext& context, LoadCollector& loads) : context_(context), loads_(loads) {}

  // `probe_liveness` is as in FailureDetector.
  void handle_tick(const std::function<bool(NodeId, Timestamp)>& probe_liveness);
  void handle_map(const ClusterMap* previous);
  // Whether a controller was evicted less than `period` ago.
  [[nodiscard]] bool has_takeover_within(Duration period) const {
    return takeover_time_ && context_.get_running_time() - *takeover_time_ < period;
  }
  // Forwards the renewal unless this node is the planner.
  void renew_sessions(std::vector<SessionId> ids);

  // Adds to an eviction the new homes and syncing copies that it makes necessary.
  void repair_placement(MapEditor& editor) const;
  // Likewise for failed nodes. With a load model, it also swaps load off a controller's partners.
  void plan_takeover(MapEditor& editor, bool has_controller, bool has_pool_node);
  // The version with the newest plan_takeover has committed.
  void record_takeover();

 private:
  [[nodiscard]] bool has_recent_admission() const;
  [[nodiscard]] uint32_t get_load_round_count() const;
  void propose_maintenance(Urgency urgency);
  Result<void> maintain_map(MapEditor& editor);
  void close_expired_sessions(MapEditor& editor);

  ControlContext& context_;
  LoadCollector& loads_;
  Timestamp admission_time_{};  // Of any node, as seen here.
  Timestamp map_time_{};
  Timestamp planning_time_{};
  std::optional<Timestamp> takeover_time_;
  bool is_proposing_ = false;
  bool may_resume_ = false;  // Every pool node that is up has answered since the last admission.
  bool has_unplanned_takeover_ = false;  // Until a plan that has seen it is finished.
  // The inputs of the newest plan.
  MapVersion planned_version_ = 0;
  bool had_recent_admission_ = false;
  bool could_resume_ = false;
  bool had_unplanned_takeover_ = false;
  uint32_t planned_round_count_ = 0;
  std::vector<Decision> decisions_;               // Of the newest plan.
  std::vector<Decision> takeover_decisions_;      // Of the newest plan_takeover.
  std::map<SessionId, Timestamp> renewal_times_;  // Only on the planner.
};

}  // namespace symblock
