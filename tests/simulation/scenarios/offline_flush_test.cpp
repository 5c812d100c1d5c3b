// A battery-backed flush must not succeed for writes whose caches may have been destroyed.
#include <gtest/gtest.h>

#include <cerrno>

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

TEST(OfflineFlush, BatteryBackedFlushWaitsForAnOfflineSliceAndReportsItsLoss) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 6;
  options.control.base_slice_count = 32;
  for (const int expected_error : {0, EIO}) {
    const auto script = [expected_error](Scenario& scenario) {
      scenario.use_new_volume(WritePolicy::kBatteryBacked);
      while (has_shared_controller(scenario)) scenario.use_new_volume(WritePolicy::kBatteryBacked);
      scenario.write(0, kNextBlock);
      const Slice slice = scenario.get_slice(kNextBlock);
      for (const auto& copy : {slice.home, slice.mirror}) {
        SimulatedNode& node = scenario.get_node(copy->shard);
        node.kill();
        if (expected_error != 0) node.erase_storage();
      }
      scenario.wait_until("the slice is offline",
                          [&] { return !scenario.get_slice(kNextBlock).home; });
      scenario.refresh_host_maps();
      const RequestPointer flush = scenario.submit_flush(0);
      scenario.run_for(4 * kFailureTimeout);
      if (flush->is_complete) throw SimulationFailure("a flush ignored an offline slice");
      scenario.start_all();
      scenario.wait_for(flush, expected_error);
    };
    run_scenario("flush_awaits_offline_ranges", script, options);
  }
}

}  // namespace
}  // namespace symblock::simulation
