// Pool disks that are rolled back to a moment after their last periodic record.
#include <gtest/gtest.h>

#include <cerrno>

#include "simulation/scenarios/expected_failure.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

ClusterOptions make_unrecorded_options() {
  ClusterOptions options = make_scenario_options();
  options.control.sequence_record_interval = std::chrono::hours(1);
  return options;
}

// Writes kBlock twice, and takes a snapshot of both its disks in between.
struct Overwrite {
  explicit Overwrite(Scenario& test_scenario, bool stops_cluster = false)
      : scenario(test_scenario) {
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    if (stops_cluster) scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    old_write = scenario.submit(0, RequestType::kWrite);
    scenario.wait_for(old_write);
    for (const size_t index : {0, 1}) {
      nodes.push_back(&scenario.get_replica(index));
      snapshots.push_back(nodes.back()->take_storage_snapshot());
    }
    scenario.write(0);
  }

  void roll_back_both_disks() const {
    for (const size_t index : {0, 1}) nodes[index]->roll_back_storage(snapshots[index]);
  }

  void require_read_error() const {
    const RequestPointer read = scenario.submit(1, RequestType::kRead);
    scenario.wait_until("the read completes", [&] { return read->is_complete; });
    if (read->error == 0 && read->data == old_write->data)
      throw SimulationFailure("a read returned old data");
    scenario.wait_for(read, EIO);
  }

  Scenario& scenario;
  RequestPointer old_write;
  std::vector<SimulatedNode*> nodes;
  std::vector<SimulatedNode::StorageSnapshot> snapshots;
};

void kill_every_node(Scenario& scenario) {
  for (SimulatedNode& node : scenario.get_nodes()) node.kill();
}

void cut_all_power(Scenario& scenario) {
  for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
}

// Returns whether a read has to wait for `absent_node` or `absent_controller`, which start last.
bool does_read_wait_for(Scenario& scenario, const SimulatedNode& absent_node,
                        const SimulatedNode* absent_controller = nullptr) {
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (&node != &absent_node && &node != absent_controller) node.start();
  }
  const RequestPointer read = scenario.submit(1, RequestType::kRead);
  scenario.run_for(kLivenessTimeout);
  const bool has_waited = !read->is_complete;
  scenario.finish_scenario();
  return has_waited;
}

void start_old_disk_alone(const Overwrite& overwrite) {
  overwrite.nodes[0]->roll_back_storage(overwrite.snapshots[0]);
  Scenario::require(does_read_wait_for(overwrite.scenario, *overwrite.nodes[1]),
                    "the read waits for the current disk");
}

TEST(UnrecordedRollback, ReturnsNoOldData) {
  const auto script = [](Scenario& scenario) {
    const Overwrite overwrite(scenario);
    kill_every_node(scenario);
    overwrite.roll_back_both_disks();
    scenario.start_all();
    overwrite.require_read_error();
  };
  run_scenario("load_pool_sequence_numbers", script, make_unrecorded_options());
}

TEST(UnrecordedRollback, ControllerThatStartsAfterTheMergeDeclaresTheLoss) {
  const auto script = [](Scenario& scenario) {
    const Overwrite overwrite(scenario);
    kill_every_node(scenario);
    overwrite.roll_back_both_disks();
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (!node.is_controller()) node.start();
    }
    scenario.run_for(30 * kFailureTimeout);
    scenario.start_all();
    scenario.wait_for_redundancy();
    overwrite.require_read_error();
  };
  run_scenario("map.check_merge_sources", script, make_unrecorded_options());
}

TEST(UnrecordedRollback, RunningControllerFindsItAfterAFastRestart) {
  const auto script = [](Scenario& scenario) {
    const Overwrite overwrite(scenario);
    for (SimulatedNode* node : overwrite.nodes) node->cut_power();
    overwrite.roll_back_both_disks();
    scenario.start_all();
    scenario.run_for(30 * kFailureTimeout);
    kill_every_node(scenario);
    scenario.start_all();
    overwrite.require_read_error();
  };
  run_scenario("compare_pool_replies", script, make_unrecorded_options());
}

