// Hosts see no error from a full file system while two failure domains have space.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cerrno>

#include "simulation/scenarios/expected_failure.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

TEST(FullFileSystem, AllocationsSucceedWhileSomeCommitsFail) {
  const auto script = [](Scenario& scenario) {
    scenario.get_replica(0).get_disks().front().get_options() = {.write_error_probability = 0.5,
                                                                 .error_code = ENOSPC};
    for (uint64_t block = 0; block < 100; block += 2) {
      scenario.submit_fua_write(0, block);
      scenario.write(1, block + 1);
      scenario.run_for(1ms);
    }
    scenario.wait_for_requests();
  };
  ClusterOptions options = make_scenario_options();
  options.disk_size = kMinPoolShardCapacity;
  run_scenario("pool.expect_file_system_space", script, options);
}

// Expected to fail: a trim needs a commit, although it would free space.
TEST(FullFileSystem, TrimAcrossSlicesSucceeds) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  options.may_fill_file_system = true;
  const auto script = [](Scenario& scenario) {
    scenario.wait_for(scenario.submit_fua_write(0, kBlock, 2));
    scenario.get_replica(0).get_disks().front().get_options() = {.write_error_probability = 1,
                                                                 .error_code = ENOSPC};
    const RequestPointer trim = scenario.submit(0, RequestType::kTrim, kBlock, 2);
    scenario.run_until([&] { return trim->is_complete; }, 5s);
    Scenario::require(trim->is_complete && trim->error == 0, "a successful trim");
  };
  expect_known_failure("a successful trim", script, options);
}

void read_dirty_slice_after_restart(Scenario& scenario) {
  scenario.write(0);
  scenario.get_replica(0).get_disks().front().get_options() = {.write_error_probability = 1,
                                                               .error_code = ENOSPC};
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (node.is_controller()) node.kill();
  }
  scenario.start_all();
  const RequestPointer read = scenario.submit(0, RequestType::kRead);
  Scenario::require(scenario.run_until([&] { return read->is_complete; }, 5s), "a read");
}

// Expected to fail: a recovering home serves nothing until it has destaged everything.
TEST(FullFileSystem, DirtySliceServesReadsAfterTheControllersRestart) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run_script(read_dirty_slice_after_restart, options, 1), ""),
                          "a read");
}

// Expected to fail: a drained node does not replace a full one, although it has space.
TEST(FullFileSystem, DirtySliceServesReadsBesideADrainedNode) {
  EXPECT_EQ(run_script(read_dirty_slice_after_restart, make_scenario_options(), 1), "");
  const auto script = [](Scenario& scenario) {
    scenario.run_admin_request({.operation = AdminOperation::kDrainNode,
                                .name = scenario.get_spare_node(NodeRole::kPool).get_name()});
    read_dirty_slice_after_restart(scenario);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run_script(script, make_scenario_options(), 1), ""), "a read");
}

}  // namespace
}  // namespace symblock::simulation
