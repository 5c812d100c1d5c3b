#include <gmock/gmock.h>

#include "control/map_announcement.hpp"
#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

using testing::AnyOf;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;
using testing::UnorderedElementsAreArray;

// All times are simulated.
class FailureDetectionTest : public testing::Test, public ControlCluster {
 protected:
  bool wait_for_eviction(const std::string& name, Duration timeout) {
    return wait_until([&] { return !is_up(name); }, timeout);
  }

  // Makes the shard of `host` report the nodes `names` as unresponsive.
  void await_nodes(const std::string& host, const std::vector<std::string>& names) {
    nodes[host]->awaited_nodes.clear();
    for (const std::string& name : names) {
      nodes[host]->awaited_nodes.push_back(get_map().find_node(name)->id);
    }
  }

  // Starts 48 controllers, of which every fourth is in the domain "rack". Returns those.
  std::vector<std::string> start_cluster_with_rack() {
    std::vector<std::string> names;
    for (int number = 1; number <= 48; number += 4) {
      names.push_back(fmt::format("c{}", number));
      failure_domains[names.back()] = "rack";
    }
    start_cluster(48);
    return names;
  }

  void isolate_from_nodes(const std::string& host) {
    for (const auto& [other, node] : nodes) {
      if (other != host) network.block(host, other);
    }
  }
};

TEST_F(FailureDetectionTest, CrashIsDetectedWithoutATimeoutAndAnnounced) {
  start_cluster();
  kill_node("c1");
  ASSERT_TRUE(wait_for_eviction("c1", 20ms));
  EXPECT_EQ(summarize_health(get_map()).without_home_count, 0);
  world.run_for(10ms);
  for (const auto& [host, node] : nodes)
    EXPECT_FALSE(node->store.get_map()->is_node_up(get_map().find_node("c1")->id));
  EXPECT_TRUE(wait_until_healthy());
  start_node("c1");
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_THAT(evicted_names, ElementsAre("c1"));
}

TEST_F(FailureDetectionTest, PausedNodeIsEvictedAndEvictsNobodyAfterward) {
  start_cluster();
  nodes["c2"]->process.set_paused(true);
  EXPECT_FALSE(wait_for_eviction("c2", 350ms));
  EXPECT_TRUE(wait_for_eviction("c2", 200ms));
  world.run_for(5s);
  nodes["c2"]->process.set_paused(false);
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_THAT(evicted_names, ElementsAre("c2"));
}

TEST_F(FailureDetectionTest, PauseOfAllNodesEvictsNone) {
  start_cluster();
  for (const bool is_paused : {true, false}) {
    for (const auto& [host, node] : nodes) node->process.set_paused(is_paused);
    world.run_for(5s);
  }
  EXPECT_THAT(evicted_names, IsEmpty());
}

TEST_F(FailureDetectionTest, SlowSchedulingEvictsNone) {
  start_cluster();
  for (const auto& [host, node] : nodes) node->reactor.set_max_scheduling_delay(100ms);
  world.run_for(60s);
  EXPECT_THAT(evicted_names, IsEmpty());
}

TEST_F(FailureDetectionTest, NodeWithAHungShardStaysOut) {
  start_cluster();
  nodes["p1"]->is_shard_hung = true;
  EXPECT_TRUE(wait_for_eviction("p1", 600ms));
  world.run_for(10s);
  nodes["p1"]->is_shard_hung = false;
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_THAT(evicted_names, ElementsAre("p1"));
}

TEST_F(FailureDetectionTest, IsolatedNodeThatReachesTheDatabaseEvictsNobody) {
  start_cluster();
  isolate_from_nodes("c1");
  world.run_for(20s);
  network.heal();
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_THAT(evicted_names, ElementsAre("c1"));
}

TEST_F(FailureDetectionTest, OneWayLinkFailureCausesFewEvictions) {
  start_cluster();
  network.block("c1", "c2");
  world.run_for(1s);
  EXPECT_THAT(evicted_names, ElementsAre(AnyOf("c1", "c2")));
  world.run_for(59s);
  EXPECT_LE(evicted_names.size(), 2);
  network.heal();
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_THAT(evicted_names, Each(AnyOf("c1", "c2")));
}

TEST_F(FailureDetectionTest, BrokenLinkToAPoolNodeEvictsTheController) {
  start_cluster();
  network.block("p1", "c3");
  world.run_for(10s);
  EXPECT_THAT(evicted_names, ElementsAre("c3"));
}

