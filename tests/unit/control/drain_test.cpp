#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "map/drain_transitions.hpp"
#include "map/shutdown_transitions.hpp"
#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

using enum AdminOperation;
using testing::ElementsAre;
using testing::HasSubstr;

// All times are simulated.
class DrainTest : public testing::Test, public ControlCluster {
 protected:
  [[nodiscard]] const Node& get_node(const std::string& name) const {
    return *get_map().find_node(name);
  }

  // Kills each process when its shutdown ends, and returns the time until the last one's.
  Duration shut_down_nodes(const std::vector<std::string>& names) {
    const Timestamp start_time = world.get_time();
    std::vector<std::string> finished_names;
    for (const std::string& name : names) {
      nodes[name]->loop.shut_down([&finished_names, name] { finished_names.push_back(name); });
    }
    EXPECT_TRUE(wait_until([&] {
      for (const std::string& name : finished_names) kill_node(name);
      worst_health = std::max(worst_health, summarize_health(get_map()).health);
      return finished_names.size() == names.size();
    }));
    return world.get_time() - start_time;
  }

  // Adds `lag` to the latency that the shards report for requests to and from the node.
  void set_lag(const std::string& name, Duration lag) {
    lags[name] = lag;
    for (const Node* sender : get_map().list_up_nodes(NodeRole::kController)) {
      for (const auto& [id, node] : *get_map().nodes) {
        if (id == sender->id) continue;
        const auto kind =
            node.role == NodeRole::kPool ? LinkRequestKind::kPoolWrite : LinkRequestKind::kMirror;
        const double seconds = (100us + lags[sender->name] + lags[node.name]) / 1.0s;
        nodes[sender->name]->latencies[{kind, id}] = {seconds * 0.02, 0.02, seconds};
      }
    }
  }

  [[nodiscard]] std::vector<std::string> list_draining_nodes() const {
    std::vector<std::string> names;
    for (const auto& [id, node] : *get_map().nodes) {
      if (node.is_draining) names.push_back(node.name);
    }
    return names;
  }

  Duration measure_until_draining_is(const std::string& name, bool is_draining) {
    const Timestamp start_time = world.get_time();
    EXPECT_TRUE(wait_until([&] { return get_node(name).is_draining == is_draining; }));
    return world.get_time() - start_time;
  }

  std::map<std::string, Duration> lags;
  Health worst_health = Health::kOk;  // During shut_down_nodes.
};

TEST_F(DrainTest, RefusesADrainThatLeavesOneFailureDomain) {
  start_cluster(3);
  for (const auto& [first, second] : {std::pair("c1", "c2"), std::pair("p1", "p2")}) {
    ASSERT_TRUE(run_request({.operation = kDrainNode, .name = first}));
    EXPECT_THAT(run_request({.operation = kDrainNode, .name = second}).error().message,
                HasSubstr("are in 1 failure domains"));
  }
}

TEST_F(DrainTest, RollingRestartKeepsEveryMirror) {
  start_cluster(3);
  for (const std::string name : {"c1", "c2", "c3"}) {
    shut_down_nodes({name});
    EXPECT_FALSE(is_up(name));
    start_node(name);
    ASSERT_TRUE(wait_until([&] { return count_node_copies(get_map(), get_node(name)) > 0; }));
  }
  EXPECT_EQ(worst_health, Health::kOk);
  EXPECT_THAT(list_draining_nodes(), ElementsAre());
}

TEST_F(DrainTest, AdministratorsDrainOutlastsARestart) {
  start_cluster();
  ASSERT_TRUE(run_request({.operation = kDrainNode, .name = "c2"}));
  shut_down_nodes({"c2"});
  start_node("c2");
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_THAT(list_draining_nodes(), ElementsAre("c2"));
}

TEST_F(DrainTest, ShutdownOfAllButOneControllerKeepsEverySliceOnline) {
  start_cluster(4);
  EXPECT_LT(shut_down_nodes({"c1", "c2", "c3"}), options.shutdown.database_timeout);
  EXPECT_EQ(worst_health, Health::kDegraded);
  EXPECT_EQ(summarize_health(get_map()).dirty_count, 0);
}

TEST_F(DrainTest, ShutdownOfAllNodesStopsTheCluster) {
  start_cluster(3);
  EXPECT_LT(shut_down_nodes({"p1", "p2", "p3", "c1", "c2", "c3"}),
            options.shutdown.database_timeout);
  EXPECT_TRUE(get_map().settings.is_stopping);
  EXPECT_EQ(summarize_health(get_map()).dirty_count, 0);
  EXPECT_THAT(evicted_names, ElementsAre());
  start_cluster(3);
  EXPECT_THAT(list_draining_nodes(), ElementsAre());
}

