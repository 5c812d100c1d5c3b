#include <gmock/gmock.h>

#include <cerrno>

#include "map/catalog_transitions.hpp"
#include "map/clone_parents.hpp"
#include "map/clone_transitions.hpp"
#include "map/snapshot_transitions.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

class CloneTransitionTest : public testing::Test, public MapBuilder {
 protected:
  using NameList = std::vector<std::string>;

  CloneTransitionTest() : MapBuilder(4) {
    admit_cluster(3);
    converge();
    run_transition([](MapEditor& editor) {
      return create_volumes(editor, NameList{"image"}, kExtentSize, WritePolicy::kWriteThrough);
    });
  }

  void take_durable_snapshot(const std::string& name) {
    run_transition([&](MapEditor& editor) { return create_snapshots(editor, "", {&name, 1}, 0); });
    commit(begin_cut);
    for (int step = 0; step < 2; ++step) {
      commit([&](MapEditor& editor) { advance_cut(editor, get_map().version); });
    }
    commit([&](MapEditor& editor) { mark_snapshots_durable(editor, get_map().version); });
  }
  int request_clones(const std::string& snapshot_name, const NameList& names,
                     const std::vector<SnapshotId>& ids = {}) {
    return run_transition(
        [&](MapEditor& editor) { return create_clones(editor, snapshot_name, ids, names); });
  }
  void erase_snapshot(const std::string& name) {
    run_transition(
        [&](MapEditor& editor) { return delete_snapshots(editor, {&name, 1}, {}, false); });
  }
  void purge_volume(const std::string& name) {
    commit([&](MapEditor& editor) { editor.erase_volume(get_map().find_volume(name)->id); });
  }
};

TEST_F(CloneTransitionTest, CloneHasTheSnapshotsSizeThePolicyAndNoOtherState) {
  take_durable_snapshot("image@a");
  commit([&](MapEditor& editor) {
    Volume image = *get_map().find_volume("image");
    image.sole_writer_id = 7;
    editor.put_volume(image);
    EXPECT_TRUE(resize_volume(editor, "image", uint64_t{2} * kExtentSize));
  });
  EXPECT_EQ(request_clones("image@a", {"clone"}, {99}), ECANCELED);
  ASSERT_EQ(request_clones("image@a", {"clone"}), 0);
  const Volume& clone = *get_map().find_volume("clone");
  EXPECT_EQ(clone.size, kExtentSize);
  EXPECT_EQ(clone.policy, WritePolicy::kWriteThrough);
  EXPECT_EQ(clone.sole_writer_id, 0);
  EXPECT_EQ(clone.mark, DirtyMark::kClear);
}

TEST_F(CloneTransitionTest, OnlyTheLastCloneOfADeletedSnapshotStartsASweep) {
  const VolumeId image_id = get_map().find_volume("image")->id;
  take_durable_snapshot("image@a");
  ASSERT_EQ(request_clones("image@a", {"first", "second"}), 0);
  erase_snapshot("image@a");
  const MapVersion deletion_version = get_map().version;
  purge_volume("first");
  EXPECT_TRUE(get_map().get_cuts(image_id).empty());
  EXPECT_EQ(get_map().get_retained_cuts(image_id).size(), 1);
  EXPECT_EQ(get_map().find_volume(image_id)->prune_version, deletion_version);
  purge_volume("second");
  EXPECT_TRUE(get_map().get_retained_cuts(image_id).empty());
  EXPECT_EQ(get_map().find_volume(image_id)->prune_version, get_map().version);
}

TEST_F(CloneTransitionTest, PurgedParentsKeepTheirAncestorsUntilTheLastClone) {
  take_durable_snapshot("image@a");
  ASSERT_EQ(request_clones("image@a", {"child"}), 0);
  const Volume child = *get_map().find_volume("child");
  take_durable_snapshot("child@a");
  ASSERT_EQ(request_clones("child@a", {"grandchild"}), 0);
  for (const char* name : {"image", "child"}) {
    purge_volume(name);
    EXPECT_EQ(get_map().settings.parent_prune_version, get_map().version);
  }
  EXPECT_TRUE(is_purged_parent(get_map(), child.id));
  EXPECT_THAT(child.ancestors, testing::ElementsAreArray(get_map().get_ancestors(child.id)));
  EXPECT_EQ(index_clone_parents(get_map(), nullptr)->size(), 2);
  purge_volume("grandchild");
  EXPECT_TRUE(get_map().parents->empty());
}

TEST_F(CloneTransitionTest, DeletedSnapshotsCountTowardTheLimitOfClonedOnes) {
  for (size_t index = 0; index <= kMaxClonedSnapshotCount; ++index) {
    take_durable_snapshot("image@a");
    EXPECT_EQ(request_clones("image@a", {fmt::format("clone-{}", index)}),
              index < kMaxClonedSnapshotCount ? 0 : ENOSPC);
    erase_snapshot("image@a");
  }
}

TEST_F(CloneTransitionTest, SumOfAllLevelsIsLimited) {
  std::string parent_name = "image";
  for (int level = 1; level <= 3; ++level) {
    take_durable_snapshot(parent_name + "@a");
    const std::string name = fmt::format("level-{}", level);
    ASSERT_EQ(request_clones(std::exchange(parent_name, name) + "@a", {name}), 0);
  }
  NameList names((kMaxAncestorCount - 6) / 3 + 1);
  for (size_t index = 0; index < names.size(); ++index) names[index] = std::to_string(index);
  EXPECT_EQ(request_clones("level-2@a", names), ENOSPC);
  names.pop_back();
  EXPECT_EQ(request_clones("level-2@a", names), 0);
}

}  // namespace
}  // namespace symblock
