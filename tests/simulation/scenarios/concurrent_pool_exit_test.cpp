// Two of four pool nodes get their shutdown signals together.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "map/shutdown_transitions.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

TEST(ConcurrentPoolExit, SecondNodeHandsItsReplicasOver) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 4;
  options.control.shutdown.pool_restart_timeout = ShutdownOptions().pool_restart_timeout;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    const std::array nodes{&scenario.get_replica(0), &scenario.get_replica(1)};
    // Both begin before either leaves the map.
    for (const SimulatedNode* node : nodes) {
      scenario.propose(
          [id = scenario.get_map()->find_node(node->get_name())->id](MapEditor& editor) {
            return apply_shutdown_step(editor, id, ShutdownAction::kBegin);
          });
    }
    for (SimulatedNode* node : nodes) node->shut_down();
    scenario.wait_until("the nodes exit",
                        [&] { return std::ranges::none_of(nodes, &SimulatedNode::is_running); });
    scenario.wait_for(scenario.submit_fua_write(0));
    scenario.finish_scenario();
  };
  run_scenario("map.rebuild_for_exiting_source", script, options, RuleKind::kLiveness);
}

}  // namespace
}  // namespace symblock::simulation
