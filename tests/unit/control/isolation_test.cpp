// What a controller's front ends learn about its map. All times are simulated.
#include <gtest/gtest-spi.h>

#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

class IsolationTest : public testing::Test, public ControlCluster {
 protected:
  IsolationTest() { start_cluster(3); }

  MapConfirmation& get_confirmation(const std::string& name) {
    return nodes[name]->map_confirmation;
  }

  bool try_confirmation(const std::string& name) {
    const uint64_t number = get_confirmation(name).request_confirmation();
    return wait_until([&] { return get_confirmation(name).is_confirmed(number); }, 20s);
  }
};

TEST_F(IsolationTest, ControllerThatIsCutOffConfirmsNothingUntilItReturns) {
  ASSERT_TRUE(try_confirmation("c3"));
  network.set_isolated("c3", true);
  EXPECT_FALSE(try_confirmation("c3"));
  EXPECT_TRUE(get_confirmation("c3").is_isolated());
  EXPECT_FALSE(get_confirmation("c1").is_isolated());
  network.set_isolated("c3", false);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_TRUE(try_confirmation("c3"));
  EXPECT_FALSE(get_confirmation("c3").is_isolated());
}

TEST_F(IsolationTest, OwnPoolNodeIsNoWitness) {
  for (const char* name : {"c3", "p3"}) {
    for (const char* other : {"c1", "c2", "p1", "p2", simulation::MemoryDatabase::kHost}) {
      network.block(name, other);
      network.block(other, name);
    }
  }
  EXPECT_TRUE(wait_until([&] { return get_confirmation("c3").is_isolated(); }, 20s));
}

TEST_F(IsolationTest, MostControllersSufficeWithoutEtcd) {
  network.set_isolated(simulation::MemoryDatabase::kHost, true);
  kill_node("c3");
  EXPECT_FALSE(wait_until([&] { return get_confirmation("c1").is_isolated(); }, 30s));
  EXPECT_TRUE(try_confirmation("c1"));
}

TEST_F(IsolationTest, EtcdSufficesWithoutOtherNodes) {
  for (const char* name : {"c2", "c3", "p1", "p2", "p3"}) kill_node(name);
  EXPECT_FALSE(wait_until([&] { return get_confirmation("c1").is_isolated(); }, 30s));
  EXPECT_TRUE(try_confirmation("c1"));
}

TEST_F(IsolationTest, MostPoolNodesKeepTheHostsButConfirmNothing) {
  for (const char* name : {simulation::MemoryDatabase::kHost, "c2", "c3", "p3"}) {
    network.set_isolated(name, true);
  }
  EXPECT_FALSE(wait_until([&] { return get_confirmation("c1").is_isolated(); }, 30s));
  EXPECT_FALSE(try_confirmation("c1"));
  network.set_isolated("p2", true);
  EXPECT_TRUE(wait_until([&] { return get_confirmation("c1").is_isolated(); }, 20s));
  network.set_isolated("p2", false);
  EXPECT_TRUE(wait_until([&] { return !get_confirmation("c1").is_isolated(); }, 20s));
}

TEST_F(IsolationTest, ControllerThatReachesOnlyPoolNodesLearnsOfItsEviction) {
  for (const char* other : {"c1", "c2", simulation::MemoryDatabase::kHost}) {
    network.block("c3", other);
    network.block(other, "c3");
  }
  EXPECT_TRUE(
      wait_until([&] { return !nodes["c3"]->store.get_map()->find_node("c3")->is_up; }, 20s));
}

// Expected to fail: c1 sees the same as if it were cut off and evicted.
TEST_F(IsolationTest, SilenceOfEtcdAndMostNodesKeepsTheHosts) {
  for (const char* name : {simulation::MemoryDatabase::kHost, "c2", "c3", "p2", "p3"}) {
    network.set_isolated(name, true);
  }
  const bool is_isolated = wait_until([&] { return get_confirmation("c1").is_isolated(); }, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_isolated), "is_isolated");
}

// Expected to fail: c1 and c2 see the same as if etcd and the other nodes were down.
TEST_F(IsolationTest, MajorityThatIsEvictedByTheSideWithEtcdIsIsolated) {
  for (const char* name : {"c1", "c2"}) {
    for (const char* other : {"c3", "p1", "p2", "p3", simulation::MemoryDatabase::kHost}) {
      network.block(name, other);
      network.block(other, name);
    }
  }
  ASSERT_TRUE(wait_until([&] { return !is_up("c1"); }));
  const bool is_isolated = wait_until([&] { return get_confirmation("c1").is_isolated(); }, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_isolated), "is_isolated");
}

}  // namespace
}  // namespace symblock
