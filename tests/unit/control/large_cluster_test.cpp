// The database's load and the evictions in a cluster of many nodes. All times are simulated.
#include <gmock/gmock.h>

#include "base/test_hooks.hpp"
#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

class LargeClusterTest : public testing::Test, public ControlCluster {
 protected:
  ~LargeClusterTest() override { test_hooks.disabled_rule = {}; }

  [[nodiscard]] const std::string& get_planner_name() const {
    return get_map().list_up_nodes(NodeRole::kController).front()->name;
  }

  void block_link(const std::string& first, const std::string& second, Duration duration) {
    network.block(first, second);
    world.run_for(duration);
    network.unblock(first, second);
  }

  // Each outage is short enough for the previous ones to explain it.
  void run_growing_link_outages() {
    start_cluster();
    for (const Duration duration : {400ms, 1000ms, 2000ms}) {
      block_link("c2", "c3", duration);
      world.run_for(500ms);
    }
  }

  // The other nodes cannot report the new copies, so the repair lasts.
  void break_link_during_repair(Duration duration) {
    start_cluster(6);
    for (auto& [name, node] : nodes) node->has_unfinished_copy = true;
    kill_node("c1");
    world.run_for(100ms);
    block_link("c2", "c3", duration);
  }

  // Every node has seen a silence of 0.4 s when a partner of a failed controller is silent for 1 s.
  void isolate_only_copy_on_lossy_network() {
    start_cluster(6);
    for (auto& [name, node] : nodes) node->has_unfinished_copy = true;
    for (const char* name : {"p1", "p2"}) isolate_node(name, 300ms);
    kill_node("c1");
    world.run_for(100ms);
    const auto slices = get_map().get_slices();
    const auto slice =
        std::ranges::find_if(slices, [](const Slice& entry) { return !entry.mirror; });
    isolate_node(std::string(get_map().find_node((*slice).home->shard.node)->name), 900ms);
  }

  void isolate_node(const std::string& name, Duration duration) {
    network.set_isolated(name, true);
    world.run_for(duration);
    network.set_isolated(name, false);
    world.run_for(300ms);
  }

  // Returns the nodes that the first map version evicts after a power loss of 12 machines, of which
  // a third has been congested just before.
  size_t count_first_evictions_of_congested_rack() {
    for (int number = 1; number <= 48; number += 4) {
      failure_domains[fmt::format("c{}", number)] = "rack";
    }
    start_cluster(48);
    for (const char* name : {"c5", "c17", "c29", "c41"}) {
      nodes[name]->received_bytes_per_tick = 1 << 20;
      network.set_link_speed(name, 20ms, 0);
    }
    world.run_for(1s);
    for (const auto& [name, domain] : failure_domains) nodes[name]->process.cut_power();
    EXPECT_TRUE(world.run_until([&] { return !evicted_names.empty(); }));
    return evicted_names.size();
  }
};

TEST_F(LargeClusterTest, PollsAndProposalsOfAllNodesTakeFewDatabaseRequests) {
  start_cluster(128);
  const uint64_t read_count = database.get_read_count();
  world.run_for(10s);
  EXPECT_LE(database.get_read_count() - read_count, 10 * 35);

  database.get_options() = {.min_delay = 20ms, .max_delay = 25ms};
  const uint64_t append_count = database.get_append_count();
  const MapVersion end_version = get_map().version + nodes.size();
  for (auto& [name, node] : nodes) {
    node->loop.propose([](MapEditor&) { return Result<void>(); });
  }
  ASSERT_TRUE(wait_until([&] { return get_map().version >= end_version; }));
  EXPECT_LE(database.get_append_count() - append_count, 18 * nodes.size());
}

TEST_F(LargeClusterTest, PlannerThatLosesRacesIsNotStalled) {
  start_cluster();
  const std::string planner = get_planner_name();
  const std::string rival = planner == "c2" ? "c3" : "c2";
  database.get_options().delay_per_appended_byte = 100us;
  test_hooks.probe_counts.clear();
  int attempt_count = 0;
  // Its delta is much larger than the rival's, and takes longer to store.
  nodes[planner]->loop.propose([&](MapEditor& editor) {
    ++attempt_count;
    for (const auto& [id, node] : *get_map().nodes) editor.put_node(node);
    return Result<void>();
  });
  for (int round = 0; round < 400; ++round) {
    nodes[rival]->loop.propose([](MapEditor&) { return Result<void>(); });
    world.run_for(20ms);
  }
  const int previous_attempt_count = attempt_count;
  world.run_for(1s);
  ASSERT_GT(attempt_count, previous_attempt_count);
  EXPECT_EQ(test_hooks.probe_counts["control.planner_stalled"], 0);
}

TEST_F(LargeClusterTest, LinkTimeoutFollowsTheOutagesThatHaveEnded) {
  run_growing_link_outages();
  EXPECT_THAT(evicted_names, testing::IsEmpty());
  block_link("c2", "c3", 4s);
  EXPECT_EQ(evicted_names.size(), 1);
}

TEST_F(LargeClusterTest, FixedLinkTimeoutEvictsOnALossyNetwork) {
  test_hooks.disabled_rule = "control.adapt_link_timeout";
  run_growing_link_outages();
  EXPECT_THAT(evicted_names, testing::Not(testing::IsEmpty()));
}

TEST_F(LargeClusterTest, LinkOutageDuringARepairEvictsNobody) {
  break_link_during_repair(2500ms);
  EXPECT_THAT(evicted_names, testing::ElementsAre("c1"));
}

TEST_F(LargeClusterTest, LinkOutageDuringARepairEvictsWithoutTheRule) {
  test_hooks.disabled_rule = "control.spare_links_in_repair";
  break_link_during_repair(2500ms);
  EXPECT_EQ(evicted_names.size(), 2);
}

TEST_F(LargeClusterTest, LinkThatStaysBrokenDuringARepairEvictsOneEnd) {
  break_link_during_repair(13s);
  EXPECT_THAT(evicted_names, testing::ElementsAre("c1", testing::AnyOf("c2", "c3")));
}

TEST_F(LargeClusterTest, NodeWithAnOnlyCopyMayBeSilentForLongerOnALossyNetwork) {
  isolate_only_copy_on_lossy_network();
  EXPECT_THAT(evicted_names, testing::ElementsAre("c1"));
}

TEST_F(LargeClusterTest, NodeWithAnOnlyCopyIsEvictedWithoutTheRule) {
  test_hooks.disabled_rule = "control.spare_only_copy";
  isolate_only_copy_on_lossy_network();
  EXPECT_EQ(evicted_names.size(), 2);
}

TEST_F(LargeClusterTest, OneVersionEvictsADomainWithCongestedMachines) {
  EXPECT_EQ(count_first_evictions_of_congested_rack(), 12);
}

TEST_F(LargeClusterTest, CongestedMachinesOutlastTheirDomainWithoutTheRule) {
  test_hooks.disabled_rule = "control.evict_whole_domain";
  EXPECT_LT(count_first_evictions_of_congested_rack(), 12);
}

}  // namespace
}  // namespace symblock