TEST(UnrecordedRollback, OldDiskDoesNotServeAloneAfterAStop) {
  const auto script = [](Scenario& scenario) {
    const Overwrite overwrite(scenario, /*stops_cluster=*/true);
    cut_all_power(scenario);
    start_old_disk_alone(overwrite);
  };
  run_scenario("pool.await_sequence_record", script, make_unrecorded_options());
}

// Expected to fail: a write without a record would make the exact record false.
TEST(UnrecordedRollback, StoppedClusterTakesWritesWithoutTheDatabase) {
  const auto script = [](Scenario& scenario) {
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    scenario.get_network().set_isolated(MemoryDatabase::kHost, true);
    scenario.read(1);
    const RequestPointer write = scenario.submit(0, RequestType::kWrite);
    scenario.run_for(kLivenessTimeout);
    const bool has_waited = !write->is_complete;
    scenario.get_network().heal();
    scenario.wait_for(write);
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.finish_scenario();
    if (has_waited) throw SimulationFailure("the write waited for the database");
  };
  expect_known_failure("waited for the database", script, make_scenario_options());
}

TEST(UnrecordedRollback, OldDiskDoesNotServeAloneAfterAPowerFailure) {
  const auto script = [](Scenario& scenario) {
    const Overwrite overwrite(scenario);
    cut_all_power(scenario);
    start_old_disk_alone(overwrite);
  };
  run_scenario("pool.unverified_replica_awaits_others", script, make_unrecorded_options());
  run_scenario("map.verification_needs_all_caches", script, make_unrecorded_options());
}

// Expected to fail: no node can tell this from the previous test.
TEST(UnrecordedRollback, CurrentDiskServesAloneAfterAPowerFailure) {
  const auto script = [](Scenario& scenario) {
    const Overwrite overwrite(scenario);
    cut_all_power(scenario);
    if (does_read_wait_for(scenario, *overwrite.nodes[1]))
      throw SimulationFailure("the read waited for the absent node");
  };
  expect_known_failure("waited for the absent node", script, make_unrecorded_options());
}

// Expected to fail: the absent controller may have the only proof of a rollback.
TEST(UnrecordedRollback, CurrentDiskServesAloneWhileAControllerIsAbsent) {
  const auto script = [](bool is_controller_absent, Scenario& scenario) {
    const Overwrite overwrite(scenario);
    const SimulatedNode* absent_controller =
        is_controller_absent ? &scenario.get_spare_node() : nullptr;
    kill_every_node(scenario);
    if (does_read_wait_for(scenario, *overwrite.nodes[1], absent_controller))
      throw SimulationFailure("the read waited for the absent node");
  };
  EXPECT_EQ(run_script(std::bind_front(script, false), make_unrecorded_options(), 1), "");
  expect_known_failure("waited for the absent node", std::bind_front(script, true),
                       make_unrecorded_options());
}

// Expected to fail: no node has any trace of the second write.
TEST(UnrecordedRollback, ReturnsNoOldDataAfterAPowerFailure) {
  const auto script = [](Scenario& scenario) {
    const Overwrite overwrite(scenario);
    cut_all_power(scenario);
    overwrite.roll_back_both_disks();
    scenario.start_all();
    overwrite.require_read_error();
  };
  expect_known_failure("a read returned old data", script, make_unrecorded_options());
}

// Expected to fail: only the database and the caches had the disks' sequence numbers.
TEST(UnrecordedRollback, ReturnsNoOldDataAfterTheDatabaseAndTheCachesAreLost) {
  const auto script = [](bool loses_database, Scenario& scenario) {
    const Overwrite overwrite(scenario);
    scenario.run_for(5 * scenario.get_environment().options.control.sequence_record_interval);
    cut_all_power(scenario);
    overwrite.roll_back_both_disks();
    if (loses_database) scenario.get_environment().database.reseed(*scenario.get_map());
    scenario.start_all();
    overwrite.require_read_error();
  };
  EXPECT_EQ(run_script(std::bind_front(script, false), make_scenario_options(), 1), "");
  expect_known_failure("a read returned old data", std::bind_front(script, true),
                       make_scenario_options());
}

}  // namespace
}  // namespace symblock::simulation
