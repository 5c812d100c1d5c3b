// Destage makes progress under any load.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

TEST(DestageAge, HoldsWhileOtherVolumesSaturateThePoolWithFlushes) {
  constexpr size_t kWriterCount = 48;
  constexpr Duration kMaxDirtyAge = 1s;
  ClusterOptions options = make_scenario_options();
  options.controller_count = options.pool_count = 2;
  options.shard_cache_size = size_t{128} << 20;
  options.disk_size = uint64_t{1} << 30;
  options.controller.max_dirty_age = kMaxDirtyAge;
  const auto script = [&](Scenario& scenario) {
    std::vector<std::pair<Volume, RequestPointer>> writers;
    for (; writers.size() < kWriterCount; scenario.use_new_volume(WritePolicy::kWriteBack)) {
      writers.emplace_back(scenario.volume, scenario.submit_flush(1));
    }
    const Volume idle_volume = scenario.volume;
    for (const size_t index : {0, 1}) {
      scenario.get_replica(index).get_disks().front().get_options() = {20ms, 20ms};
    }
    const auto run_writers = [&](Duration duration) {
      for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
        for (auto& [volume, request] : writers) {
          if (!request->is_complete) continue;
          scenario.volume = volume;
          request = request->type == RequestType::kWrite
                        ? scenario.submit_flush(1)
                        : scenario.submit(1, RequestType::kWrite, 0, kBlocksPerExtent);
        }
        scenario.run_for(1ms);
      }
      scenario.volume = idle_volume;
    };
    scenario.write(0);
    scenario.wait_until("the volume may cache writes", [&] {
      return scenario.get_map()->find_volume(idle_volume.id)->mark == DirtyMark::kSet;
    });
    scenario.refresh_host_maps();
    run_writers(kMaxDirtyAge / 4);
    scenario.write(0, kNextBlock);
    run_writers(kMaxDirtyAge * 14 / 10);
    Scenario::require(scenario.get_replica(0).get_metrics().front().used_bytes ==
                          kWriterCount * kExtentSize + 2 * size_t{kBlockSize},
                      "that the idle volume is destaged");
  };
  EXPECT_EQ(run_script(script, options, 1), "");
}

}  // namespace
}  // namespace symblock::simulation
