// The release of a lock that a shutdown has stored on a single replica.
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

// Leaves a staged part of an unfinished write at kNextBlock in the pool.
void shut_down_with_staged_part(Scenario& scenario) {
  FrameTrap& reply = scenario.add_trap(match_frames(MessageType::kIoReply,
                                                    scenario.get_home(kNextBlock).get_host(),
                                                    scenario.get_home().get_host()));
  scenario.submit(0, RequestType::kWrite, kBlock, 2);
  scenario.wait_for_trap(reply);
  scenario.get_host(0).kill();
  for (SimulatedNode& node : scenario.get_nodes()) node.shut_down();
  scenario.wait_until("the nodes exit", [&] {
    return std::ranges::none_of(scenario.get_nodes(), &SimulatedNode::is_running);
  });
  for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
}

TEST(LoadedLock, DeletionBeforeTheFirstMirrorReachesThePool) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& absent_node = scenario.get_replica(0);
    absent_node.kill();
    scenario.wait_for_eviction(absent_node);
    scenario.run_for(kFailureTimeout);
    shut_down_with_staged_part(scenario);

    for (SimulatedNode& node : scenario.get_nodes()) {
      if (&node != &absent_node) node.start();
    }
    scenario.wait_until("the clean slice has a new home", [&] {
      const Slice slice = scenario.get_slice(kNextBlock);
      return slice.home && !slice.may_be_dirty;
    });
    // The unlock arrives before the mirror is in sync, which voids the marker.
    SimulatedNode& home = scenario.get_home(kNextBlock);
    home.set_proposals_held(true);
    scenario.run_for(5 * kFailureTimeout);
    home.set_proposals_held(false);
    scenario.read(1, kNextBlock);

    scenario.end_faults();
    scenario.empty_caches();
    scenario.read(1, kNextBlock);
    scenario.finish_scenario();
  };
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  run_scenario("delete_loaded_blocks_in_pool", script, options, RuleKind::kLiveness);
}

}  // namespace
}  // namespace symblock::simulation
