// Destroyed pool replicas: when they are a loss, and what hosts read once it is accepted.
#include <gtest/gtest.h>

#include "map/pool_placement.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

ClusterOptions make_two_pool_node_options() {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  return options;
}

// Afterward one pool node is down, so no home can destage.
void accept_pool_loss(Scenario& scenario) {
  const std::array replicas{&scenario.get_replica(0), &scenario.get_replica(1)};
  for (SimulatedNode* replica : replicas) scenario.destroy_node(*replica);
  replicas[0]->start();
  scenario.wait_for_eviction(*replicas[1]);
  scenario.run_admin_request({.operation = AdminOperation::kRemoveNode,
                              .name = replicas[1]->get_name(),
                              .accept_data_loss = true});
  scenario.wait_until("the base slice is lost", [&] {
    return is_block_lost(*scenario.get_map(), scenario.volume.id, kBlock);
  });
  scenario.accept_loss(scenario.volume);
}

// kBlock may have any contents after the loss, but the same ones once its home is destroyed.
void check_contents_across_takeover(Scenario& scenario) {
  const RequestPointer first_read = scenario.submit(1, kRead);
  scenario.run_for(5 * kFailureTimeout);
  scenario.destroy_node(scenario.get_home());
  scenario.start_all();
  scenario.wait_for(first_read);
  scenario.read(1);
  scenario.write(0, kBlock - 1, 2);
  scenario.finish_scenario();
}

TEST(PoolLoss, RetainedCopyDoesNotReviveALostBlock) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0, kBlock - 1, 2);
    SimulatedNode& mirror = scenario.get_mirror();
    scenario.get_home().set_proposals_held(true);
    mirror.kill();
    scenario.wait_for_eviction(mirror);
    // Goes through to the pool, and leaves the retained copy with the previous contents.
    scenario.write(0);
    accept_pool_loss(scenario);
    check_contents_across_takeover(scenario);
  };
  run_scenario("await_pre_loss_copies", script, make_two_pool_node_options());
}

TEST(PoolLoss, MirrorDoesNotReviveALostBlock) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0, kBlock - 1);
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    home.set_proposals_held(true);
    scenario.destroy_node(mirror);
    scenario.wait_for_eviction(mirror);
    scenario.run_for(kFailureTimeout);
    // Clean on the home. On the new mirror it stays dirty for as long as the older block does.
    scenario.write(0);
    home.set_proposals_held(false);
    scenario.wait_until("the slice has a mirror",
                        [&] { return scenario.get_slice().mirror.has_value(); });
    accept_pool_loss(scenario);
    check_contents_across_takeover(scenario);
  };
  run_scenario("map.retain_mirror_at_pool_loss", script, make_two_pool_node_options());
}

TEST(PoolLoss, DestroyedSoleReplicaIsNoLossIfTheOtherDiskHasTheSameBlocks) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0, kBlock - 1, 2);
    scenario.trim(0, kBlock - 1);
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    SimulatedNode& failed = scenario.get_replica(0);
    SimulatedNode& survivor = scenario.get_replica(1);
    failed.kill();
    scenario.wait_for_eviction(failed);
    scenario.destroy_node(scenario.get_home());
    scenario.read(1);
    scenario.destroy_node(survivor);
    survivor.start();
    scenario.destroy_node(scenario.get_home());
    const RequestPointer read = scenario.submit(1, kRead);
    scenario.run_for(5 * kFailureTimeout);
    scenario.start_all();
    scenario.wait_for(read);
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_two_pool_node_options());
}

}  // namespace
}  // namespace symblock::simulation
