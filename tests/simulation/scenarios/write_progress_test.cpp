// Concurrent writes across slices complete in time, without any fault.
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

// Returns false if a request is still pending after `timeout`.
bool wait_for_idle_hosts(Scenario& scenario, Duration timeout) {
  const auto is_idle = [](const SimulatedHost& host) {
    return host.get_pending_requests().empty();
  };
  return scenario.run_until([&] { return std::ranges::all_of(scenario.get_hosts(), is_idle); },
                            timeout);
}

constexpr uint64_t kSliceCount = 40;

void split_into_blocks(Scenario& scenario) {
  std::set<RoutingKey> keys;
  for (uint64_t block = kNextBlock + 1; block < kBlock + kSliceCount; ++block)
    keys.insert(scenario.get_key(block));
  scenario.propose(make_forced_split(keys));
  scenario.wait_until("each block has its own slice", [&] {
    return scenario.get_slice(kBlock + kSliceCount - 1).first_key == *keys.rbegin();
  });
}

// The writes end at the same block, and start at `anchor_count` different ones.
void run_overlapping_writes(bool splits_slice, uint64_t anchor_count, Scenario& scenario) {
  if (splits_slice) split_into_blocks(scenario);
  scenario.get_network().get_options().max_delay = 5ms;
  for (size_t index = 0; index < 128; ++index) {
    const uint64_t offset = index * 7 % anchor_count;
    scenario.submit(index % scenario.get_hosts().size(), RequestType::kWrite, kBlock + offset,
                    kSliceCount - offset);
  }
  if (!wait_for_idle_hosts(scenario, 30s)) throw SimulationFailure("timeout: a wait above 30 s");
  scenario.finish_scenario();
}

ClusterOptions make_overlap_options() {
  ClusterOptions options = make_scenario_options();
  options.host_count = 4;
  options.shard_cache_size = size_t{2} << 20;
  return options;
}

TEST(WriteProgress, OverlappingWritesAcrossManySlicesCompleteWithin30Seconds) {
  const ClusterOptions options = make_overlap_options();
  EXPECT_EQ(run_script(std::bind_front(run_overlapping_writes, false, 1), options, 1), "");
  const auto script = std::bind_front(run_overlapping_writes, true, 1);
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "pipeline_parts"), "timeout: a wait above 30 s");
}

TEST(WriteProgress, OverlappingWritesWithDifferentFirstSlicesCompleteWithin30Seconds) {
  const ClusterOptions options = make_overlap_options();
  const auto script = std::bind_front(run_overlapping_writes, true, 20);
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "undo_failed_speculation"),
            "timeout: a wait above 30 s");
}

TEST(WriteProgress, OverlappingWritesAbove1MiBAcrossManySlicesCompleteWithin30Seconds) {
  ClusterOptions options = make_overlap_options();
  options.shard_cache_size = size_t{64} << 20;
  const auto script = [](Scenario& scenario) {
    split_into_blocks(scenario);
    scenario.get_network().get_options().max_delay = 5ms;
    for (size_t index = 0; index < 128; ++index) {
      scenario.submit(index % scenario.get_hosts().size(), RequestType::kWrite, kBlock,
                      kBlocksPerExtent + kSliceCount);
    }
    if (!wait_for_idle_hosts(scenario, 30s)) throw SimulationFailure("timeout: a wait above 30 s");
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "pipeline_large_writes"), "timeout: a wait above 30 s");
}

// The product's timeouts.
ClusterOptions make_slow_link_options(uint32_t host_count) {
  return {
      .controller_count = 2,
      .pool_count = 2,
      .host_count = host_count,
      .shard_cache_size = size_t{64} << 20,
      .disk_size = uint64_t{1} << 30,
      .control = {.cluster_id = kClusterId, .base_slice_count = 64, .credential = kNodeCredential},
      .controller = {},
      .pool = {},
      .client = {}};
}

// Writes of 32 MiB at 1 Gbit/s, with both divided by 16. One host needs about 32 s for them.
TEST(WriteProgress, LargeWritesOfManyHostsUseTheRateOfASlowLink) {
  constexpr uint32_t kWriteCount = 48;
  constexpr uint64_t kBlockCount = uint64_t{2} * kBlocksPerExtent;
  const auto script = [](Scenario& scenario) {
    for (const SimulatedNode& node : scenario.get_nodes()) {
      if (node.is_controller()) scenario.get_network().set_ingress_speed(node.get_host(), 8 << 20);
    }
    for (size_t index = 0; index < kWriteCount; ++index) {
      scenario.submit(index % scenario.get_hosts().size(), RequestType::kWrite, index * kBlockCount,
                      kBlockCount);
    }
    const bool is_in_time = wait_for_idle_hosts(scenario, 45s);
    scenario.check_history();
    Scenario::require(is_in_time, "no wait above 45 s");
  };
  EXPECT_EQ(run_script(script, make_slow_link_options(kWriteCount), 1), "");
}

}  // namespace
}  // namespace symblock::simulation
