// Which node commits the map changes that nobody has requested. All times are simulated.
#include <gtest/gtest.h>

#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

using enum AdminOperation;

class MapCommitTest : public testing::Test, public ControlCluster {
 protected:
  // The planner commits the other controllers' reports, and no slice has a mirror yet.
  void start_stopped_cluster() {
    start_cluster(16);
    ASSERT_TRUE(run_request({.operation = kStopCluster}));
  }

  [[nodiscard]] std::string get_planner_name() const {
    return get_map().list_up_nodes(NodeRole::kController).front()->name;
  }

  [[nodiscard]] uint64_t count_conflicting_bytes() const {
    return database.get_appended_bytes() - committed_bytes;
  }

  // Ignores the slices whose home is on the planner.
  bool wait_until_mirrored() {
    const NodeId planner = get_map().find_node(get_planner_name())->id;
    return wait_until([&] {
      return std::ranges::all_of(get_map().get_slices(), [&](const Slice& slice) {
        return slice.mirror || slice.home->shard.node == planner;
      });
    });
  }
};

TEST_F(MapCommitTest, NoControllerCompetesWithASlowPlanner) {
  start_stopped_cluster();
  world.run_for(3s);
  database.get_options() = {.min_delay = 1200ms, .max_delay = 1220ms, .request_timeout = 10s};
  const uint64_t conflicting_bytes = count_conflicting_bytes();
  nodes[get_planner_name()]->loop.propose([](MapEditor& editor) -> Result<void> {
    editor.edit_settings().is_stopping = false;
    return {};
  });
  ASSERT_TRUE(wait_until_mirrored());
  world.run_for(5s);
  EXPECT_EQ(count_conflicting_bytes(), conflicting_bytes);
}

TEST_F(MapCommitTest, OtherControllersCommitIfThePlannerCannotReachTheDatabase) {
  start_stopped_cluster();
  network.block(get_planner_name(), simulation::MemoryDatabase::kHost);
  ASSERT_TRUE(run_request({.operation = kResumeCluster}));
  EXPECT_TRUE(wait_until_mirrored());
}

}  // namespace
}  // namespace symblock
