// The rules of a cluster with three pool replicas.
#include <gtest/gtest.h>

#include "map/pool_replicas.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

ClusterOptions make_three_replica_options(uint32_t pool_count = 3) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = pool_count;
  options.control.pool_replica_count = kMaxPoolReplicaCount;
  return options;
}

// The nodes with a replica of kBlock.
struct ReplicaNodes {
  explicit ReplicaNodes(Scenario& scenario)
      : first(scenario.get_replica(0)),
        second(scenario.get_replica(1)),
        third(scenario.get_replica(2)) {}

  SimulatedNode& first;
  SimulatedNode& second;
  SimulatedNode& third;
};

bool has_pool_loss(Scenario& scenario) { return scenario.get_map()->newest_losses.pool != 0; }

void write_and_cut_site_power(Scenario& scenario) {
  scenario.run_admin_request({.operation = AdminOperation::kDeleteVolumes,
                              .names = {scenario.volume.name},
                              .purges = true});
  scenario.use_new_volume(WritePolicy::kWriteThrough);
  scenario.write(0);
  for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
}

void start_nodes_except(Scenario& scenario, const std::set<SimulatedNode*>& absent_nodes) {
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (!absent_nodes.contains(&node)) node.start();
  }
}

TEST(ThreeReplicas, TwoDestroyedDisksLoseNothing) {
  const auto script = [](Scenario& scenario) {
    const ReplicaNodes replicas(scenario);
    scenario.write(0, kBlock, 2);
    scenario.flush(0);
    scenario.submit_fua_write(0, kNextBlock);
    scenario.destroy_node(replicas.first);
    scenario.destroy_node(replicas.third);
    scenario.end_faults();
    scenario.empty_caches();
    Scenario::require(!has_pool_loss(scenario), "no loss");
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_three_replica_options());
  run_scenario({}, script, make_three_replica_options(5));
}

TEST(ThreeReplicas, AnyMachineCanBeAbsentAfterAPowerFailure) {
  for (size_t index = 0; index < kMaxPoolReplicaCount; ++index) {
    const auto script = [index](Scenario& scenario) {
      write_and_cut_site_power(scenario);
      start_nodes_except(scenario, {&scenario.get_replica(index)});
      scenario.read(1);
      scenario.write(1);
      scenario.finish_scenario();
    };
    run_scenario("pool.merge_two_of_three", script, make_three_replica_options(3 + index),
                 RuleKind::kLiveness);
  }
}

TEST(ThreeReplicas, OldDiskBesideAnAbsentMachineReturnsNoOldData) {
  const auto script = [](Scenario& scenario) {
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    const ReplicaNodes replicas(scenario);
    scenario.write(0);
    scenario.run_for(1s);  // The sequence record then shows no rollback.
    const SimulatedNode::StorageSnapshot snapshot = replicas.first.take_storage_snapshot();
    scenario.write(0);
    for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
    replicas.first.roll_back_storage(snapshot);
    start_nodes_except(scenario, {&replicas.second, &replicas.third});
    const RequestPointer read = scenario.submit(1, kRead);
    scenario.run_for(10 * kFailureTimeout);
    replicas.second.start();
    scenario.wait_for(read);
    scenario.check_history();
  };
  run_scenario("pool.unverified_replica_awaits_others", script, make_three_replica_options());
}

// The first to restart leaves the in-sync replicas before the map learns of the others' failure.
TEST(ThreeReplicas, FirstEvictedReplicaSurvivesTwoDisksThatAPowerFailureDestroyed) {
  const auto script = [](Scenario& scenario) {
    write_and_cut_site_power(scenario);
    const ReplicaNodes replicas(scenario);
    replicas.second.erase_storage();
    replicas.third.erase_storage();
    start_nodes_except(scenario, {&replicas.second, &replicas.third});
    scenario.wait_until("the first replica is admitted",
                        [&] { return replicas.first.is_admitted(*scenario.get_map()); });
    scenario.end_faults();
    Scenario::require(!has_pool_loss(scenario), "no loss");
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_three_replica_options());
  EXPECT_NE(run_script(script, make_three_replica_options(), 1, "pool.keep_three_complete"), "");
}