TEST_F(DrainTest, PoolNodesOutlastTheShutdownOfManyControllers) {
  start_cluster(32);
  database.get_options() = {.min_delay = 500ms, .max_delay = 600ms, .request_timeout = 10s};
  const auto names = std::views::keys(nodes);
  shut_down_nodes({names.begin(), names.end()});
  EXPECT_TRUE(get_map().settings.is_stopping);
  EXPECT_TRUE(std::ranges::none_of(get_map().get_slices(), &Slice::may_be_dirty));
  EXPECT_EQ(get_map().list_up_nodes(NodeRole::kPool).size(), 3);
}

TEST_F(DrainTest, ShutdownTimesOutWithoutTheDatabase) {
  start_cluster();
  network.set_isolated("c1", true);
  EXPECT_LT(shut_down_nodes({"c1"}), options.shutdown.database_timeout + 1s);
}

TEST_F(DrainTest, ShutdownWaitsForASlowDatabase) {
  start_cluster();
  database.get_options() = {.min_delay = 4s, .max_delay = 4s, .request_timeout = 20s};
  bool is_finished = false;
  nodes["c1"]->loop.shut_down([&] { is_finished = true; });
  world.run_for(options.shutdown.database_timeout + 1s);
  EXPECT_FALSE(is_finished);
  database.get_options() = {};
  ASSERT_TRUE(wait_until([&] { return is_finished; }));
  EXPECT_EQ(count_node_copies(get_map(), get_node("c1")), 0);
}

TEST_F(DrainTest, PoolRestartIsAwaitedUntilItsTimeout) {
  options.shutdown.pool_restart_timeout = 10s;
  start_cluster();
  shut_down_nodes({"p1"});
  world.run_for(9s);
  EXPECT_TRUE(is_restart_awaited(get_node("p1")));
  world.run_for(2s);
  EXPECT_FALSE(is_restart_awaited(get_node("p1")));
}

TEST_F(DrainTest, CrashAfterAPoolRestartIsNotAwaited) {
  start_cluster();
  shut_down_nodes({"p1"});
  start_node("p1");
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_TRUE(is_restart_awaited(get_node("p1")));
  kill_node("p1");
  ASSERT_TRUE(wait_until([&] { return !is_up("p1"); }));
  EXPECT_FALSE(is_restart_awaited(get_node("p1")));
}

TEST_F(DrainTest, SlowControllerIsResumedWithBackoff) {
  start_cluster();
  for (const Duration resume_delay : {30s, 60s}) {
    set_lag("c1", 60ms);
    EXPECT_THAT(measure_until_draining_is("c1", true),
                testing::AllOf(testing::Ge(1500ms), testing::Le(2500ms)));
    world.run_for(40s);
    EXPECT_EQ(count_node_copies(get_map(), get_node("c1")), 0);
    set_lag("c1", 0ms);
    const Duration delay = measure_until_draining_is("c1", false);
    // The slow windows first leave the history of 10 s.
    EXPECT_GE(delay, resume_delay + 8s);
    EXPECT_LE(delay, resume_delay + 11s);
  }
  EXPECT_THAT(evicted_names, ElementsAre());
}

TEST_F(DrainTest, AtMostAnEighthOfTheControllersIsDrainedAsSlow) {
  start_cluster(8);
  set_lag("c3", 60ms);
  set_lag("c6", 60ms);
  world.run_for(30s);
  EXPECT_EQ(list_draining_nodes().size(), 1);
}

TEST_F(DrainTest, TwoSlowControllersOfFourDoNotHideEachOther) {
  start_cluster(4);
  set_lag("c2", 60ms);
  set_lag("c3", 60ms);
  world.run_for(10s);
  EXPECT_THAT(list_draining_nodes(), ElementsAre(testing::AnyOf("c2", "c3")));
}

TEST_F(DrainTest, TwoSlowPoolNodesOfFiveDoNotHideEachOther) {
  start_cluster();
  for (const char* name : {"p4", "p5"}) start_node(name);
  ASSERT_TRUE(wait_until_healthy());
  set_lag("p2", 100ms);
  set_lag("p3", 100ms);
  world.run_for(10s);
  EXPECT_THAT(list_draining_nodes(), ElementsAre(testing::AnyOf("p2", "p3")));
}

TEST_F(DrainTest, RecoveredControllerIsResumedEarlyForAnotherSlowOne) {
  start_cluster(8);
  set_lag("c3", 60ms);
  measure_until_draining_is("c3", true);
  set_lag("c3", 0ms);
  world.run_for(12s);
  set_lag("c6", 60ms);
  EXPECT_LE(measure_until_draining_is("c6", true), 3500ms);
  EXPECT_THAT(list_draining_nodes(), ElementsAre("c6"));
}

