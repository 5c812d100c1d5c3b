// Pool nodes that start while other nodes are absent.
#include <gtest/gtest.h>

#include "map/node_transitions.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

TEST(PoolRestart, ReplicasCatchUpWhileNoControllerIsUp) {
  run_scenario({}, [](Scenario& scenario) {
    SimulatedNode& pool_node = scenario.get_replica(0);
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (node.is_controller()) node.kill();
    }
    scenario.propose([](MapEditor& editor) {
      while (!editor.get_map().list_up_nodes(NodeRole::kController).empty()) {
        evict_node(editor, editor.get_map().list_up_nodes(NodeRole::kController).front()->id);
      }
      return Result<void>();
    });
    scenario.wait_until("no controller is up", [&] {
      return scenario.get_map()->list_up_nodes(NodeRole::kController).empty();
    });
    pool_node.kill();
    pool_node.start();
    scenario.wait_until("the replicas are in sync", [&] {
      return pool_node.is_admitted(*scenario.get_map()) &&
             summarize_health(*scenario.get_map()).pool_degraded_count == 0;
    });
    scenario.finish_scenario();
  });
}

}  // namespace
}  // namespace symblock::simulation
