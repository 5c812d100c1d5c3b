// The map changes that nobody requests: placement, session expiry and the periodic new version.
#pragma once

#include <map>
#include <span>

#include "control/control_context.hpp"

namespace symblock {

class MapMaintainer {
 public:
  explicit MapMaintainer(ControlContext& context) : context_(context) {}

  void handle_tick();
  void handle_map(const ClusterMap* previous);
  // Forwards the renewal unless this node is the planner.
  void renew_sessions(std::vector<SessionId> ids);

  // Adds to an eviction the new homes and syncing copies that it makes necessary.
  void repair_placement(MapEditor& editor) const;

 private:
  [[nodiscard]] bool has_recent_admission() const;
  [[nodiscard]] bool is_planner() const;
  Result<void> maintain_map(MapEditor& editor);
  void close_expired_sessions(MapEditor& editor);

  ControlContext& context_;
  Timestamp admission_time_{};  // Of any node, as seen here.
  Timestamp map_time_{};
  Timestamp planning_time_{};
  bool is_proposing_ = false;
  // The inputs of the newest plan.
  MapVersion planned_version_ = 0;
  bool had_recent_admission_ = false;
  std::map<SessionId, Timestamp> renewal_times_;  // Only on the planner.
};

}  // namespace symblock