TEST_F(DrainTest, NoControllerIsDrainedIfAllNodesLagOrOneLagsBriefly) {
  start_cluster();
  set_lag("c1", 100ms);
  world.run_for(1s);
  set_lag("c1", 0ms);
  world.run_for(3s);
  for (const auto& [name, node] : nodes) set_lag(name, name == "c1" ? 100ms : 20ms);
  world.run_for(30s);
  EXPECT_THAT(list_draining_nodes(), ElementsAre());
}

TEST_F(DrainTest, ControllerIsDrainedIfOnlyItsHostsRetransmit) {
  start_cluster(8);
  set_lag("c2", 0ms);
  for (const auto& [name, node] : nodes) {
    node->operations_per_tick = 50;
    node->retransmissions_per_tick = 1;
  }
  world.run_for(10s);
  EXPECT_THAT(list_draining_nodes(), ElementsAre());
  for (const auto& [name, node] : nodes) node->retransmissions_per_tick = name == "c2" ? 1 : 0;
  EXPECT_LE(measure_until_draining_is("c2", true), 3s);
  EXPECT_THAT(list_draining_nodes(), ElementsAre("c2"));
}

TEST_F(DrainTest, LossDrainsNoControllerWhosePeersHostsHaveChangedToTcp) {
  start_cluster();
  set_lag("c2", 0ms);
  for (const auto& [name, node] : nodes) node->has_datagrams = name == "c2";
  nodes["c2"]->retransmissions_per_tick = 2;
  world.run_for(10s);
  EXPECT_THAT(list_draining_nodes(), ElementsAre());
}

TEST_F(DrainTest, ControllerWithAHotSpotIsNotSlow) {
  start_cluster();
  nodes["c2"]->operations_per_tick *= 2;
  set_lag("c2", 60ms);
  world.run_for(10s);
  EXPECT_THAT(list_draining_nodes(), ElementsAre());
}

TEST_F(DrainTest, SaturatedControllerIsDrainedOnlyIfItsProcessorIsFarSlower) {
  start_cluster();
  for (const auto& [name, node] : nodes) node->busy_time_per_tick = name == "c2" ? 20ms : 12ms;
  set_lag("c2", 10ms);
  world.run_for(10s);
  EXPECT_THAT(list_draining_nodes(), ElementsAre());
  for (const auto& [name, node] : nodes) node->busy_time_per_tick = name == "c2" ? 20ms : 5ms;
  EXPECT_LE(measure_until_draining_is("c2", true), 2500ms);
}

TEST_F(DrainTest, BusyControllerThatRunsHalfOfTheTimeIsDrained) {
  start_cluster();
  for (const auto& [name, node] : nodes) node->busy_time_per_tick = 10ms;
  set_lag("c2", 10ms);
  EXPECT_LE(measure_until_draining_is("c2", true), 2500ms);
}

TEST_F(DrainTest, ControllerWithMoreTrafficIsDrainedOnlyIfItPauses) {
  start_cluster();
  nodes["c2"]->received_bytes_per_tick = 1 << 20;
  set_lag("c2", 60ms);
  world.run_for(10s);
  EXPECT_THAT(list_draining_nodes(), ElementsAre());
  for (int step = 0; step < 60; ++step) {
    nodes["c2"]->process.set_paused(step % 2 == 0);
    world.run_for(50ms);
  }
  EXPECT_THAT(list_draining_nodes(), ElementsAre("c2"));
}

// Expected to fail: the detector takes the delay for the queue of a full link.
TEST_F(DrainTest, ControllerWithADelayedLinkIsDrainedAtTwiceItsPeersTraffic) {
  start_cluster();
  for (const auto& [name, node] : nodes) node->received_bytes_per_tick = kBlockSize;
  nodes["c2"]->received_bytes_per_tick *= 2;
  set_lag("c2", 60ms);
  const auto is_drained = [&] {
    return wait_until([&] { return get_node("c2").is_draining; }, 10s);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_drained()), "is_drained");
  nodes["c2"]->received_bytes_per_tick = kBlockSize;
  EXPECT_TRUE(is_drained());
}

// Expected to fail: each peer counts as having one loss per window, which is 0.7% at 1,050 ops/s.
TEST_F(DrainTest, ControllerWithTwoPercentLossIsDrainedUnderALightLoad) {
  start_cluster(3);
  set_lag("c2", 0ms);
  const auto is_drained_at = [&](int operations_per_tick) {
    for (const auto& [name, node] : nodes) node->operations_per_tick = operations_per_tick;
    // A tick takes 20 ms, and every 50th datagram is lost.
    const Duration loss_interval = Duration(50 * 20ms) / operations_per_tick;
    for (Duration time{0}; time < 25s && !get_node("c2").is_draining; time += loss_interval) {
      ++nodes["c2"]->metrics.datagram_loss_count;
      world.run_for(loss_interval);
    }
    return get_node("c2").is_draining;
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_drained_at(7)), "is_drained_at");
  EXPECT_TRUE(is_drained_at(40));
}

