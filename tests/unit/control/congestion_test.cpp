// A controller that gets requests, but no replies to its heartbeats. All times are simulated.
#include <gmock/gmock.h>

#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

class CongestionTest : public testing::Test, public ControlCluster {
 protected:
  void SetUp() override {
    start_cluster(30);
    nodes["c1"]->received_bytes_per_tick = 1 << 20;
  }

  bool wait_for_eviction(Duration timeout) {
    return wait_until([this] { return !evicted_names.empty(); }, timeout);
  }
};

TEST_F(CongestionTest, NoticesReachAllObserversAndDelayAnEvictionByALimitedTime) {
  for (const auto& [host, node] : nodes) {
    if (host == "c1") continue;
    node->awaited_nodes = {get_map().find_node("c1")->id};
    network.block(host, "c1");
  }
  EXPECT_FALSE(wait_for_eviction(1700ms));
  EXPECT_TRUE(wait_for_eviction(500ms));
  world.run_for(5s);
  EXPECT_THAT(evicted_names, testing::ElementsAre("c1"));
}

TEST_F(CongestionTest, CrashIsDetectedWithoutATimeout) {
  network.set_link_speed("c1", 20ms, 0);
  EXPECT_FALSE(wait_for_eviction(1s));
  kill_node("c1");
  EXPECT_TRUE(wait_for_eviction(150ms));
}

TEST_F(CongestionTest, ExpiredNoticesDelayNoEviction) {
  network.set_link_speed("c1", 20ms, 0);
  EXPECT_FALSE(wait_for_eviction(1s));
  network.heal();
  EXPECT_FALSE(wait_for_eviction(2s));
  nodes["c1"]->process.set_paused(true);
  EXPECT_TRUE(wait_for_eviction(600ms));
}

}  // namespace
}  // namespace symblock
