// Slot headers, and completion records that are many compared with a cache or a frame.
#include <gtest/gtest.h>

#include "base/test_hooks.hpp"
#include "cache/cache_file.hpp"
#include "cache/slot_arena.hpp"
#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/expected_failure.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

TEST(CacheMetadata, FlippedChecksumBitInTheOnlyCacheIsCorrected) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    home.kill();
    scenario.destroy_node(mirror);
    for (StoredSlot& slot : locate_slots(get_shard_region(home.get_cache(), 1, 0))) {
      slot.checksum ^= 1U << 7;
    }
    scenario.end_faults();
    scenario.read(1);
    scenario.finish_scenario();
  });
}

// Returns the largest share of any cache that pages of cells take.
size_t get_max_cell_percentage(Scenario& scenario) {
  size_t percentage = 0;
  for (const SimulatedNode& node : scenario.get_nodes()) {
    if (!node.is_controller()) continue;
    const std::span<StoredSlot> slots = locate_slots(get_shard_region(node.get_cache(), 1, 0));
    const size_t page_count = std::ranges::count(
        slots, SlotState::kCells, [](const StoredSlot& slot) { return slot.tag.get_kind(); });
    percentage = std::max(percentage, 100 * page_count / slots.size());
  }
  return percentage;
}

// Each host has FUA writes that wait for the pool, and so keep its watermarks from advancing.
void fill_cache_with_completion_records(Scenario& scenario) {
  SimulatedNode& spare_node = scenario.get_spare_node(NodeRole::kPool);
  SimulatedNode& replica = scenario.get_replica(0);
  scenario.write(0);
  for (SimulatedNode* node : {&spare_node, &replica}) node->kill();
  for (const SimulatedNode* node : {&spare_node, &replica}) scenario.wait_for_eviction(*node);
  bool is_stalled = false;
  for (size_t round = 0; round < 2000 && !is_stalled; ++round) {
    RequestPointer write;
    for (size_t host_index = 0; host_index < 3; ++host_index) {
      if (round % 64 == 0) scenario.submit_fua_write(host_index, round / 64 * kBlocksPerExtent);
      for (uint64_t block = 0; block < 4; ++block) {
        write = scenario.submit(host_index, RequestType::kWrite, block * kBlocksPerExtent);
      }
    }
    for (int count = 0; count < 200 && !write->is_complete; ++count) scenario.run_for(1ms);
    is_stalled = !write->is_complete;
  }
  Scenario::require(is_stalled, "that the completion records reach their limit");
  Scenario::require(get_max_cell_percentage(scenario) <= 55, "space for the oldest writes");
}

TEST(CacheMetadata, WritesResumeAfterCompletionRecordsHaveFilledACache) {
  const auto script = [](Scenario& scenario) {
    fill_cache_with_completion_records(scenario);
    scenario.end_faults();
    for (size_t host_index = 0; host_index < 3; ++host_index) scenario.restart_host(host_index);
    scenario.open_volume(scenario.get_host(0), scenario.volume);
    scenario.wait_until("the pages are released",
                        [&] { return get_max_cell_percentage(scenario) < 10; });
    scenario.write(0, 0, 72);
    scenario.finish_scenario();
  };
  const ClusterOptions options = make_scenario_options();
  run_scenario("cache.release_cell_pages", script, options, RuleKind::kLiveness);
  missing_rule = "limit_mirrored_completion_records";
  EXPECT_EQ(run_script(script, options, 1, "limit_completion_records"),
            "script: expected space for the oldest writes");
  missing_rule = {};
}

// Expected to fail: the records stay until their sessions are closed or expire.
TEST(CacheMetadata, CompletionRecordsOfExitedLibraryProcessesAreReleased) {
  const auto script = [](bool closes_sessions, Scenario& scenario) {
    for (size_t host_index = 0; host_index < 3; ++host_index) {
      scenario.get_host(host_index).enable_library_mode(host_index + 1);
      scenario.restart_host(host_index);
      scenario.open_volume(scenario.get_host(host_index), scenario.volume);
    }
    fill_cache_with_completion_records(scenario);
    AdminRequest close_request{.operation = AdminOperation::kCloseSessions};
    for (SimulatedHost& host : scenario.get_hosts()) {
      close_request.ids.push_back(host.get_session_id());
      host.kill();
    }
    for (SimulatedNode& node : scenario.get_nodes()) node.start();
    scenario.wait_for_redundancy();
    if (closes_sessions) scenario.run_admin_request(close_request);
    scenario.run_for(kLivenessTimeout);
    const size_t percentage = get_max_cell_percentage(scenario);
    Scenario::require(percentage < 10,
                      fmt::format("cells below 10% of a cache, not {}%", percentage));
  };
  EXPECT_EQ(run_script(std::bind_front(script, true), make_scenario_options(), 1), "");
  expect_known_failure("cells below 10%", std::bind_front(script, false), make_scenario_options());
}

