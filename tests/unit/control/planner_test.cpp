#include <set>

#include "map/map_health.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

struct ShardCounts {
  uint32_t home_count = 0;
  uint32_t copy_count = 0;
  std::set<ShardId> partners;
};

std::map<ShardId, ShardCounts> count_slices(const ClusterMap& map) {
  std::map<ShardId, ShardCounts> counts;
  for (const Node* node : map.list_up_nodes(NodeRole::kController)) {
    for (uint32_t index = 0; index < node->shard_count; ++index) counts[{node->id, index}];
  }
  for (const Slice& slice : map.get_slices()) {
    ++counts[slice.home->shard].home_count;
    ++counts[slice.home->shard].copy_count;
    if (!slice.mirror) continue;
    ++counts[slice.mirror->shard].copy_count;
    counts[slice.home->shard].partners.insert(slice.mirror->shard);
    counts[slice.mirror->shard].partners.insert(slice.home->shard);
  }
  return counts;
}

// Expects a healthy map in which no shard's count differs from the mean by more than `tolerance`.
void expect_even_layout(const ClusterMap& map, double tolerance) {
  const HealthSummary summary = summarize_health(map);
  ASSERT_EQ(summary.health, Health::kOk);
  const auto counts = count_slices(map);
  const double mean = static_cast<double>(summary.slice_count) / counts.size();
  for (const auto& [shard, count] : counts) {
    EXPECT_NEAR(count.home_count, mean, tolerance * mean);
    EXPECT_NEAR(count.copy_count, 2 * mean, 2 * tolerance * mean);
  }
}

TEST(PlannerTest, FirstPlacementWaitsForTheExpectedNodes) {
  MapBuilder builder;
  builder.options.expected_node_count = 6;
  builder.admit_cluster(2);
  EXPECT_FALSE(builder.plan({.has_recent_admission = true}));
  EXPECT_TRUE(builder.plan({.has_recent_admission = false}));
}

TEST(PlannerTest, FirstPlacementIsEvenAfterTwoVersions) {
  MapBuilder builder(4096);
  builder.admit_cluster(8, 2);
  EXPECT_EQ(builder.converge(), 2);
  expect_even_layout(builder.get_map(), 0.02);
  for (const auto& [shard, count] : count_slices(builder.get_map())) {
    EXPECT_EQ(count.partners.size(), 2);
  }
}

TEST(PlannerTest, TakeoverNeedsOneVersionAndThenSpreadsOverAllSurvivors) {
  MapBuilder builder(4096);
  builder.admit_cluster(8, 2);
  builder.converge();
  builder.commit([&](MapEditor& editor) {
    evict_node(editor, 3);
    plan_placement(editor, builder.options, {.has_recent_admission = true});
  });
  const HealthSummary summary = summarize_health(builder.get_map());
  EXPECT_EQ(summary.without_home_count, 0);
  EXPECT_EQ(summary.syncing_count, summary.unmirrored_count);
  // One more version evens out the homes, before any copy has finished.
  builder.plan();
  for (const auto& [shard, count] : count_slices(builder.get_map())) {
    EXPECT_LE(count.home_count, 1.05 * 4096 / 14);
  }
  builder.load_model.add_round(builder.get_map(), {});
  builder.converge();
  expect_even_layout(builder.get_map(), builder.options.planner.balancer.tolerance);
}

TEST(PlannerTest, RejoinedControllerGetsItsShareWithoutASingleCopy) {
  MapBuilder builder(4096);
  builder.admit_cluster(8, 2);
  builder.converge();
  builder.evict("c3");
  builder.converge();
  builder.restart("c3", true);
  uint32_t copy_count = 0;
  while (builder.plan()) {
    const HealthSummary summary = summarize_health(builder.get_map());
    EXPECT_EQ(summary.health, Health::kOk);
    EXPECT_LE(summary.syncing_count, 16 * builder.options.planner.max_moves_per_shard);
    copy_count += summary.syncing_count;
    builder.finish_shard_work();
  }
  expect_even_layout(builder.get_map(), 0.04);
  // Its share is 1024 copies, and 293 of them come from pairs that include none of its partners.
  EXPECT_LT(copy_count, 1.1 * (1024 + 293));
}

