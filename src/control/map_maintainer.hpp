// The map changes that nobody requests: placement, session expiry and the periodic new version.
#pragma once

#include <map>
#include <span>

#include "control/control_context.hpp"
#include "control/load_collector.hpp"

namespace symblock {

class MapMaintainer {
 public:
  MapMaintainer(ControlContext& context, LoadCollector& loads) : context_(context), loads_(loads) {}

  void handle_tick();
  void handle_map(const ClusterMap* previous);
  // Forwards the renewal unless this node is the planner.
  void renew_sessions(std::vector<SessionId> ids);

  // Adds to an eviction the new homes and syncing copies that it makes necessary.
  void repair_placement(MapEditor& editor, bool should_plan_pool = true) const;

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
  bool is_proposing_ = false;
  bool has_unplanned_takeover_ = false;  // Until a plan that has seen it is finished.
  // The inputs of the newest plan.
  MapVersion planned_version_ = 0;
  bool had_recent_admission_ = false;
  bool had_unplanned_takeover_ = false;
  uint32_t planned_round_count_ = 0;
  std::vector<Decision> decisions_;               // Of the newest plan.
  std::map<SessionId, Timestamp> renewal_times_;  // Only on the planner.
};

}  // namespace symblock