TEST_F(FailureDetectionTest, BrokenLinkEvictsTheEndThatIsOutOfAResource) {
  start_cluster();
  nodes["p1"]->resource_shortage = "file descriptors";
  network.block("p1", "c3");
  world.run_for(10s);
  EXPECT_THAT(evicted_names, ElementsAre("p1"));
}

TEST_F(FailureDetectionTest, ShardReportsOfANodeThatIsOutOfAResourceEvictOnlyThatNode) {
  start_cluster();
  nodes["c1"]->resource_shortage = "file descriptors";
  await_nodes("c1", {"p2"});
  EXPECT_TRUE(wait_for_eviction("c1", 5s));
  EXPECT_THAT(evicted_names, ElementsAre("c1"));
}

TEST_F(FailureDetectionTest, ShortageOnEveryNodeEvictsNobodyAndAllowsTakeovers) {
  start_cluster();
  for (auto& [host, node] : nodes) node->resource_shortage = "file descriptors";
  world.run_for(10s);
  nodes["c2"]->process.cut_power();
  EXPECT_TRUE(wait_for_eviction("c2", 700ms));
  EXPECT_THAT(evicted_names, ElementsAre("c2"));
}

TEST_F(FailureDetectionTest, OnlyPersistentShardReportsEvictAResponsiveNode) {
  start_cluster();
  await_nodes("c1", {"p2"});
  EXPECT_FALSE(wait_for_eviction("p2", 2s));
  EXPECT_TRUE(wait_for_eviction("p2", 2s));
}

TEST_F(FailureDetectionTest, OneVersionEvictsAFailureDomain) {
  failure_domains = {{"c1", "machine"}, {"p1", "machine"}};
  start_cluster();
  for (const char* host : {"c1", "p1"}) nodes[host]->process.cut_power();
  ASSERT_TRUE(world.run_until([&] { return !evicted_names.empty(); }));
  EXPECT_THAT(evicted_names, UnorderedElementsAre("c1", "p1"));
}

TEST_F(FailureDetectionTest, OneVersionEvictsADomainThatNoNodeNeighborsInFull) {
  const std::vector<std::string> names = start_cluster_with_rack();
  const Timestamp start_time = world.get_time();
  for (const std::string& name : names) nodes[name]->process.cut_power();
  ASSERT_TRUE(world.run_until([&] { return !evicted_names.empty(); }));
  EXPECT_THAT(evicted_names, UnorderedElementsAreArray(names));
  EXPECT_LE(world.get_time() - start_time, 650ms);
}

TEST_F(FailureDetectionTest, SmallChangesDoNotStarveTheEvictionOfADomain) {
  const std::vector<std::string> names = start_cluster_with_rack();
  database.get_options().delay_per_appended_byte = 40us;
  for (const std::string& name : names) nodes[name]->process.cut_power();
  const Timestamp start_time = world.get_time();
  while (evicted_names.empty() && world.get_time() - start_time < 1s) {
    world.get_random().draw_element(nodes).second->loop.propose(
        [](MapEditor&) { return Result<void>(); });
    world.run_for(10ms);
  }
  EXPECT_THAT(evicted_names, UnorderedElementsAreArray(names));
}

TEST_F(FailureDetectionTest, FailureInALargeDomainEvictsOnlyTheFailedNode) {
  start_cluster_with_rack();
  nodes["c5"]->process.cut_power();
  EXPECT_TRUE(wait_for_eviction("c5", 550ms));
  world.run_for(3s);
  EXPECT_THAT(evicted_names, ElementsAre("c5"));
}

TEST_F(FailureDetectionTest, CutOffDomainThatReachesTheDatabaseEvictsNobody) {
  const std::vector<std::string> names = start_cluster_with_rack();
  for (const std::string& name : names) {
    for (const auto& [other, node] : nodes) {
      if (!failure_domains.contains(other)) network.block(name, other);
    }
  }
  world.run_for(700ms);
  EXPECT_THAT(evicted_names, UnorderedElementsAreArray(names));
  world.run_for(5s);
  EXPECT_THAT(evicted_names, Each(testing::AnyOfArray(names)));
}

TEST_F(FailureDetectionTest, ControllerThatAwaitsSeveralNodesEvictsItself) {
  start_cluster();
  await_nodes("c1", {"c2", "c3", "c4", "p1"});
  world.run_for(20s);
  EXPECT_THAT(evicted_names, testing::AllOf(testing::Not(IsEmpty()), Each("c1")));
}

