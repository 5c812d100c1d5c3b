#include "map/move_transitions.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

class MoveTest : public testing::Test, public MapBuilder {
 protected:
  MoveTest() : MapBuilder(8) {
    admit_cluster(4, 2);
    converge();
    commit([](MapEditor& editor) { editor.edit_settings().is_balancer_paused = true; });
  }

  int start(const Placement& target) {
    return run_transition([&](MapEditor& editor) { return start_move(editor, 0, target); });
  }
  [[nodiscard]] const Slice& get_slice() const { return get_map().get_slice(0); }
  // Returns two shards on controllers without a copy.
  [[nodiscard]] Placement choose_distant_target() const {
    std::vector<ShardId> shards;
    for (NodeId id = 1; id <= 4; ++id) {
      if (!has_copy_on_node(get_slice(), id)) shards.push_back({id, 0});
    }
    return {shards[0], shards[1]};
  }
};

TEST_F(MoveTest, ReachesEveryPlacementWithTwoCopiesThroughout) {
  for (uint32_t index = 0; index < 64; ++index) {
    const Placement source = get_placement(get_slice());
    const Placement target{{index / 16 + 1, index / 8 % 2}, {index / 2 % 4 + 1, index % 2}};
    if (target.home.node == target.mirror.node) continue;
    for (const Placement& placement : {target, source}) {
      ASSERT_EQ(start(placement), 0);
      for (int step = 0; step < 4; ++step) {
        ASSERT_TRUE(get_slice().mirror);
        finish_shard_work();
        plan();
      }
      ASSERT_EQ(get_placement(get_slice()), placement);
      ASSERT_FALSE(get_slice().target || get_slice().syncing);
    }
  }
}

TEST_F(MoveTest, RefusesInvalidTargetsAndASecondMove) {
  const Placement target = choose_distant_target();
  EXPECT_EQ(start({target.home, {target.home.node, 1}}), EINVAL);
  EXPECT_EQ(start({target.home, {target.mirror.node, 2}}), EINVAL);
  EXPECT_EQ(start({target.home, {get_node("p1").id, 0}}), ENOENT);
  EXPECT_EQ(start({target.home, {99, 0}}), ENOENT);
  EXPECT_EQ(start(target), 0);
  EXPECT_EQ(start(target), EBUSY);
}

TEST_F(MoveTest, IsCanceledWhenItsTargetFails) {
  const Placement target = choose_distant_target();
  ASSERT_EQ(start(target), 0);
  evict(get_map().find_node(target.mirror.node)->name);
  converge();
  EXPECT_TRUE(get_slice().mirror);
  EXPECT_FALSE(get_slice().target);
}

TEST_F(MoveTest, EvictionOfEitherNodeDropsACopyBesideTheMirror) {
  for (const auto failed_copy : {&Placement::mirror, &Placement::home}) {
    const Placement source = get_placement(get_slice());
    ASSERT_EQ(start({source.home, {source.mirror.node, 1 - source.mirror.index}}), 0);
    ASSERT_TRUE(get_slice().syncing);
    evict(get_map().find_node((source.*failed_copy).node)->name);
    EXPECT_FALSE(get_slice().syncing);
    EXPECT_EQ(get_slice().retained.size(), 1);
    converge();
  }
}

}  // namespace
}  // namespace symblock
