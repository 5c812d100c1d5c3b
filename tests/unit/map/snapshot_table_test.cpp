#include "map/snapshot_table.hpp"

#include <gmock/gmock.h>

#include "map/catalog_transitions.hpp"
#include "map/map_format.hpp"
#include "map/map_store.hpp"

namespace symblock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(SnapshotCut, OddVersionsJoinTheSnapshotUntilItCloses) {
  const SnapshotCut cut{5, 7};
  EXPECT_TRUE(is_in_snapshot(get_first_write_version(5) - 2, cut));
  EXPECT_FALSE(is_in_snapshot(get_first_write_version(5), cut));
  EXPECT_TRUE(is_in_snapshot(get_first_write_version(6) + 1, cut));
  EXPECT_FALSE(is_in_snapshot(get_first_write_version(7) + 1, cut));
  EXPECT_TRUE(is_in_snapshot(get_first_write_version(100) + 1, {.cut_version = 5}));
}

TEST(SnapshotCut, RetentionAgreesWithASearchOfAllCuts) {
  const std::vector<SnapshotCut> cuts{{2, 4}, {4, 5}, {4, 5}, {8, 9}, {.cut_version = 11}};
  const auto get_version = [](uint32_t step) {
    return get_first_write_version(step / 3) + step % 3;
  };
  for (uint32_t step = 0; step < 40; ++step) {
    for (uint32_t next_step = step + 1; next_step < 40; ++next_step) {
      const bool is_expected = std::ranges::any_of(cuts, [&](SnapshotCut cut) {
        return is_in_snapshot(get_version(step), cut) &&
               !is_in_snapshot(get_version(next_step), cut);
      });
      EXPECT_EQ(is_retained(get_version(step), get_version(next_step), cuts), is_expected);
    }
  }
}

class SnapshotTable : public testing::Test {
 protected:
  SnapshotTable() {
    EXPECT_TRUE(store.apply_update(encode_genesis_map(1, 2).value()));
    EXPECT_TRUE(commit_edit([](MapEditor& editor) {
      const std::vector<std::string> names{"first", "second"};
      EXPECT_TRUE(create_volumes(editor, names, kExtentSize, WritePolicy::kWriteBack));
      editor.edit_settings().next_snapshot_id = 1000;
    }));
    while (store.get_version() < 10) EXPECT_TRUE(commit_edit([](MapEditor&) {}));
  }

  static Snapshot make_snapshot(SnapshotId id, MapVersion cut_version, MapVersion close_version) {
    return {.id = id,
            .name = "daily",
            .state = close_version == 0 ? SnapshotState::kCut : SnapshotState::kCached,
            .prepare_version = cut_version - 1,
            .cut_version = cut_version,
            .close_version = close_version,
            .volume_ids = {1, 2}};
  }

  Result<void> commit_edit(const std::function<void(MapEditor&)>& edit) {
    MapEditor editor(store.get_map());
    edit(editor);
    return store.apply_update(editor.encode_delta());
  }

  Result<void> put_snapshot(const Snapshot& snapshot) {
    return commit_edit([&](MapEditor& editor) { editor.put_snapshot(snapshot); });
  }

  static std::vector<SnapshotCut> list_cuts(const ClusterMap& map, VolumeId id) {
    return {map.get_cuts(id).begin(), map.get_cuts(id).end()};
  }

  MapStore store;
};

TEST_F(SnapshotTable, CutsFollowTheSnapshots) {
  ASSERT_TRUE(put_snapshot({.id = 1, .name = "daily", .prepare_version = 5, .volume_ids = {1}}));
  EXPECT_THAT(list_cuts(*store.get_map(), 1), IsEmpty());
  ASSERT_TRUE(put_snapshot(make_snapshot(1, 6, 0)));
  ASSERT_TRUE(put_snapshot(make_snapshot(2, 3, 4)));
  EXPECT_THAT(list_cuts(*store.get_map(), 2),
              ElementsAre(SnapshotCut{3, 4}, SnapshotCut{6, kOpenCloseVersion}));
  ASSERT_TRUE(commit_edit([](MapEditor& editor) {
    editor.put_snapshot(make_snapshot(1, 6, 8));
    editor.erase_snapshot(2);
    EXPECT_THAT(list_cuts(editor.get_map(), 1), ElementsAre(SnapshotCut{6, 8}));
  }));
  MapStore other_store;
  ASSERT_TRUE(other_store.apply_update(encode_map_snapshot(*store.get_map())));
  for (const MapPointer& map : {store.get_map(), other_store.get_map()}) {
    EXPECT_THAT(list_cuts(*map, 1), ElementsAre(SnapshotCut{6, 8}));
  }
}

TEST_F(SnapshotTable, ErasedVolumeLeavesItsSnapshots) {
  ASSERT_TRUE(put_snapshot(make_snapshot(1, 3, 4)));
  ASSERT_TRUE(commit_edit([](MapEditor& editor) { editor.erase_volume(1); }));
  EXPECT_THAT(store.get_map()->find_snapshot(1)->volume_ids, ElementsAre(2));
  EXPECT_THAT(list_cuts(*store.get_map(), 1), IsEmpty());
  const MapChange change{.settings = store.get_map()->settings, .volumes = {.erased_ids = {2}}};
  EXPECT_THAT(
      store.apply_update(encode_map_delta(store.get_map()->get_head(), change)).error().message,
      HasSubstr("does not exist"));
  ASSERT_TRUE(commit_edit([](MapEditor& editor) { editor.erase_volume(2); }));
  EXPECT_TRUE(store.get_map()->snapshots->empty());
  EXPECT_TRUE(store.get_map()->volume_cuts->empty());
}

TEST_F(SnapshotTable, InvalidSnapshotIsRefused) {
  ASSERT_TRUE(put_snapshot(make_snapshot(1, 3, 6)));
  const auto get_message = [this](const std::function<void(Snapshot&)>& edit) {
    Snapshot snapshot = make_snapshot(2, 7, 8);
    edit(snapshot);
    const Result<void> result = put_snapshot(snapshot);
    return result ? "" : result.error().message;
  };
  EXPECT_THAT(get_message([](auto& entry) { entry.id = 1000; }), HasSubstr("unallocated"));
  EXPECT_THAT(get_message([](auto& entry) { entry.name = "a@b"; }), HasSubstr("name"));
  EXPECT_THAT(get_message([](auto& entry) { entry.name.assign(64, 'a'); }), HasSubstr("name"));
  EXPECT_THAT(get_message([](auto& entry) { entry.close_version = 0; }), HasSubstr("versions"));
  EXPECT_THAT(get_message([](auto& entry) { entry.close_version = 99; }), HasSubstr("versions"));
  EXPECT_THAT(get_message([](auto& entry) { entry.volume_ids = {1, 1}; }), HasSubstr("order"));
  EXPECT_THAT(get_message([](auto& entry) { entry.volume_ids = {3}; }), HasSubstr("not exist"));
  EXPECT_THAT(get_message([](auto& entry) { entry = make_snapshot(2, 5, 8); }),
              HasSubstr("overlap"));
  EXPECT_EQ(get_message([](auto& /*entry*/) {}), "");
}

TEST_F(SnapshotTable, VolumeHasAtMost256Snapshots) {
  for (SnapshotId id = 1; id <= 256; ++id) ASSERT_TRUE(put_snapshot(make_snapshot(id, 3, 4)));
  EXPECT_THAT(put_snapshot(make_snapshot(257, 3, 4)).error().message, HasSubstr("too many"));
}

}  // namespace
}  // namespace symblock