TEST(PlannerTest, ControllersThatRejoinInTurnShareEquallyWithTheirPartners) {
  MapBuilder builder(1024);
  builder.admit_cluster(8);
  builder.converge();
  for (const char* name : {"c3", "c5"}) {
    builder.evict(name);
    builder.converge();
    builder.restart(name, true);
    builder.converge();
  }
  for (const auto& [shard, count] : count_slices(builder.get_map())) {
    ASSERT_EQ(count.partners.size(), 4);
    const auto is_shared = [&](const Slice& slice) {
      return has_copy_on_node(slice, shard.node) &&
             has_copy_on_node(slice, count.partners.begin()->node);
    };
    // Each of the 16 pairs has 64 slices on average.
    EXPECT_NEAR(std::ranges::count_if(builder.get_map().get_slices(), is_shared), 64, 13);
  }
}

TEST(PlannerTest, EmptyControllerDoesNotReceiveMostOfARepair) {
  for (const char* victim : {"c1", "c2", "c4", "c5", "c6", "c7", "c8"}) {
    MapBuilder builder(1024);
    builder.admit_cluster(8);
    builder.converge();
    builder.evict("c3");
    builder.converge();
    builder.restart("c3", true);
    builder.evict(victim);
    builder.plan({.has_recent_admission = true});
    const auto is_received = [&](const Slice& slice) {
      return slice.syncing && slice.syncing->shard.node == builder.get_node("c3").id;
    };
    // At worst, it is one of the two partners of both homes that copy.
    EXPECT_LT(std::ranges::count_if(builder.get_map().get_slices(), is_received),
              summarize_health(builder.get_map()).syncing_count / 2);
  }
}

TEST(PlannerTest, DrainingControllerIsEmptied) {
  MapBuilder builder(256);
  builder.admit_cluster(4, 2);
  builder.converge();
  for (const char* name : {"c1", "c2"}) {
    builder.run_transition(
        [&](MapEditor& editor) { return set_node_draining(editor, name, true); });
  }
  builder.converge();
  for (const char* name : {"c1", "c2"}) {
    EXPECT_EQ(
        builder.run_transition([&](MapEditor& editor) { return remove_node(editor, name, false); }),
        0);
  }
  expect_even_layout(builder.get_map(), 0.05);
}

TEST(PlannerTest, RestartAfterAStopIsEvenAfterTwoVersions) {
  MapBuilder builder(1024);
  builder.admit_cluster(4, 2);
  builder.converge();
  builder.commit(stop_cluster);
  builder.converge();
  for (const char* name : {"c1", "c2", "c3", "c4"}) {
    builder.restart(name, true);
    builder.plan({.has_recent_admission = true, .should_balance = true});
  }
  EXPECT_EQ(builder.converge(), 1);
  expect_even_layout(builder.get_map(), 0.02);
}

TEST(PlannerTest, LargeClusterKeepsFewPartners) {
  MapBuilder builder(4096);
  builder.admit_cluster(64, 2);
  builder.converge();
  expect_even_layout(builder.get_map(), 0.15);
  builder.evict("c9");
  builder.converge();
  builder.restart("c9");
  builder.converge();
  expect_even_layout(builder.get_map(), 0.15);
  for (const auto& [shard, count] : count_slices(builder.get_map())) {
    EXPECT_EQ(count.partners.size(), 2);
  }
}

TEST(PlannerTest, OneFailureDomainGivesNoMirrors) {
  MapBuilder builder;
  builder.admit_cluster(1);
  Node node = make_test_node("c2", NodeRole::kController, 1);
  node.failure_domain = "c1";
  builder.admit(node);
  builder.converge();
  EXPECT_EQ(summarize_health(builder.get_map()).unmirrored_count, 64);
}

}  // namespace
}  // namespace symblock