TEST(ThreeReplicas, TwoReplicasTakeNoWriteBeforeTheMapRecordsIt) {
  const auto script = [](Scenario& scenario) {
    const ReplicaNodes replicas(scenario);
    scenario.write(0);
    scenario.flush(0);
    replicas.second.set_proposals_held(true);
    replicas.third.set_proposals_held(true);
    replicas.first.kill();
    scenario.wait_for_eviction(replicas.first);
    scenario.submit_fua_write(0);
    scenario.run_for(kFailureTimeout);
    scenario.destroy_node(replicas.second);
    scenario.destroy_node(replicas.third);
    scenario.end_faults();
    scenario.empty_caches();
    scenario.finish_scenario();
  };
  run_scenario("pool.confirm_two_replicas", script, make_three_replica_options());
}

TEST(ThreeReplicas, TwoDestroyedDisksAreALossAfterTheyHaveServedWithoutTheThird) {
  const auto script = [](Scenario& scenario) {
    const ReplicaNodes replicas(scenario);
    scenario.write(0);
    scenario.flush(0);
    replicas.first.kill();
    scenario.wait_for_eviction(replicas.first);
    scenario.wait_for(scenario.submit_fua_write(0));
    scenario.destroy_node(replicas.second);
    scenario.destroy_node(replicas.third);
    scenario.end_faults();
    scenario.refresh_host_maps();
    scenario.wait_for(scenario.submit(1, kRead), EIO);
  };
  run_scenario({}, script, make_three_replica_options());
}

TEST(ThreeReplicas, OutdatedReplicaDoesNotReviveAnInterruptedWrite) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    const ReplicaNodes replicas(scenario);
    for (const SimulatedNode* node : {&replicas.second, &replicas.third}) {
      scenario.add_trap(match_frames(MessageType::kPoolWrite, {}, node->get_host()));
    }
    scenario.submit(0, kWrite);
    scenario.run_for(kShortDelay);
    scenario.get_host(0).kill();
    replicas.first.kill();
    scenario.destroy_node(scenario.get_home());
    scenario.wait_for_eviction(replicas.first);
    const RequestPointer first_read = scenario.submit(1, kRead);
    scenario.wait_for(first_read);
    replicas.second.kill();
    scenario.wait_for_eviction(replicas.second);
    scenario.destroy_node(replicas.third);
    scenario.wait_for_eviction(replicas.third);
    replicas.first.start();
    scenario.wait_until("the first replica is admitted",
                        [&] { return replicas.first.is_admitted(*scenario.get_map()); });
    start_nodes_except(scenario, {});
    scenario.poll_until("the replicas are in sync", [&] {
      return summarize_health(*scenario.get_map()).pool_degraded_count == 0 &&
             summarize_health(*scenario.get_map()).pool_offline_count == 0;
    });
    scenario.destroy_node(scenario.get_home());
    const RequestPointer second_read = scenario.submit(1, kRead);
    scenario.wait_for(second_read);
    Scenario::require(second_read->data == first_read->data, "the same data in both reads");
  };
  run_scenario({}, script, make_three_replica_options());
  EXPECT_NE(run_script(script, make_three_replica_options(), 1, "pool.mark_outdated_replica"), "");
}

TEST(ThreeReplicas, LowerCountDoesNotDropTheOnlyReplicaThatRuns) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.flush(0);
    const ReplicaNodes replicas(scenario);
    replicas.first.cut_power();
    replicas.second.cut_power();
    scenario.run_admin_request({.operation = AdminOperation::kSetPoolReplicas, .count = 2});
    replicas.first.erase_storage();
    replicas.second.erase_storage();
    scenario.end_faults();
    Scenario::require(!has_pool_loss(scenario), "no loss");
    scenario.empty_caches();
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_three_replica_options());
  EXPECT_NE(run_script(script, make_three_replica_options(), 1, "pool.confirm_drop"), "");
}

TEST(ThreeReplicas, CountChangesInBothDirectionsUnderWrites) {
  const auto script = [](Scenario& scenario) {
    for (const uint32_t count : {2, 3, 2, 3}) {
      scenario.submit_fua_write(0, kBlock, 2);
      scenario.run_admin_request({.operation = AdminOperation::kSetPoolReplicas, .count = count});
      scenario.write(1, kBlock + count);
      scenario.wait_for_quiescence();
      for (const auto& base : scenario.get_map()->base_slices) {
        Scenario::require(base->pool_replicas.size() == count, "the target number of replicas");
      }
    }
    scenario.empty_caches();
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_three_replica_options(4));
}

}  // namespace
}  // namespace symblock::simulation
