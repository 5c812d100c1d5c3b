#include <gmock/gmock.h>

#include "base/test_hooks.hpp"
#include "map/cluster_version.hpp"
#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

using testing::HasSubstr;

class ClusterUpgradeTest : public testing::Test {
 protected:
  ~ClusterUpgradeTest() override { test_hooks.disabled_rule = {}; }

  static void start_newer_cluster(ControlCluster& cluster) {
    cluster.max_cluster_version = kMaxClusterVersion + 1;
    cluster.start_cluster(3);
    cluster.max_cluster_version = kMaxClusterVersion;
  }

  static AdminRequest make_upgrade_request(uint32_t step_count = 1) {
    return {.operation = AdminOperation::kUpgradeCluster, .count = kMaxClusterVersion + step_count};
  }

  static bool is_upgraded(const ControlCluster& cluster) {
    return cluster.get_map().settings.cluster_version > kMaxClusterVersion;
  }

  // Returns whether the upgrade has committed.
  static bool upgrade_with_older_node(bool is_node_up) {
    ControlCluster cluster;
    start_newer_cluster(cluster);
    cluster.start_node("p3");
    EXPECT_TRUE(cluster.wait_until(
        [&] { return !list_older_nodes(cluster.get_map(), kMaxClusterVersion + 1).empty(); }));
    if (!is_node_up) cluster.kill_node("p3");
    EXPECT_TRUE(cluster.wait_until([&] { return cluster.is_up("p3") == is_node_up; }));
    const Result<AdminReply> reply = cluster.run_request(make_upgrade_request());
    EXPECT_EQ(get_error_code(reply), is_upgraded(cluster) ? 0 : EBUSY);
    return is_upgraded(cluster);
  }

  // Returns whether the upgrade has committed.
  static bool upgrade_through_older_controller() {
    ControlCluster cluster;
    cluster.start_cluster(2);
    // The controllers see these versions, as one does between its replacement and its exit.
    cluster.nodes["c1"]->loop.propose([](MapEditor& editor) {
      for (Node node : std::views::values(*editor.get_predecessor().nodes)) {
        node.max_cluster_version = kMaxClusterVersion + 1;
        editor.put_node(node);
      }
      return Result<void>();
    });
    cluster.world.run_for(1s);
    EXPECT_FALSE(cluster.run_request(make_upgrade_request(), 3s));
    return is_upgraded(cluster);
  }

  // Returns the error with which the process exits.
  static std::optional<Error> start_older_node_after_upgrade(const std::string& name) {
    ControlCluster cluster;
    start_newer_cluster(cluster);
    cluster.kill_node(name);
    EXPECT_TRUE(cluster.run_request(make_upgrade_request()));
    cluster.start_node(name);
    cluster.world.run_for(10s);
    EXPECT_THAT(list_older_nodes(cluster.get_map(), kMaxClusterVersion + 1), testing::IsEmpty());
    const MapPointer map = cluster.nodes[name]->store.get_map();
    EXPECT_TRUE(map == nullptr || map->settings.cluster_version == kMaxClusterVersion);
    return cluster.nodes[name]->fatal_error;
  }
};

TEST_F(ClusterUpgradeTest, RaisesTheVersionByOneAndNeverLowersIt) {
  ControlCluster cluster;
  start_newer_cluster(cluster);
  EXPECT_FALSE(cluster.run_request(make_upgrade_request(2)));
  EXPECT_FALSE(is_upgraded(cluster));
  for (const uint32_t step_count : {1, 1, 0}) {
    EXPECT_TRUE(cluster.run_request(make_upgrade_request(step_count)));
    EXPECT_EQ(cluster.get_map().format_version, kMaxClusterVersion + 1);
  }
  cluster.kill_node("c3");
  EXPECT_TRUE(cluster.wait_until_healthy());
}

TEST_F(ClusterUpgradeTest, AnOlderNodePreventsItEvenIfItIsDown) {
  for (const bool is_node_up : {true, false}) {
    test_hooks.disabled_rule = {};
    EXPECT_FALSE(upgrade_with_older_node(is_node_up));
    test_hooks.disabled_rule = "map.check_node_versions";
    EXPECT_TRUE(upgrade_with_older_node(is_node_up));
  }
}

TEST_F(ClusterUpgradeTest, AnOlderControllerDoesNotProposeIt) {
  EXPECT_FALSE(upgrade_through_older_controller());
  test_hooks.disabled_rule = "control.check_proposer_version";
  EXPECT_TRUE(upgrade_through_older_controller());
}

TEST_F(ClusterUpgradeTest, AnOlderNodeThatStartsAfterwardExits) {
  for (const char* name : {"c3", "p3", "p4"}) {
    EXPECT_THAT(start_older_node_after_upgrade(name).value_or(Error()).message,
                HasSubstr(fmt::format("format version {}, and this program supports only 1 to {}",
                                      kMaxClusterVersion + 1, kMaxClusterVersion)));
  }
  test_hooks.disabled_rule = "control.exit_at_later_format";
  EXPECT_FALSE(start_older_node_after_upgrade("p3"));
}

TEST_F(ClusterUpgradeTest, EitherItOrAConcurrentDowngradeIsRefused) {
  constexpr uint64_t kSeedCount = 40;
  uint64_t upgrade_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    ControlCluster cluster(seed);
    start_newer_cluster(cluster);
    // Appends may also commit after their timeouts.
    cluster.database.get_options().timeout_probability = seed % 4 < 2 ? 0 : 0.3;
    const std::string name = seed % 2 == 0 ? "c3" : "p3";
    cluster.start_node(name);
    cluster.world.run_for(seed * 2ms);
    const Result<AdminReply> reply = cluster.run_request(make_upgrade_request());
    const TestNode& node = *cluster.nodes[name];
    const auto is_admitted = [&] {
      return cluster.get_map().find_node(name)->max_cluster_version == kMaxClusterVersion;
    };
    ASSERT_TRUE(cluster.wait_until([&] { return node.fatal_error || is_admitted(); }));
    cluster.world.run_for(2s);
    EXPECT_EQ(reply.has_value(), is_upgraded(cluster));
    EXPECT_EQ(node.fatal_error.has_value(), is_upgraded(cluster));
    EXPECT_NE(is_admitted(), is_upgraded(cluster));
    upgrade_count += is_upgraded(cluster) ? 1 : 0;
  }
  EXPECT_GT(upgrade_count, 0U);
  EXPECT_LT(upgrade_count, kSeedCount);
}

}  // namespace
}  // namespace symblock
