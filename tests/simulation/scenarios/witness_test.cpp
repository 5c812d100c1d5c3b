// An operator gives up nodes that are only cut off, together with a host.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

// Returns the errno value of the removal, or 0.
int try_removal(Scenario& scenario, const SimulatedNode& node) {
  scenario.wait_for_eviction(node);
  const auto error = std::make_shared<std::optional<int>>();
  scenario.submit_admin_request(
      {.operation = AdminOperation::kRemoveNode, .name = node.get_name(), .accept_data_loss = true},
      [error](const Result<AdminReply>& reply) { *error = reply ? 0 : reply.error().code; });
  scenario.wait_until("the removal has ended", [&] { return error->has_value(); });
  return **error;
}

// Host 0 is on the side that is cut off.
void read_after_overwrite(Scenario& scenario) {
  scenario.submit(1, RequestType::kWrite);
  scenario.run_for(30 * kFailureTimeout);
  scenario.submit(0, RequestType::kRead);
  scenario.run_for(kFailureTimeout);
  scenario.check_history();
}

TEST(Witness, RemovalOfAHomeOrItsMirrorLeavesTheSliceOffline) {
  const auto script = [](bool removes_both, Scenario& scenario) {
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    scenario.write(0);
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    scenario.cut_off({home.get_host(), mirror.get_host(), scenario.get_host(0).get_name()});
    scenario.wait_for_eviction(mirror);
    Scenario::require(try_removal(scenario, home) == 0, "the removal of one of the pair");
    if (removes_both) try_removal(scenario, mirror);
    read_after_overwrite(scenario);
    scenario.get_network().heal();
    scenario.wait_until("the removed node has exited", [&] { return !home.is_running(); });
    scenario.finish_scenario();
  };
  ClusterOptions options = make_scenario_options();
  options.controller_count = 5;
  run_scenario("map.record_dropped_witness", std::bind_front(script, false), options);
  run_scenario("map.keep_last_witness", std::bind_front(script, true), options);
}

TEST(Witness, PoolNodeThatHasServedAloneIsNotRemoved) {
  run_scenario("map.keep_last_witness", [](Scenario& scenario) {
    SimulatedNode& witness = scenario.get_replica(1);
    const std::array failed_nodes{&scenario.get_spare_node(NodeRole::kPool),
                                  &scenario.get_replica(0)};
    scenario.write(0);
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    for (SimulatedNode* node : failed_nodes) {
      node->kill();
      scenario.wait_for_eviction(*node);
    }
    scenario.read(0);
    SimulatedNode& home = scenario.get_home();
    scenario.cut_off({witness.get_host(), home.get_host(), scenario.get_host(0).get_name()});
    scenario.start_all();
    scenario.wait_for_eviction(home);
    try_removal(scenario, witness);
    read_after_overwrite(scenario);
    scenario.get_network().heal();
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.finish_scenario();
  });
}

}  // namespace
}  // namespace symblock::simulation
