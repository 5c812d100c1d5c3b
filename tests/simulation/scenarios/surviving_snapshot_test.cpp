// A loss in the pool affects only the snapshots that the surviving replica may lack.
#include <gtest/gtest.h>

#include <cerrno>

#include "map/pool_replicas.hpp"
#include "map/snapshot_table.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

ClusterOptions make_two_disk_options() {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  return options;
}

SnapshotHandle write_and_flush_snapshot(Scenario& scenario) {
  scenario.write(0);
  SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
  scenario.run_admin_request(snapshot.make_command(AdminOperation::kFlushSnapshots));
  return snapshot;
}

void require_snapshot_read(Scenario& scenario, const SnapshotHandle& snapshot, int expected_error) {
  scenario.refresh_host_maps();
  const RequestPointer read =
      snapshot.make_request(RequestType::kRead, kBlock * kBlockSize, kBlockSize);
  scenario.get_host(1).submit(read);
  scenario.wait_until("the read completes", [&] { return read->is_complete; });
  if (read->error != expected_error) {
    throw SimulationFailure(fmt::format("errno is {}, expected {}", read->error, expected_error));
  }
}

// The first replica of kBlock misses a durable snapshot, and then all other disks are destroyed.
// Returns that snapshot.
SnapshotHandle lose_later_snapshot(Scenario& scenario) {
  SimulatedNode& absent_node = scenario.get_replica(0);
  absent_node.kill();
  scenario.wait_for_eviction(absent_node);
  scenario.wait_until("the replica has a replacement", [&] {
    return count_active_replicas(scenario.get_map()->get_base_slice(scenario.get_key())) == 2;
  });
  SnapshotHandle snapshot = write_and_flush_snapshot(scenario);
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (!node.is_controller() && &node != &absent_node) scenario.destroy_node(node);
  }
  scenario.end_faults();
  scenario.restore_volume(scenario.volume);
  return snapshot;
}

TEST(SurvivingSnapshot, OnlySnapshotsAfterTheEvictionAreLost) {
  const auto script = [](Scenario& scenario) {
    for (SimulatedNode& node : scenario.get_nodes()) {
      // No replacement becomes in sync, which would drop the absent replica.
      if (!node.is_controller()) node.set_proposals_held(true);
    }
    const SnapshotHandle earlier = write_and_flush_snapshot(scenario);
    const Volume clone = scenario.create_clone(earlier);
    const SnapshotHandle later = lose_later_snapshot(scenario);
    require_snapshot_read(scenario, earlier, 0);
    require_snapshot_read(scenario, later, EIO);
    scenario.restore_volume(clone);
    scenario.volume = clone;
    scenario.prepare_volume();
    scenario.read(1);
    scenario.check_history();
  };
  run_scenario("pool.keep_intact_snapshots", script);
}

TEST(SurvivingSnapshot, CachedSnapshotLimitsTheDurableCuts) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    const SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
    Scenario::require(get_durable_cut_limit(*scenario.get_map()) == snapshot.cut_version,
                      "the cached snapshot is the limit");
    scenario.run_admin_request(snapshot.make_command(AdminOperation::kFlushSnapshots));
    Scenario::require(get_durable_cut_limit(*scenario.get_map()) > snapshot.cut_version,
                      "the flushed snapshot is below the limit");
  };
  run_scenario({}, script);
}

TEST(SurvivingSnapshot, DestructionOfTheSurvivorLosesItsSnapshots) {
  const auto script = [](Scenario& scenario) {
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (!node.is_controller()) node.set_proposals_held(true);
    }
    const SnapshotHandle earlier = write_and_flush_snapshot(scenario);
    lose_later_snapshot(scenario);
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (!node.is_controller()) scenario.destroy_node(node);
    }
    scenario.end_faults();
    scenario.restore_volume(scenario.volume);
    require_snapshot_read(scenario, earlier, EIO);
    scenario.check_history();
  };
  run_scenario({}, script);
}

TEST(SurvivingSnapshot, PurgeBesideASoleReplicaCausesNoLoss) {
  const auto script = [](Scenario& scenario) {
    SimulatedNode& absent_node = scenario.get_replica(0);
    SimulatedNode& sole_node = scenario.get_replica(1);
    scenario.write(0);
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    absent_node.kill();
    scenario.wait_for_eviction(absent_node);
    scenario.destroy_node(scenario.get_home());
    scenario.read(1);
    scenario.purge_volume(scenario.volume);
    scenario.run_for(kFailureTimeout);
    scenario.destroy_node(sole_node);
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.end_faults();
    if (scenario.get_map()->newest_losses != LossVersions()) throw SimulationFailure("false loss");
  };
  run_scenario("pool.renew_digest", script, make_two_disk_options());
}

}  // namespace
}  // namespace symblock::simulation
