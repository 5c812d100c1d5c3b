// Writes complete behind a long round trip, and through a forwarder whose link stays full.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

ClusterOptions make_slow_path_options(uint32_t host_count) {
  ClusterOptions options = make_scenario_options();
  options.host_count = host_count;
  options.shard_cache_size = size_t{64} << 20;
  options.control.failure_timeout = options.controller.failure_timeout =
      options.pool.failure_timeout = 2s;
  options.client = {};
  return options;
}

// A new connection needs three round trips.
TEST(SlowPath, HostWithARoundTripOfTwoSecondsCompletesItsWrites) {
  for (const uint64_t block_count : {1, 256}) {
    const auto script = [&](Scenario& scenario) {
      scenario.get_network().set_link_speed(scenario.get_host(0).get_name(), 1s, 0);
      scenario.write(1, kBlock, block_count);
      const RequestPointer write = scenario.submit(0, RequestType::kWrite, kBlock, block_count);
      Scenario::require(scenario.run_until([&] { return write->is_complete; }, 60s),
                        "the write within 60 s");
      scenario.finish_scenario();
    };
    const ClusterOptions options = make_slow_path_options(2);
    EXPECT_EQ(run_script(script, options, 1), "");
    EXPECT_EQ(run_script(script, options, 1, "messenger.restart_handshake_timeout"),
              "script: expected the write within 60 s");
  }
}

// No host reaches the home. The others' small writes keep both forwarders' links to it full.
TEST(SlowPath, LargeWriteGetsItsTurnAtAForwarder) {
  constexpr uint32_t kHostCount = 65;
  const auto script = [](Scenario& scenario) {
    const SimulatedNode& home = scenario.get_home();
    for (size_t index = 0; index < kHostCount; ++index) {
      scenario.get_network().block(scenario.get_host(index).get_name(), home.get_host());
      scenario.write(index, index);
    }
    scenario.get_network().set_ingress_speed(home.get_host(), 16 << 20);
    const Volume large_volume = scenario.volume;
    scenario.use_new_volume(WritePolicy::kWriteBack);
    std::vector<uint64_t> first_blocks;
    for (uint64_t block = 0; first_blocks.size() < kHostCount; block += kBlocksPerExtent) {
      if (&scenario.get_home(block) == &home) first_blocks.push_back(block);
    }
    uint64_t write_count = 0;
    std::function<void(size_t)> submit_small_write = [&](size_t index) {
      scenario
          .submit(index, RequestType::kWrite, first_blocks[index] + write_count++ % 16 * 16, 16)
          ->callback = [&, index](const HostRequest&) {
        if (submit_small_write) submit_small_write(index);
      };
    };
    for (size_t index = 1; index < kHostCount; ++index) {
      for (int depth = 0; depth < 48; ++depth) submit_small_write(index);
      // The hosts then retry at different times.
      scenario.run_for(310us);
    }
    const ClientMetrics& metrics = scenario.get_host(0).get_client().get_metrics();
    const uint64_t retry_count = metrics.retry_count;
    for (int index = 0; index < 3; ++index) {
      scenario.run_for(1003ms);
      const RequestPointer write = make_request(RequestType::kWrite, large_volume, 0, kExtentSize);
      scenario.get_host(0).submit(write);
      scenario.wait_for(write);
    }
    Scenario::require(metrics.retry_count == retry_count, "no refusal of a large write");
    submit_small_write = nullptr;
    scenario.end_faults();
  };
  EXPECT_EQ(run_script(script, make_slow_path_options(kHostCount), 1), "");
  EXPECT_EQ(run_script(script, make_slow_path_options(kHostCount), 1, "forward_in_turn"),
            "script: expected no refusal of a large write");
}

}  // namespace
}  // namespace symblock::simulation
