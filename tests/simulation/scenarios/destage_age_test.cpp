// The destage age bounds how long a block stays dirty, wherever its slice goes. Before that age,
// a cache above its threshold destages at the rate of the writes.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

constexpr Duration kMaxDirtyAge = 4s;

uint64_t count_destaged_bytes(Scenario& scenario) {
  uint64_t byte_count = 0;
  for (const SimulatedNode& node : scenario.get_nodes()) {
    for (const ShardMetrics& metrics : node.get_metrics()) byte_count += metrics.destaged_bytes;
  }
  return byte_count;
}

void run_destage_age_scenario(const std::function<void(Scenario&)>& change_slice) {
  ClusterOptions options = make_scenario_options();
  options.controller.max_dirty_age = kMaxDirtyAge;
  const auto script = [&](Scenario& scenario) {
    for (int period = 0; period < 2; ++period) {
      scenario.write(0);
      const uint64_t initial_byte_count = count_destaged_bytes(scenario);
      const Timestamp deadline = scenario.get_world().get_time() + kMaxDirtyAge + 2 * kShortDelay;
      while (scenario.get_world().get_time() < deadline) change_slice(scenario);
      scenario.wait_until("the block was destaged",
                          [is_destaged = count_destaged_bytes(scenario) > initial_byte_count] {
                            return is_destaged;
                          });
    }
    scenario.finish_scenario();
  };
  run_scenario("keep_destage_deadline", script, options, RuleKind::kLiveness);
}

TEST(DestageAge, HoldsThroughSwaps) {
  run_destage_age_scenario([](Scenario& scenario) { scenario.swap_slice(); });
}

TEST(DestageAge, HoldsThroughMoves) {
  run_destage_age_scenario(
      [](Scenario& scenario) { scenario.move_slice(scenario.get_spare_node()); });
}

TEST(DestageAge, IncludesTheTimeOfThePass) {
  ClusterOptions options = make_scenario_options();
  options.controller.max_dirty_age = kMaxDirtyAge;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    const uint64_t initial_byte_count = count_destaged_bytes(scenario);
    scenario.wait_until("a pass",
                        [&] { return count_destaged_bytes(scenario) > initial_byte_count; });
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (!node.is_controller()) node.get_disks().front().get_options() = {30ms, 30ms};
    }
    const uint64_t previous_byte_count = count_destaged_bytes(scenario);
    scenario.write(0);
    scenario.run_for(kMaxDirtyAge);
    Scenario::require(count_destaged_bytes(scenario) > previous_byte_count, "a destaged block");
  };
  run_scenario({}, script, options);
}

TEST(DestagePressure, FollowsTheWrites) {
  constexpr uint64_t kSlotCount = 4096;
  constexpr uint64_t kStepBlockCount = 8;
  constexpr uint64_t kMaxBurstBlockCount = 128;
  ClusterOptions options = make_scenario_options();
  options.shard_cache_size = kSlotCount * kBlockSize;
  options.disk_size = 16 * options.shard_cache_size;
  options.control.base_slice_count = 64;
  const auto script = [](Scenario& scenario) {
    uint64_t destaged_size = 0;
    for (uint64_t step = 0; step < 3 * kSlotCount / 2 / kStepBlockCount; ++step) {
      scenario.write(0, step * kBlocksPerExtent, kStepBlockCount);
      scenario.run_for(kShortDelay / 3);
      const uint64_t previous_size = std::exchange(destaged_size, count_destaged_bytes(scenario));
      Scenario::require(destaged_size - previous_size <= kMaxBurstBlockCount * kBlockSize,
                        "no burst of destage");
    }
    // Three caches hold two copies of each block, and stay below 65%.
    Scenario::require(destaged_size > kSlotCount * kBlockSize * 21 / 40, "that destage keeps up");
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "pace_destage"), "script: expected no burst of destage");
}

}  // namespace
}  // namespace symblock::simulation
