// Decides where slices and pool replicas go. A pure function of the map and its arguments.
#pragma once

#include <span>
#include <vector>

#include "balancer/load_model.hpp"
#include "control/control_options.hpp"
#include "map/map_editor.hpp"

namespace symblock {

struct PlanningConditions {
  // A process first joined less than startup_timeout ago, so others may be about to follow.
  bool has_recent_admission = false;
  // Also advance moves and drains. An eviction only repairs, to keep its map change small.
  bool should_balance = false;
  // If set, also even out this load. Only the planner and its successor have one.
  const LoadModel* load_model = nullptr;
  std::span<const Decision> previous_decisions;  // What the previous call returned.
  bool should_plan_pool = true;
  // It is the first plan with a load model since a controller's eviction, or that eviction itself.
  // Its only moves are swaps.
  bool is_after_takeover = false;
  // Those swaps have allowed for the cost of the repair, and a plan for the load would undo them.
  bool is_takeover_recent = false;
  // A pool node that the map lists as up may be powered off. The end of a stop would place
  // replacements on it.
  bool has_silent_pool_node = false;
};

// Whether the cluster is stopped, and enough nodes have restarted to end that.
bool has_restarted_after_stop(const ClusterMap& map);

// Gives slices their missing homes, mirrors and pool replicas, and ends a planned stop once every
// controller has restarted. Edits nothing if there is nothing to do. Returns the balancer's
// decisions.
std::vector<Decision> plan_placement(MapEditor& editor, const ControlOptions& options,
                                     const PlanningConditions& conditions);

}  // namespace symblock
