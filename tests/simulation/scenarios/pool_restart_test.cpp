// Pool nodes that start while other nodes are absent.
#include <gtest/gtest.h>

#include "map/node_transitions.hpp"
#include "map/pool_replicas.hpp"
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

TEST(PoolRestart, ClusterResumesOnlyOnceAbsentPoolNodesAreEvicted) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 5;
  const auto script = [](Scenario& scenario) {
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    const std::array absent_nodes{&scenario.get_node("pool-4"), &scenario.get_node("pool-5")};
    for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
    for (const SimulatedNode* node : absent_nodes) {
      scenario.get_network().set_isolated(node->get_host(), true);
    }
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (std::ranges::count(absent_nodes, &node) == 0) node.start();
    }
    scenario.wait_until("the cluster resumes",
                        [&] { return !scenario.get_map()->settings.is_stopping; });
    for (const char* name : {"pool-4", "pool-5"}) {
      if (scenario.get_map()->find_node(name)->is_up)
        throw SimulationFailure("an early resumption");
    }
  };
  run_scenario("control.resume_awaits_pool_nodes", script, options);
}

ClusterOptions make_pool_restart_options() {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  return options;
}

// Leaves kBlock without a mirror, and with `failed` evicted.
void fail_replica_of_stopped_cluster(Scenario& scenario, SimulatedNode& failed) {
  scenario.write(0);
  scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
  failed.kill();
  scenario.wait_for_eviction(failed);
}

// A home and its only witness are cut off together, and keep confirming reads.
TEST(PoolRestart, ReplicaThatHasServedAloneIsNotReplaced) {
  const auto script = [](bool is_confirmation_held, Scenario& scenario) {
    SimulatedNode& spare = scenario.get_spare_node(NodeRole::kPool);
    SimulatedNode& witness = scenario.get_replica(1);
    spare.kill();
    scenario.wait_for_eviction(spare);
    witness.set_proposals_held(is_confirmation_held);
    fail_replica_of_stopped_cluster(scenario, scenario.get_replica(0));
    scenario.submit(0, RequestType::kRead);
    scenario.run_for(kFailureTimeout);
    scenario.cut_off({witness.get_host(), scenario.get_home().get_host(), "host-1"});
    scenario.start_all();
    scenario.submit(1, RequestType::kWrite);
    scenario.run_for(30 * kFailureTimeout);
    scenario.submit(0, RequestType::kRead);
    scenario.run_for(kFailureTimeout);
    scenario.get_network().heal();
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.finish_scenario();
  };
  run_scenario("pool.confirm_sole_replica", std::bind_front(script, true));
  run_scenario("pool.await_sole_replica", std::bind_front(script, false));
}

TEST(PoolRestart, DiskThatTookAShutdownAloneIsAwaited) {
  const auto script = [](Scenario& scenario) {
    SimulatedNode& failed = scenario.get_replica(0);
    const SimulatedNode& survivor = scenario.get_replica(1);
    failed.kill();
    scenario.wait_for_eviction(failed);
    scenario.write(0);
    scenario.run_for(kFailureTimeout);
    for (SimulatedNode& node : scenario.get_nodes()) node.shut_down();
    scenario.wait_until("the nodes exit", [&] {
      return std::ranges::none_of(scenario.get_nodes(), &SimulatedNode::is_running);
    });
    for (SimulatedNode& node : scenario.get_nodes()) {
      node.cut_power();
      if (&node != &survivor) node.start();
    }
    scenario.run_for(20 * kFailureTimeout);
    if (scenario.get_map()->newest_losses != LossVersions()) {
      throw SimulationFailure("data loss after a shutdown");
    }
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_pool_restart_options());
}

TEST(PoolRestart, SoleReplicaIsNoLossOnceTheOtherDiskHasCaughtUp) {
  const auto script = [](Scenario& scenario) {
    SimulatedNode& failed = scenario.get_replica(0);
    SimulatedNode& survivor = scenario.get_replica(1);
    fail_replica_of_stopped_cluster(scenario, failed);
    scenario.destroy_node(scenario.get_home());
    scenario.read(1);
    failed.start();
    scenario.wait_until("every returned replica takes writes", [&] {
      return std::ranges::all_of(scenario.get_map()->base_slices, [](const auto& base) {
        return count_active_replicas(*base) == 2;
      });
    });
    scenario.destroy_node(survivor);
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.end_faults();
    if (scenario.get_map()->newest_losses != LossVersions()) throw SimulationFailure("false loss");
    scenario.finish_scenario();
  };
  run_scenario("pool.withdraw_sole_replica_mark", script, make_pool_restart_options());
}

// A new home loads from one replica. A replacement then takes a write, and that replica is
// destroyed.
void destroy_sole_replica_beside_replacement(bool has_interrupted_write, Scenario& scenario) {
  SimulatedNode& spare = scenario.get_spare_node(NodeRole::kPool);
  SimulatedNode& failed = scenario.get_replica(0);
  SimulatedNode& survivor = scenario.get_replica(1);
  spare.kill();
  scenario.wait_for_eviction(spare);
  scenario.write(0);
  scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
  if (has_interrupted_write) {
    failed.get_process().set_paused(true);
    scenario.submit(0, RequestType::kWrite);
    scenario.run_for(kShortDelay);
    scenario.get_host(0).kill();
  }
  failed.kill();
  scenario.wait_for_eviction(failed);
  scenario.destroy_node(scenario.get_home());
  scenario.read(1);
  spare.start();
  spare.set_proposals_held(true);
  scenario.write(1, kBlock - 1);
  scenario.destroy_node(survivor);
  scenario.destroy_node(scenario.get_home());
  scenario.wait_for_eviction(survivor);
  scenario.start_all();
  scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
  scenario.end_faults();
  scenario.submit(1, RequestType::kRead, kBlock - 1, 2);
  scenario.wait_for_requests();
  scenario.check_history();
  if (!has_interrupted_write && is_block_lost(*scenario.get_map(), scenario.volume.id, kBlock)) {
    throw SimulationFailure("false loss");
  }
}

TEST(PoolRestart, SoleReplicaIsNoLossBesideAReplacement) {
  run_scenario("pool.keep_digest_beside_replacement",
               std::bind_front(destroy_sole_replica_beside_replacement, false));
}

TEST(PoolRestart, ShownWriteDoesNotVanishSilentlyBesideAReplacement) {
  run_scenario("pool.compare_sole_replica",
               std::bind_front(destroy_sole_replica_beside_replacement, true));
}

}  // namespace
}  // namespace symblock::simulation