TEST(CacheMetadata, CompletionRecordsOfLargerCachesDoNotFillAMirror) {
  const auto script = [](Scenario& scenario) {
    // This controller is alone in its failure domain, and so has a copy of every slice.
    scenario.get_environment().options.shard_cache_size = make_scenario_options().shard_cache_size;
    SimulatedNode& small_node = scenario.get_node("controller-2");
    scenario.destroy_node(small_node);
    scenario.end_faults();
    for (uint64_t block = 0; block < 4 * kBlocksPerExtent; block += kBlocksPerExtent) {
      if (&scenario.get_home(block) != &small_node) continue;
      scenario.propose(make_forced_swap(scenario.get_key(block)));
      scenario.wait_until("the swap", [&] { return &scenario.get_home(block) != &small_node; });
    }
    fill_cache_with_completion_records(scenario);
    scenario.finish_scenario();
  };
  ClusterOptions options = make_scenario_options();
  options.domain_count = 2;
  options.shard_cache_size *= 64;
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "limit_mirrored_completion_records"),
            "script: expected space for the oldest writes");
}

// Expected to fail: a slice copy brings its completion records, whatever the target's limit is.
TEST(CacheMetadata, CopiedCompletionRecordsLeaveSpaceForWrites) {
  const auto script = [](bool is_new_cache_small, Scenario& scenario) {
    fill_cache_with_completion_records(scenario);
    for (SimulatedHost& host : scenario.get_hosts()) host.kill();
    if (is_new_cache_small) scenario.get_environment().options.shard_cache_size /= 4;
    scenario.destroy_node(scenario.get_node("controller-2"));
    for (SimulatedNode& node : scenario.get_nodes()) node.start();
    scenario.run_for(kLivenessTimeout);
    const size_t percentage = get_max_cell_percentage(scenario);
    Scenario::require(percentage <= 55,
                      fmt::format("cells in at most 55% of a cache, not {}%", percentage));
  };
  ClusterOptions options = make_scenario_options();
  options.domain_count = 2;
  options.shard_cache_size *= 4;
  EXPECT_EQ(run_script(std::bind_front(script, false), options, 1), "");
  expect_known_failure("cells in at most 55%", std::bind_front(script, true), options);
}

// Expected to fail: a load from the pool needs space for all completion records of its slice.
TEST(CacheMetadata, SlicesLoadAlthoughTheirCompletionRecordsExceedTheCaches) {
  const auto script = [](bool closes_sessions, Scenario& scenario) {
    fill_cache_with_completion_records(scenario);
    AdminRequest close_request{.operation = AdminOperation::kCloseSessions};
    for (SimulatedHost& host : scenario.get_hosts()) {
      close_request.ids.push_back(host.get_session_id());
      host.kill();
    }
    for (SimulatedNode& node : scenario.get_nodes()) node.start();
    scenario.wait_for_redundancy();
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    scenario.get_environment().options.shard_cache_size /= 8;
    for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
    for (SimulatedNode& node : scenario.get_nodes()) node.start();
    scenario.run_for(20 * kFailureTimeout);
    if (closes_sessions) scenario.run_admin_request(close_request);
    scenario.wait_for_redundancy();
  };
  ClusterOptions options = make_scenario_options();
  options.shard_cache_size *= 2;
  EXPECT_EQ(run_script(std::bind_front(script, true), options, 1), "");
  expect_known_failure("timeout", std::bind_front(script, false), options);
}

TEST(CacheMetadata, HomesAndReplicasAssembleRepliesOfManyPages) {
  const auto script = [](Scenario& scenario) {
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    for (size_t host_index = 0; host_index < 3; ++host_index) scenario.write(host_index, kBlock, 2);
    scenario.destroy_node(scenario.get_replica(0));
    scenario.end_faults();
    scenario.empty_caches();
    scenario.write(0);
    scenario.finish_scenario();
  };
  ClusterOptions options = make_scenario_options();
  options.pool.reply_page_size = 24;
  run_scenario({}, script, options);
}

}  // namespace
}  // namespace symblock::simulation
