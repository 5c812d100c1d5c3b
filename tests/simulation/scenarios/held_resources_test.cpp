// Unfinished requests that would hold all of a cache or of a connection.
#include <gtest/gtest.h>

#include "base/test_hooks.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

TEST(HeldResources, LocksOfManyTrimsDoNotFillTheSmallestCache) {
  const auto script = [](Scenario& scenario) {
    constexpr uint64_t kTrimCount = 400;
    // This controller is alone in its failure domain, and so has a copy of every slice.
    scenario.get_environment().options.shard_cache_size = size_t{256} << 10;
    scenario.destroy_node(scenario.get_node("controller-2"));
    scenario.end_faults();
    scenario.volume =
        scenario.create_volume("large", kTrimCount * kMaxRequestSize, WritePolicy::kWriteBack);
    scenario.open_volume(scenario.get_host(0), scenario.volume);
    constexpr uint64_t kBlockCount = kMaxRequestSize / kBlockSize;
    std::vector<RequestPointer> trims(kTrimCount);
    for (uint64_t index = 0; index < kTrimCount; ++index) {
      trims[index] = scenario.submit(0, RequestType::kTrim, index * kBlockCount, kBlockCount);
    }
    for (const RequestPointer& trim : trims) scenario.wait_for(trim);
  };
  ClusterOptions options = make_scenario_options();
  options.domain_count = 2;
  options.shard_cache_size = size_t{128} << 20;
  options.disk_size = uint64_t{1} << 30;
  EXPECT_EQ(run_script(script, options, 1), "");
  missing_rule = "limit_mirrored_completion_records";
  // Otherwise the full mirror is sent all locks at each reconnection, which takes minutes to
  // simulate.
  masking_rule = "pipeline_parts";
  EXPECT_TRUE(
      run_script(script, options, 1, "limit_intents_by_smallest_cache").starts_with("timeout"));
  missing_rule = {};
  masking_rule = {};
}

TEST(HeldResources, WritesThatWaitForThePoolLeaveCreditForOtherVolumes) {
  const auto script = [](Scenario& scenario) {
    const Volume other_volume = scenario.volume;
    const SimulatedNode& home = scenario.get_home();
    scenario.write(0);
    scenario.get_node("pool-1").kill();
    scenario.wait_for_eviction(scenario.get_node("pool-1"));
    std::array<RequestPointer, 2> writes;
    for (RequestPointer& write : writes) {
      scenario.use_new_volume(WritePolicy::kWriteBack);
      uint64_t block = 0;
      while (&scenario.get_home(block) != &home) block += kBlocksPerExtent;
      write = scenario.submit_fua_write(0, block, kMaxRequestSize / kBlockSize);
    }
    scenario.run_for(kShortDelay);
    scenario.volume = other_volume;
    scenario.write(0, 0, 32);
    scenario.end_faults();
    for (const RequestPointer& write : writes) scenario.wait_for(write);
  };
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  options.shard_cache_size = size_t{128} << 20;
  options.disk_size = uint64_t{1} << 30;
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_TRUE(run_script(script, options, 1, "return_waiting_requests").starts_with("timeout"));
}

}  // namespace
}  // namespace symblock::simulation
