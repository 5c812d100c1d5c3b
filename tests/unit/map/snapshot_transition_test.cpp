#include <gmock/gmock.h>

#include <cerrno>

#include "map/catalog_transitions.hpp"
#include "map/host_transitions.hpp"
#include "map/snapshot_table.hpp"
#include "map/snapshot_transitions.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

class SnapshotTransitionTest : public testing::Test, public MapBuilder {
 protected:
  using NameList = std::vector<std::string>;

  SnapshotTransitionTest() : MapBuilder(4) {
    admit_cluster(3);
    converge();
    run_transition([](MapEditor& editor) {
      return create_volumes(editor, NameList{"a", "b", "c"}, kExtentSize, {});
    });
  }

  int request_snapshots(const NameList& names) {
    return run_transition(
        [&](MapEditor& editor) { return create_snapshots(editor, "", names, 0); });
  }
  void run_cut() {
    commit(begin_cut);
    for (int step = 0; step < 2; ++step) {
      commit([&](MapEditor& editor) { EXPECT_TRUE(advance_cut(editor, get_map().version)); });
    }
  }
  void take_snapshot(const std::string& name) {
    ASSERT_EQ(request_snapshots({name}), 0);
    run_cut();
  }
  int delete_snapshot(const std::string& name, const std::vector<SnapshotId>& ids = {}) {
    return run_transition(
        [&](MapEditor& editor) { return delete_snapshots(editor, {&name, 1}, ids, false); });
  }
  void resize_to_extents(uint64_t count) {
    run_transition(
        [&](MapEditor& editor) { return resize_volume(editor, "a", count * kExtentSize); });
  }
  VolumeSnapshot get_entry(const std::string& name) {
    return get_named_snapshots(VolumeView(get_map(), ""), {&name, 1}).value().front();
  }
};

TEST_F(SnapshotTransitionTest, RequestsShareACutUntilOneRepeatsAVolume) {
  ASSERT_EQ(request_snapshots({"a@x"}), 0);
  ASSERT_EQ(request_snapshots({"b@x"}), 0);
  ASSERT_EQ(request_snapshots({"c@x", "a@y"}), 0);
  run_cut();
  EXPECT_EQ(get_entry("a@x").get_cut_version(), get_entry("b@x").get_cut_version());
  EXPECT_FALSE(is_closed(*get_entry("c@x").snapshot));
  run_cut();
  EXPECT_EQ(get_entry("c@x").get_cut_version(), get_entry("a@y").get_cut_version());
  EXPECT_GT(get_entry("a@y").get_cut_version(), get_entry("a@x").snapshot->close_version);
}

TEST_F(SnapshotTransitionTest, ReportOfAnAbortedCutAdvancesNoOther) {
  ASSERT_EQ(request_snapshots({"a@x"}), 0);
  commit(begin_cut);
  const MapVersion prepare_version = get_map().version;
  commit([&](MapEditor& editor) { advance_cut(editor, prepare_version); });
  commit([&](MapEditor& editor) { EXPECT_TRUE(abort_cut(editor, prepare_version)); });
  EXPECT_TRUE(get_map().get_cuts(get_entry("a@x").volume->id).empty());
  EXPECT_EQ(get_entry("a@x").volume->prune_version, get_map().version);
  const MapVersion reported_version = get_map().version;
  commit(begin_cut);
  EXPECT_FALSE(commit([&](MapEditor& editor) {
    advance_cut(editor, reported_version);
    abort_cut(editor, prepare_version);
  }));
}

TEST_F(SnapshotTransitionTest, LimitCountsTheSnapshotsThatWait) {
  for (size_t index = 0; index < kMaxVolumeSnapshotCount; ++index) {
    ASSERT_EQ(request_snapshots({fmt::format("a@{}", index)}), 0);
  }
  EXPECT_EQ(request_snapshots({"b@x", "a@x"}), ENOSPC);
  ASSERT_EQ(delete_snapshot("a@7"), 0);
  EXPECT_EQ(request_snapshots({"b@x", "a@x"}), 0);
}

TEST_F(SnapshotTransitionTest, DelayedDeletionSparesANewerSnapshotOfTheName) {
  take_snapshot("a@x");
  const SnapshotId id = get_entry("a@x").snapshot->id;
  ASSERT_EQ(delete_snapshot("a@x", {id}), 0);
  EXPECT_EQ(get_map().find_volume("a")->prune_version, get_map().version);
  take_snapshot("a@x");
  EXPECT_EQ(delete_snapshot("a@x", {id}), ECANCELED);
}

TEST_F(SnapshotTransitionTest, EachSnapshotKeepsItsSizeAndNoOtherSizeIsStored) {
  resize_to_extents(2);
  take_snapshot("a@x");
  resize_to_extents(3);
  resize_to_extents(4);
  take_snapshot("a@y");
  resize_to_extents(5);
  take_snapshot("a@z");
  EXPECT_EQ(get_entry("a@x").get_size(), 2 * kExtentSize);
  EXPECT_EQ(get_entry("a@y").get_size(), 4 * kExtentSize);
  EXPECT_EQ(get_entry("a@z").get_size(), 5 * kExtentSize);
  ASSERT_EQ(delete_snapshot("a@x"), 0);
  resize_to_extents(6);
  EXPECT_EQ(get_entry("a@y").get_size(), 4 * kExtentSize);
  EXPECT_EQ(get_entry("a@z").get_size(), 5 * kExtentSize);
  EXPECT_EQ(get_entry("a@z").volume->earlier_sizes.size(), 2);
}

TEST_F(SnapshotTransitionTest, DeletionOfManyVolumesEditsTheSnapshotsOnce) {
  NameList volume_names;
  NameList snapshot_names{"a@x"};
  for (int index = 0; index < 3000; ++index) {
    snapshot_names.push_back(volume_names.emplace_back(fmt::format("v{}", index)) + "@x");
  }
  run_transition(
      [&](MapEditor& editor) { return create_volumes(editor, volume_names, kExtentSize, {}); });
  ASSERT_EQ(request_snapshots(snapshot_names), 0);
  run_cut();
  commit([&](MapEditor& editor) {
    EXPECT_TRUE(delete_volumes(editor, volume_names));
    EXPECT_EQ(editor.get_edit_count(), 2 * volume_names.size() + 1);
  });
  EXPECT_EQ(get_map().volume_cuts->size(), 1);
  EXPECT_THAT(get_entry("a@x").snapshot->volume_ids, testing::SizeIs(1));
}

TEST_F(SnapshotTransitionTest, GrantWithoutSnapshotsCountsAsARevocation) {
  const auto grant = [&](bool allows_snapshots) {
    return run_transition([&](MapEditor& editor) {
      return grant_volumes(editor, "host", NameList{"a"}, GrantMode::kExclusive, allows_snapshots);
    });
  };
  run_transition([](MapEditor& editor) { return create_host(editor, "host"); });
  ASSERT_EQ(grant(true), 0);
  EXPECT_TRUE(get_map().find_volume("a")->revocations.empty());
  ASSERT_EQ(grant(false), 0);
  EXPECT_EQ(get_map().find_volume("a")->revocations.at(0).version, get_map().version);
}

}  // namespace
}  // namespace symblock
