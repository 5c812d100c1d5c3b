// The ring of partners through failures and rejoins, with dirty data and concurrent writes.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/test_hooks.hpp"
#include "map/move_transitions.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

constexpr uint32_t kControllerCount = 12;
constexpr uint32_t kSliceCount = 512;
constexpr uint64_t kLoadedExtentCount = 32;

ClusterOptions make_ring_options() {
  ClusterOptions options;
  options.controller_count = kControllerCount;
  options.control.base_slice_count = kSliceCount;
  return options;
}

// Whether `shard_count` shards have four peers each and at most 1.1 times the mean home count.
bool is_balanced_ring(const ClusterMap& map, size_t shard_count) {
  std::map<ShardId, std::set<ShardId>> peers;
  std::map<ShardId, size_t> home_counts;
  for (const Slice& slice : map.get_slices()) {
    if (!is_steady(slice)) return false;
    peers[slice.home->shard].insert(slice.mirror->shard);
    peers[slice.mirror->shard].insert(slice.home->shard);
    ++home_counts[slice.home->shard];
  }
  return peers.size() == shard_count && std::ranges::all_of(peers, [&](const auto& entry) {
           return entry.second.size() == 4 &&
                  home_counts[entry.first] * shard_count <= kSliceCount * 11 / 10;
         });
}

void submit_writes(Scenario& scenario) {
  for (uint64_t extent = 0; extent < kLoadedExtentCount; ++extent) {
    scenario.submit(0, RequestType::kWrite, extent * kBlocksPerExtent);
  }
}

// Destroys a controller during writes, and returns it once a chain of swaps has been planned.
SimulatedNode& start_swap_chain(Scenario& scenario) {
  scenario.volume =
      scenario.create_volume("wide", kLoadedExtentCount * kExtentSize, WritePolicy::kWriteBack);
  for (SimulatedHost& host : scenario.get_hosts()) scenario.open_volume(host, scenario.volume);
  while (scenario.get_map()->find_volume(scenario.volume.id)->mark != DirtyMark::kSet) {
    scenario.write(0);
    scenario.run_for(kShortDelay);
  }
  submit_writes(scenario);
  scenario.wait_for_requests();
  submit_writes(scenario);
  SimulatedNode& victim = scenario.get_home();
  scenario.destroy_node(victim);
  scenario.wait_for_eviction(victim);
  scenario.wait_for_probe("balancer.swap_chain");
  return victim;
}

void wait_for_ring(Scenario& scenario, size_t shard_count) {
  submit_writes(scenario);
  scenario.poll_until("the ring is closed and balanced",
                      [&] { return is_balanced_ring(*scenario.get_map(), shard_count); });
}

TEST(Partners, RingClosesAfterACrashAndOpensForTheRejoin) {
  const auto script = [](Scenario& scenario) {
    SimulatedNode& victim = start_swap_chain(scenario);
    wait_for_ring(scenario, kControllerCount - 1);
    victim.start();
    wait_for_ring(scenario, kControllerCount);
    scenario.finish_scenario();
  };
  run_scenario("", script, make_ring_options());
}

TEST(Partners, SuccessorOfAFailedPlannerSwapsWithinOneLoadRound) {
  const ClusterOptions options = make_ring_options();
  const Duration round_interval = options.control.planner.balancer.round_interval;
  const auto script = [&](Scenario& scenario) {
    scenario.run_for(options.control.startup_timeout + 5 * round_interval);
    const NodeId planner_id = scenario.get_map()->list_up_nodes(NodeRole::kController).front()->id;
    SimulatedNode& planner = scenario.get_node(ShardId{planner_id, 0});
    test_hooks.probe_counts.erase("balancer.swap_chain");
    scenario.destroy_node(planner);
    scenario.wait_for_eviction(planner);
    scenario.run_for(round_interval);
    Scenario::require(test_hooks.probe_counts.contains("balancer.swap_chain"),
                      "a chain of swaps was planned");
    scenario.finish_scenario();
  };
  run_scenario("", script, options);
}

// Returns the swaps of an eviction's map version, or of the version that follows it.
size_t count_takeover_swaps(bool is_eviction, std::string_view disabled_rule, uint64_t seed = 1) {
  ClusterOptions options = make_ring_options();
  options.control.monitored_node_count = 2 * kControllerCount;
  std::optional<size_t> swap_count;
  const auto script = [&](Scenario& scenario) {
    // In the epoch of its "in sync", no slice needs a report for a swap.
    scenario.propose([](MapEditor& editor) -> Result<void> {
      for (const RoutingKey key : editor.select_slices(is_steady)) editor.edit_slice(key);
      return {};
    });
    scenario.run_for(options.control.startup_timeout +
                     5 * options.control.planner.balancer.round_interval);
    const NodeId victim_id = scenario.get_map()->list_up_nodes(NodeRole::kController).back()->id;
    scenario.set_map_observer([&, victim_id](const ClusterMap& previous, const ClusterMap& map) {
      if (swap_count || (is_eviction ? map : previous).is_node_up(victim_id)) return;
      swap_count = std::ranges::count_if(map.get_slices(), [&](const Slice& slice) {
        return slice.mirror &&
               slice.mirror->shard == previous.get_slice(slice.first_key).home->shard;
      });
    });
    scenario.destroy_node(scenario.get_node(ShardId{victim_id, 0}));
    scenario.wait_until("a version follows the eviction", [&] { return swap_count.has_value(); });
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, options, seed, disabled_rule), "");
  return swap_count.value_or(0);
}

constexpr size_t kMinSwapCount = kSliceCount / kControllerCount / 2;

TEST(Partners, EvictionOfAnExitedControllerSwapsWithoutTheHomesReports) {
  size_t missed_count = 0;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    EXPECT_GE(count_takeover_swaps(/*is_eviction=*/true, {}, seed), kMinSwapCount);
    missed_count += count_takeover_swaps(true, "control.await_planner", seed) == 0 ? 1 : 0;
  }
  EXPECT_GT(missed_count, 0);
  EXPECT_EQ(count_takeover_swaps(true, "control.swap_at_takeover"), 0);
}

TEST(Partners, VersionAfterAnEvictionWithoutSwapsHasThem) {
  EXPECT_GE(count_takeover_swaps(/*is_eviction=*/false, "control.swap_in_eviction"), kMinSwapCount);
}

TEST(Partners, PartnerOfTheVictimCrashesDuringTheSwaps) {
  const auto script = [](Scenario& scenario) {
    start_swap_chain(scenario);
    submit_writes(scenario);
    scenario.get_home().kill();
    scenario.end_faults();
    wait_for_ring(scenario, kControllerCount);
    scenario.finish_scenario();
  };
  run_scenario("", script, make_ring_options());
}

}  // namespace
}  // namespace symblock::simulation