TEST_F(FailureDetectionTest, ControllerThatAwaitsNodesInTurnEvictsOnlyTheFirst) {
  start_cluster();
  for (const char* name : {"c2", "c3", "c4"}) {
    await_nodes("c1", {name});
    world.run_for(4s);
  }
  EXPECT_THAT(evicted_names, ElementsAre("c2", "c1", "c1"));
}

TEST_F(FailureDetectionTest, NodesThatAllControllersAwaitAreEvicted) {
  start_cluster(6);
  for (const char* host : {"c1", "c2", "c3", "c4"}) await_nodes(host, {"c5", "c6"});
  world.run_for(3500ms);
  EXPECT_THAT(evicted_names, UnorderedElementsAre("c5", "c6"));
}

TEST_F(FailureDetectionTest, CongestionOfAllLinksDefersEvictions) {
  start_cluster();
  for (const char* host : {"c1", "c2", "c3", "c4"}) await_nodes(host, {"c1", "c2", "c3", "c4"});
  world.run_for(11s);
  EXPECT_THAT(evicted_names, IsEmpty());
  world.run_for(2s);
  EXPECT_THAT(evicted_names, testing::Not(IsEmpty()));
}

TEST_F(FailureDetectionTest, TwoCongestedNodesDoNotOutvoteTheOtherObservers) {
  start_cluster();
  for (const char* host : {"c1", "c2"}) {
    for (const char* source : {"c3", "c4", "p1"}) network.block(source, host);
  }
  world.run_for(10s);
  EXPECT_THAT(evicted_names, UnorderedElementsAre("c1", "c2"));
}

TEST_F(FailureDetectionTest, LastControllerIsNeverEvicted) {
  start_cluster(2);
  kill_node("c1");
  kill_node("c2");
  world.run_for(10s);
  EXPECT_EQ(evicted_names.size(), 1);
  start_node("c1");
  start_node("c2");
  EXPECT_TRUE(wait_until_healthy());
}

TEST_F(FailureDetectionTest, StaggeredRestartOfAllNodesEvictsNone) {
  start_cluster();
  const std::vector<std::string> hosts{"c1", "c2", "c3", "c4", "p1", "p2", "p3"};
  for (const std::string& host : hosts) kill_node(host);
  for (const std::string& host : hosts) {
    start_node(host);
    world.run_for(200ms);
  }
  EXPECT_TRUE(wait_until_healthy());
  EXPECT_THAT(evicted_names, IsEmpty());
}

TEST_F(FailureDetectionTest, RefusalOfAConnectionToItsPredecessorDoesNotEvictANewProcess) {
  start_cluster();
  world.get_network().get_options().max_delay = 20ms;
  const std::vector<std::string> hosts{"c1", "c2", "c3", "c4", "p1", "p2", "p3"};
  for (int round = 0; round < 20; ++round) {
    for (const std::string& host : hosts) kill_node(host);
    for (const std::string& host : hosts) start_node(host);
    world.run_for(3s);
    ASSERT_TRUE(wait_until_healthy());
  }
  EXPECT_THAT(evicted_names, IsEmpty());
}

TEST_F(FailureDetectionTest, NodeThatRecoversDuringADatabaseOutageIsNotEvicted) {
  start_cluster();
  database.get_options().is_available = false;
  for (const bool is_paused : {true, false}) {
    nodes["c2"]->process.set_paused(is_paused);
    world.run_for(3s);
  }
  database.get_options().is_available = true;
  world.run_for(3s);
  EXPECT_THAT(evicted_names, IsEmpty());
}

TEST_F(FailureDetectionTest, LargeClusterDetectsFailuresWithFewNeighbors) {
  start_cluster(30);
  kill_node("c7");
  EXPECT_TRUE(wait_for_eviction("c7", 30ms));
  nodes["c20"]->process.cut_power();
  EXPECT_TRUE(wait_for_eviction("c20", 600ms));
  world.run_for(3s);
  EXPECT_THAT(evicted_names, ElementsAre("c7", "c20"));
}

TEST_F(FailureDetectionTest, SuspicionsOfACutOffNodeDoNotSpread) {
  start_cluster(64);
  const size_t initial_stream_count = network.list_streams().size();
  network.set_isolated("c7", true);
  world.run_for(4s);
  network.set_isolated("c7", false);
  ASSERT_TRUE(wait_until_healthy());
  world.run_for(1s);
  // Heartbeats between all pairs would add about 100 streams per node.
  EXPECT_LT(network.list_streams().size(), initial_stream_count + 20 * nodes.size());
  EXPECT_THAT(evicted_names, ElementsAre("c7"));
}

