#include <gmock/gmock.h>

#include <numeric>

#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

using enum AdminOperation;

// All times are simulated.
class MarkMaintainerTest : public testing::Test, public ControlCluster {
 protected:
  MarkMaintainerTest() { options.mark_idle_timeout = 4s; }

  void create_volumes(size_t count) {
    AdminRequest request{.operation = kCreateVolumes, .size = kBlockSize};
    for (size_t index = 0; index < count; ++index)
      request.names.push_back(fmt::format("v{}", index));
    ASSERT_TRUE(run_request(request));
    world.run_for(100ms);
  }

  size_t count_marks(DirtyMark mark) const {
    return std::ranges::count(std::views::values(*get_map().volumes), mark, &Volume::mark);
  }

  bool wait_for_marks(DirtyMark mark, size_t count = 1) {
    return wait_until([&] { return count_marks(mark) == count; }, 20s);
  }
};

TEST_F(MarkMaintainerTest, ManyVolumesOnManyControllersShareMapVersions) {
  constexpr size_t kVolumeCount = 3000;
  start_cluster(16);
  create_volumes(kVolumeCount);
  const MapVersion first_version = get_map().version;
  for (VolumeId first_id = 1; first_id <= kVolumeCount; first_id += 30) {
    std::vector<VolumeId> ids(30);
    std::iota(ids.begin(), ids.end(), first_id);
    for (auto& [name, node] : nodes) {
      if (name[0] == 'c') node->loop.report_written_volumes(ids);
    }
    world.run_for(10ms);
  }
  ASSERT_TRUE(wait_for_marks(DirtyMark::kSet, kVolumeCount));
  const MapVersion marked_version = get_map().version;
  EXPECT_LE(marked_version - first_version, 1s / options.mark_interval + 1);
  ASSERT_TRUE(wait_for_marks(DirtyMark::kClear, kVolumeCount));
  // The last reports arrive over slightly more than 1 s, which can span four idle checks of 0.5 s.
  EXPECT_LE(get_map().version - marked_version, 2 * 4);
}

TEST_F(MarkMaintainerTest, RarelyWrittenVolumesTakeOneMapVersionPerSecond) {
  constexpr size_t kVolumeCount = 600;
  options.mark_idle_timeout = ControlOptions().mark_idle_timeout;
  start_cluster(2);
  create_volumes(kVolumeCount);
  MapVersion first_version = 0;
  for (int minute = 0; minute < 2; ++minute) {
    first_version = get_map().version;
    for (VolumeId id = 1; id <= kVolumeCount; ++id) {
      nodes["c1"]->loop.report_written_volumes({id});
      world.run_for(100ms);
    }
  }
  EXPECT_LE(get_map().version - first_version, 61);
  // Those that have been idle for 1.4 times the timeout.
  EXPECT_GE(count_marks(DirtyMark::kClear), 18s / 100ms);
}

TEST_F(MarkMaintainerTest, WritesOnAnyControllerKeepTheMark) {
  start_cluster();
  create_volumes(1);
  const MapVersion first_version = get_map().version;
  for (int count = 0; count < 12; ++count) {
    nodes["c3"]->loop.report_written_volumes({1, 999});
    world.run_for(1s);
  }
  EXPECT_EQ(count_marks(DirtyMark::kSet), 1);
  EXPECT_EQ(get_map().version, first_version + 1);
}

TEST_F(MarkMaintainerTest, ControllersThatAreLateInTurnDoNotPreventAMark) {
  options.failure_timeout = 2s;
  options.mark_idle_timeout = 1h;
  options.is_timeout_adaptive = false;
  start_cluster();
  create_volumes(1);
  const std::vector<const Node*> controllers = get_map().list_up_nodes(NodeRole::kController);
  const std::array names{controllers[1]->name, controllers[2]->name};
  const std::string planner = controllers[0]->name;
  // A round takes 1.1 s, and each of the two controllers misses every other one.
  for (size_t round = 0; round < 6; ++round) {
    network.block(names[round % 2], planner);
    if (round == 0) nodes[planner]->loop.report_written_volumes({1});
    world.run_for(1070ms);
    network.unblock(names[round % 2], planner);
    world.run_for(30ms);
  }
  EXPECT_EQ(count_marks(DirtyMark::kClear), 0);
  EXPECT_THAT(evicted_names, testing::IsEmpty());
}

TEST_F(MarkMaintainerTest, ClearingAwaitsEveryHomeAndSurvivesThePlanner) {
  start_cluster();
  create_volumes(1);
  nodes["c3"]->has_unstored_volume = true;
  nodes["c3"]->loop.report_written_volumes({1});
  ASSERT_TRUE(wait_for_marks(DirtyMark::kSet));
  std::optional<Result<AdminReply>> reply;
  submit({.operation = kSetVolumePolicy, .names = {"v0"}, .policy = WritePolicy::kWriteThrough},
         60s, reply);
  ASSERT_TRUE(wait_for_marks(DirtyMark::kClearing));
  kill_node("c1");
  world.run_for(5s);
  EXPECT_EQ(count_marks(DirtyMark::kClearing), 1);
  EXPECT_FALSE(reply);
  nodes["c3"]->has_unstored_volume = false;
  ASSERT_TRUE(wait_until([&] { return reply.has_value(); }));
  EXPECT_TRUE(*reply);
  EXPECT_EQ(count_marks(DirtyMark::kClear), 1);
}

}  // namespace
}  // namespace symblock
