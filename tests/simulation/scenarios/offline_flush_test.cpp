// A battery-backed flush must not succeed for writes whose caches may have been destroyed.
#include <gtest/gtest.h>

#include <cerrno>

#include "simulation/scenarios/expected_failure.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

// Block 0 routes the flush.
bool has_shared_controller(const Scenario& scenario) {
  std::set<NodeId> nodes;
  for (const Slice& slice : {scenario.get_slice(0), scenario.get_slice(kNextBlock)}) {
    nodes.insert({slice.home->shard.node, slice.mirror->shard.node});
  }
  return nodes.size() < 4;
}

ClusterOptions make_offline_options() {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 6;
  options.control.base_slice_count = 32;
  return options;
}

void use_battery_backed_volume(Scenario& scenario) {
  scenario.use_new_volume(WritePolicy::kBatteryBacked);
  while (has_shared_controller(scenario)) scenario.use_new_volume(WritePolicy::kBatteryBacked);
}

// Kills the controllers of kNextBlock.
void take_slice_offline(Scenario& scenario, bool erases_caches) {
  const Slice slice = scenario.get_slice(kNextBlock);
  for (const auto& copy : {slice.home, slice.mirror}) {
    SimulatedNode& node = scenario.get_node(copy->shard);
    node.kill();
    if (erases_caches) node.erase_storage();
  }
  scenario.wait_until("the slice is offline", [&] { return !scenario.get_slice(kNextBlock).home; });
  scenario.refresh_host_maps();
}

TEST(OfflineFlush, BatteryBackedFlushWaitsForAnOfflineSliceAndReportsItsLoss) {
  for (const int expected_error : {0, EIO}) {
    const auto script = [expected_error](Scenario& scenario) {
      use_battery_backed_volume(scenario);
      scenario.write(0, kNextBlock);
      take_slice_offline(scenario, /*erases_caches=*/expected_error != 0);
      const RequestPointer flush = scenario.submit_flush(0);
      scenario.run_for(4 * kFailureTimeout);
      if (flush->is_complete) throw SimulationFailure("a flush ignored an offline slice");
      scenario.start_all();
      scenario.wait_for(flush, expected_error);
    };
    run_scenario("flush_awaits_offline_ranges", script, make_offline_options());
  }
}

// Expected to fail: the map does not say which volumes have dirty blocks in a slice.
TEST(OfflineFlush, BatteryBackedFlushPassesAnOfflineSliceWithoutItsWrites) {
  const auto script = [](Scenario& scenario) {
    use_battery_backed_volume(scenario);
    scenario.write(0, 0);
    take_slice_offline(scenario, /*erases_caches=*/false);
    const RequestPointer flush = scenario.submit_flush(0);
    const bool is_answered = scenario.run_until([&] { return flush->is_complete; }, 5s);
    scenario.finish_scenario();
    Scenario::require(is_answered, "a reply without the offline slice");
  };
  expect_known_failure("a reply without the offline slice", script, make_offline_options());
}

}  // namespace
}  // namespace symblock::simulation