TEST_F(FailureDetectionTest, RelaysAnnounceAnEvictionToALargeCluster) {
  start_cluster(64);
  kill_node("c7");
  ASSERT_TRUE(wait_for_eviction("c7", 30ms));
  const MapVersion version = get_map().version;
  world.run_for(10ms);
  for (const auto& [host, node] : nodes) {
    EXPECT_GE(node->store.get_version(), version) << host;
    EXPECT_LE(list_announcement_targets(get_map(), get_map().find_node(host)->id, true).size(), 19);
  }
}

TEST_F(FailureDetectionTest, TwoSurvivorsOfALargeClusterEvictTheRest) {
  options.monitored_node_count = 4;
  start_cluster(20);
  for (const auto& [host, node] : nodes) {
    if (host != "c1" && host != "p1") node->process.cut_power();
  }
  EXPECT_TRUE(wait_until([&] { return evicted_names.size() == 21; }, 20s));
  EXPECT_TRUE(is_up("c1") && is_up("p1"));
}

TEST_F(FailureDetectionTest, SecondProcessOfARunningNodeIsRefused) {
  start_cluster();
  start_node("c1", "other-host");
  world.run_for(2s);
  ASSERT_TRUE(nodes["other-host"]->fatal_error);
  EXPECT_EQ(nodes["other-host"]->fatal_error->message, "node c1 is already running at c1:1000");
  EXPECT_FALSE(nodes["c1"]->fatal_error);
}

TEST_F(FailureDetectionTest, SecondProcessThatCannotReachTheRunningNodeWaits) {
  start_cluster();
  network.block("other-host", "c1");
  start_node("c1", "other-host");
  world.run_for(5s);
  EXPECT_FALSE(nodes["c1"]->fatal_error);
  EXPECT_EQ(get_map().find_node("c1")->control_endpoint.host, "c1");
  nodes["c1"]->process.cut_power();
  world.run_for(5s);
  EXPECT_EQ(get_map().find_node("c1")->control_endpoint.host, "other-host");
}

TEST_F(FailureDetectionTest, ReplacedProcessStops) {
  start_cluster();
  nodes["c1"]->process.set_paused(true);
  start_node("c1", "other-host");
  world.run_for(2s);
  nodes["c1"]->process.set_paused(false);
  world.run_for(2s);
  EXPECT_TRUE(nodes["c1"]->fatal_error);
  EXPECT_EQ(get_map().find_node("c1")->control_endpoint.host, "other-host");
}

void inject_random_fault(ControlCluster& cluster) {
  simulation::Random& random = cluster.world.get_random();
  const auto choose_host = [&] { return random.draw_element(cluster.nodes).first; };
  const std::string host = choose_host();
  switch (random.draw_below(7)) {
    case 0:
      return cluster.start_node(host);
    case 1:
      return cluster.nodes[host]->process.kill();
    case 2:
      return cluster.nodes[host]->process.set_paused(true);
    case 3:
      return cluster.network.set_isolated(host, true);
    case 4:
      return cluster.network.block(host, choose_host());
    case 5:
      return cluster.network.block(host, simulation::MemoryDatabase::kHost);
    default:
      return cluster.network.heal();
  }
}

TEST(RandomFaultTest, ClusterRecoversOnceFaultsStop) {
  for (uint64_t seed = 1; seed <= 22 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ControlCluster cluster(seed);
    cluster.options.snapshot_interval = 4;
    cluster.start_cluster(2 + seed % 11);
    cluster.database.get_options().timeout_probability = 0.1;
    for (int step = 0; step < 12; ++step) {
      inject_random_fault(cluster);
      cluster.world.run_for(1ms * cluster.world.get_random().draw_below(1500));
    }
    cluster.network.heal();
    std::vector<std::string> dead_hosts;
    for (const auto& [host, node] : cluster.nodes) {
      node->process.set_paused(false);
      if (node->reactor.is_stopped()) dead_hosts.push_back(host);
    }
    for (const std::string& host : dead_hosts) cluster.start_node(host);
    cluster.world.run_for(3s);
    EXPECT_TRUE(cluster.wait_until_healthy());
    for (const auto& [host, node] : cluster.nodes) EXPECT_FALSE(node->fatal_error) << host;
  }
}

}  // namespace
}  // namespace symblock
