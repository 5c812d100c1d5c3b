// An operator gives up nodes, or invalidates handles, while a host is cut off with those nodes.
#include <gtest/gtest.h>

#include "simulation/scenarios/expected_failure.hpp"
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

// Host 0 keeps a handle, and the home and the mirror of kBlock keep serving it.
void cut_off_serving_pair(Scenario& scenario) {
  scenario.write(0);
  SimulatedNode& home = scenario.get_home();
  SimulatedNode& mirror = scenario.get_mirror();
  scenario.cut_off({home.get_host(), mirror.get_host(), scenario.get_host(0).get_name()});
  scenario.wait_for_eviction(home);
  scenario.wait_for_eviction(mirror);
}

void run_beside_serving_pair(std::string_view rule, const std::function<void(Scenario&)>& script,
                             RuleKind rule_kind = RuleKind::kSafety) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 5;
  const auto cut_off_pair = [&](Scenario& scenario) {
    cut_off_serving_pair(scenario);
    script(scenario);
  };
  run_scenario(rule, cut_off_pair, options, rule_kind);
}

std::shared_ptr<bool> submit_command(Scenario& scenario, const AdminRequest& request) {
  const auto has_succeeded = std::make_shared<bool>(false);
  scenario.submit_admin_request(
      request, [=](const Result<AdminReply>& reply) { *has_succeeded = reply.has_value(); });
  scenario.run_for(30 * kFailureTimeout);
  return has_succeeded;
}

std::shared_ptr<bool> submit_deletion(Scenario& scenario) {
  scenario.get_checker().begin_volume_deletion(scenario.volume.id);
  return submit_command(
      scenario, {.operation = AdminOperation::kDeleteVolumes, .names = {scenario.volume.name}});
}

// The pair is cut off, but has not been evicted yet.
TEST(Witness, DeletionWaitsForEveryHomeThatIsUp) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 5;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.cut_off({scenario.get_home().get_host(), scenario.get_mirror().get_host(),
                      scenario.get_host(0).get_name()});
    scenario.get_checker().begin_volume_deletion(scenario.volume.id);
    scenario.run_admin_request(
        {.operation = AdminOperation::kDeleteVolumes, .names = {scenario.volume.name}});
    if (scenario.get_slice().home) throw SimulationFailure("a home has missed the deletion");
  };
  run_scenario("control.fence_old_handles", script, options);
}

TEST(Witness, DeletionReturnsWhileASliceIsOffline) {
  run_beside_serving_pair(
      "control.delete_beside_offline_slice",
      [](Scenario& scenario) {
        const auto has_succeeded = submit_deletion(scenario);
        scenario.wait_until("the deletion has returned", [&] { return *has_succeeded; });
      },
      RuleKind::kLiveness);
}

// A known issue: an evicted pair that is cut off looks like one that is down.
TEST(Witness, CutOffHostWritesNothingOnceADeletionHasReturned) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 5;
  const auto script = [](Scenario& scenario) {
    cut_off_serving_pair(scenario);
    if (!*submit_deletion(scenario)) return;
    scenario.write(0);
    throw SimulationFailure("an old handle has written after the deletion");
  };
  expect_known_failure("has written after the deletion", script, options);
}

TEST(Witness, VolumeStaysDeletedWhileAnOldHandleCanWrite) {
  run_beside_serving_pair("control.fence_before_opening", [](Scenario& scenario) {
    submit_deletion(scenario);
    const auto has_succeeded =
        submit_command(scenario, {.operation = AdminOperation::kUndeleteVolume,
                                  .new_name = scenario.volume.name,
                                  .ids = {scenario.volume.id}});
    scenario.write(0);
    if (scenario.get_map()->find_live_volume(scenario.volume.id) != nullptr) {
      throw SimulationFailure("an old handle has written after the undeletion");
    }
    scenario.get_network().heal();
    scenario.wait_until("the undeletion has returned", [&] { return *has_succeeded; });
  });
}

TEST(Witness, SnapshotHandleStaysInvalidAfterAnUndeletion) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0);
    const SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
    scenario.read_back(snapshot);
    const MapVersion open_version = scenario.get_map()->version;
    scenario.get_checker().begin_volume_deletion(scenario.volume.id);
    scenario.run_admin_request({.operation = AdminOperation::kDeleteVolumes,
                                .names = {scenario.volume.name},
                                .includes_snapshots = true});
    scenario.run_admin_request({.operation = AdminOperation::kUndeleteVolume,
                                .new_name = scenario.volume.name,
                                .ids = {scenario.volume.id}});
    scenario.refresh_host_maps();
    for (const RequestType type : {RequestType::kRead, RequestType::kQueryAllocation}) {
      const RequestPointer request = snapshot.make_request(type, 0, kBlockSize);
      request->volume.open_version = open_version;
      scenario.get_host(0).submit(request);
      scenario.wait_for(request, EIO);
    }
    scenario.read_back(snapshot);
  });
}

}  // namespace
}  // namespace symblock::simulation
