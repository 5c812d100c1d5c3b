// A request that waits for the pool delays no other volume, even in the same slice.
#include <gtest/gtest.h>

#include <functional>
#include <initializer_list>
#include <utility>

#include "base/test_hooks.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using RequestSubmitter = std::function<RequestPointer(Scenario&)>;

// One of two pool nodes is paused, so the request waits. Meanwhile another volume writes several
// times as many blocks as a cache has.
void overwrite_other_volume(Scenario& scenario, const RequestSubmitter& submit_request) {
  const Volume waiting_volume = scenario.volume;
  const RoutingKey slice_key = scenario.get_slice().first_key;
  scenario.write(0);
  scenario.use_new_volume(WritePolicy::kWriteBack);
  uint64_t block = kBlock;
  while (scenario.get_slice(block).first_key != slice_key) block += kBlocksPerExtent;
  scenario.write(0, block);

  SimulatedNode& replica = scenario.get_node("pool-1");
  replica.get_process().set_paused(true);
  const Volume other_volume = std::exchange(scenario.volume, waiting_volume);
  const RequestPointer request = submit_request(scenario);
  scenario.run_for(kShortDelay);
  scenario.wait_for_eviction(replica);
  scenario.volume = other_volume;
  const uint64_t slot_count = scenario.get_environment().options.shard_cache_size / kBlockSize;
  for (uint64_t index = 0; index < 2 * slot_count; ++index) {
    // Every eighth write also spans slices.
    scenario.write(0, block - 1, index % 8 == 0 ? 3 : 2);
  }
  scenario.read(1, block);
  Scenario::require(!request->is_complete, "that the request waits for a second disk");

  scenario.destroy_node(scenario.get_home(block));
  scenario.finish_scenario();
  scenario.wait_for(request);
  scenario.lose_all_caches();
}

void check_isolation(std::initializer_list<std::string_view> rules,
                     const RequestSubmitter& submit_request) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  options.shard_cache_size = size_t{256} << 10;
  const auto script = [&](Scenario& scenario) { overwrite_other_volume(scenario, submit_request); };
  for (const std::string_view rule : rules)
    run_scenario(rule, script, options, RuleKind::kLiveness);
}

TEST(VolumeIsolation, WaitingTrimDelaysNoOtherVolume) {
  check_isolation({"commit_per_volume", "mirror_commits_per_volume"},
                  [](Scenario& scenario) { return scenario.submit(0, RequestType::kTrim); });
}

TEST(VolumeIsolation, WaitingFuaWriteDelaysNoOtherVolume) {
  check_isolation({""}, [](Scenario& scenario) { return scenario.submit_fua_write(0); });
}

TEST(VolumeIsolation, WaitingFuaWriteDelaysNoPlainWriteOfItsVolume) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  for (const bool has_takeover : {false, true}) {
    const auto script = [&](Scenario& scenario) {
      SimulatedNode& replica = scenario.get_node("pool-1");
      replica.get_process().set_paused(true);
      const RequestPointer write = scenario.submit_fua_write(0);
      scenario.wait_for_eviction(replica);
      scenario.write(1, kBlock - 1);
      if (has_takeover) scenario.destroy_node(scenario.get_home());
      scenario.run_for(10 * kFailureTimeout);
      Scenario::require(!write->is_complete, "that the FUA write waits for a second disk");
      scenario.finish_scenario();
      scenario.lose_all_caches();
    };
    run_scenario({}, script, options);
    missing_rule = "commit_independent_records";
    run_scenario("cache_waiting_fua_write", script, options, RuleKind::kLiveness);
    missing_rule = {};
  }
}

TEST(VolumeIsolation, WaitingFuaWriteAcrossSlicesDelaysNoOtherVolume) {
  const auto submit_write = [](Scenario& scenario) {
    return scenario.submit_fua_write(0, kBlock, 2);
  };
  check_isolation({""}, submit_write);
  missing_rule = "cache_waiting_fua_write";
  check_isolation({"commit_per_volume"}, submit_write);
  missing_rule = {};
}

TEST(VolumeIsolation, RequestsThatCannotReachThePoolTakeNoCacheSpaceAndNoIntent) {
  check_isolation({"admit_only_with_pool"}, [](Scenario& scenario) {
    scenario.wait_for_eviction(scenario.get_node("pool-1"));
    scenario.refresh_host_maps();
    for (uint64_t extent = 0; extent < 64; ++extent) {
      scenario.submit(1, RequestType::kTrim, extent * kBlocksPerExtent + kBlock, 2);
      scenario.submit_fua_write(2, extent * kBlocksPerExtent + 8, 4);
    }
    return scenario.submit_fua_write(0);
  });
}

TEST(VolumeIsolation, WaitingFlushDelaysNoOtherVolume) {
  check_isolation({""}, [](Scenario& scenario) { return scenario.submit_flush(0); });
}

// The waiting requests exhaust their flow's credit, and the first of them holds its watermark.
TEST(VolumeIsolation, WaitingRequestsDelayNoOtherVolumeOfTheirSession) {
  constexpr uint32_t kWindowSize = 64;
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  options.client.request_id_window = kWindowSize;
  options.client.max_credit = kInitialCredit;
  const auto script = [](Scenario& scenario) {
    overwrite_other_volume(scenario, [](Scenario& self) {
      for (uint32_t index = 0; index < kWindowSize / 4; ++index) {
        self.submit(0, RequestType::kTrim);
        self.submit_flush(0);
      }
      return self.submit_fua_write(0);
    });
  };
  for (const std::string_view rule : {"request_ids_per_volume", "credits_per_volume"}) {
    run_scenario(rule, script, options, RuleKind::kLiveness);
  }
}

TEST(VolumeIsolation, WaitingTrimsDelayNoWriteToAnotherSlice) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  const auto script = [](Scenario& scenario) {
    uint64_t block = kNextBlock;
    while (scenario.get_slice(block).first_key == scenario.get_slice().first_key ||
           &scenario.get_home(block) != &scenario.get_home()) {
      block += kBlocksPerExtent;
    }
    scenario.write(0, block);
    SimulatedNode& replica = scenario.get_node("pool-1");
    replica.get_process().set_paused(true);
    scenario.wait_for_eviction(replica);
    for (int index = 0; index < 200; ++index) scenario.submit(0, RequestType::kTrim);
    scenario.write(0, block);
    scenario.finish_scenario();
  };
  run_scenario("pending_replies", script, options, RuleKind::kLiveness);
}

}  // namespace
}  // namespace symblock::simulation
