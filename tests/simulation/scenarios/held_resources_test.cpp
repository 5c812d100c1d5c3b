// Unfinished requests that would hold all of a cache or of a connection.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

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