TEST_F(DrainTest, RetransmissionsWithoutLossDrainNoController) {
  start_cluster();
  set_lag("c2", 0ms);
  for (int step = 0; step < 50; ++step) {
    nodes["c2"]->metrics.datagram_retransmission_count += 10;
    world.run_for(100ms);
  }
  EXPECT_THAT(list_draining_nodes(), ElementsAre());
}

TEST_F(DrainTest, ModerateLagIsIgnoredUntilHostsSendRequests) {
  start_cluster();
  const auto operations_per_tick = nodes["c2"]->operations_per_tick;
  for (const auto& [name, node] : nodes) node->operations_per_tick = 0;
  set_lag("c2", 15ms);
  world.run_for(30s);
  EXPECT_THAT(list_draining_nodes(), ElementsAre());
  for (const auto& [name, node] : nodes) node->operations_per_tick = operations_per_tick;
  EXPECT_LE(measure_until_draining_is("c2", true), 2500ms);
}

TEST_F(DrainTest, IdleControllerIsDrainedIfItsPeersAreProbedInDifferentWindows) {
  start_cluster(3);
  for (const auto& [name, node] : nodes) node->operations_per_tick = 0;
  for (int step = 0; step < 10; ++step) {
    const auto [sender, peer] = step % 2 == 0 ? std::pair("c1", "c3") : std::pair("c3", "c1");
    nodes[sender]->latencies = {{{LinkRequestKind::kMirror, get_node("c2").id}, {0.1, 0.5, 0.2}},
                                {{LinkRequestKind::kMirror, get_node(peer).id}, {1e-4, 0.5, 2e-4}}};
    world.run_for(20ms);
    nodes[sender]->latencies.clear();
    world.run_for(620ms);
  }
  EXPECT_THAT(list_draining_nodes(), ElementsAre("c2"));
}

TEST_F(DrainTest, ControllerWithAFullCacheIsDrainedOnlyForALongLag) {
  start_cluster();
  nodes["c2"]->metrics.capacity_bytes = 1000;
  nodes["c2"]->metrics.used_bytes = 600;
  for (const auto& [name, node] : nodes) set_lag(name, name == "c2" ? 8ms : 250us);
  world.run_for(10s);
  EXPECT_THAT(list_draining_nodes(), ElementsAre());
  set_lag("c2", 30ms);
  EXPECT_LE(measure_until_draining_is("c2", true), 2500ms);
}

TEST_F(DrainTest, DelaysThatHitAllControllersAtRandomDrainNone) {
  start_cluster(8);
  for (int step = 0; step < 150; ++step) {
    const std::string name = fmt::format("c{}", world.get_random().draw_between(1U, 8U));
    set_lag(name, 200ms);
    world.run_for(100ms);
    set_lag(name, 0ms);
    world.run_for(400ms);
    ASSERT_THAT(list_draining_nodes(), ElementsAre());
  }
}

TEST_F(DrainTest, SlowPoolNodeIsNotDrainedIntoASmallFailureDomain) {
  start_cluster();
  for (const char* name : {"p1", "p2", "p3"}) {
    nodes[name]->metrics.capacity_bytes = 1000;
    nodes[name]->metrics.used_bytes = 500;
  }
  nodes["p1"]->metrics.capacity_bytes = 100'000;
  set_lag("p2", 60ms);
  world.run_for(5s);
  EXPECT_THAT(list_draining_nodes(), ElementsAre());
}

TEST_F(DrainTest, SlowPoolNodeIsOnlyReportedUntilTheOthersHaveSpace) {
  start_cluster();
  for (const char* name : {"p1", "p2", "p3"}) {
    nodes[name]->metrics.capacity_bytes = 1000;
    nodes[name]->metrics.used_bytes = 500;
  }
  set_lag("p2", 60ms);
  world.run_for(5s);
  EXPECT_THAT(list_draining_nodes(), ElementsAre());
  const Node& planner = *get_map().list_up_nodes(NodeRole::kController).front();
  EXPECT_THAT(nodes[planner.name]->loop.read_metrics().slow_nodes, ElementsAre(get_node("p2").id));
  nodes["p1"]->metrics.used_bytes = 0;
  EXPECT_LE(measure_until_draining_is("p2", true), 1s);
}

}  // namespace
}  // namespace symblock
