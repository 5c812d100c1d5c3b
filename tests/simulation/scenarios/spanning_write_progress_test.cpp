// A write that spans slices gets its turn beside other bulk writes.
#include <gtest/gtest.h>

#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

TEST(SpanningWrite, DoesNotStarveBesideAlignedBulkWrites) {
  constexpr uint64_t kWriterCount = 32;
  ClusterOptions options = make_scenario_options();
  options.controller_count = 2;
  options.host_count = kWriterCount + 1;
  options.shard_cache_size = size_t{128} << 20;
  options.disk_size = uint64_t{1} << 30;
  const auto script = [](Scenario& scenario) {
    const Volume spanning_volume = scenario.volume;
    SimulatedNode& mirror = scenario.get_mirror();
    std::vector<std::pair<Volume, RequestPointer>> writers;
    while (writers.size() < kWriterCount) {
      scenario.use_new_volume(WritePolicy::kWriteBack);
      writers.emplace_back(scenario.volume, scenario.submit_flush(1));
    }
    RequestPointer write;
    for (uint64_t write_count = 0; !write || !write->is_complete;) {
      // A slow mirror lets the writes queue in the home.
      for (const bool is_paused : {true, false}) {
        mirror.get_process().set_paused(is_paused);
        scenario.run_for(is_paused ? 5000us : 200us);
      }
      for (size_t index = 0; index < writers.size(); ++index) {
        auto& [volume, request] = writers[index];
        if (!request->is_complete) continue;
        scenario.volume = volume;
        uint64_t block = 0;
        while (&scenario.get_home(block) == &mirror) block += kBlocksPerExtent;
        request = scenario.submit(index + 1, RequestType::kWrite, block, kBlocksPerExtent);
        // Small requests keep the limit of bulk records low.
        scenario.submit(2, RequestType::kRead, block);
        ++write_count;
      }
      scenario.volume = spanning_volume;
      if (!write && write_count > 2 * kWriterCount) {
        write = scenario.submit(0, RequestType::kWrite, kBlock, uint64_t{8} * kBlocksPerExtent);
      }
      Scenario::require(write_count < 14 * kWriterCount, "that the write gets its turn");
    }
  };
  EXPECT_EQ(run_script(script, options, 1), "");
  run_with_unstaged_writes([&] {
    EXPECT_EQ(run_script(script, options, 1), "");
    EXPECT_EQ(run_script(script, options, 1, "run_blocked_homes_first"),
              "script: expected that the write gets its turn");
  });
}

}  // namespace
}  // namespace symblock::simulation
