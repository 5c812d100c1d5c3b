// Pinned names in a cluster that has another volume with their ID, and across the upgrade.
#include "map/volume_tag.hpp"
#include "map/catalog_transitions.hpp"
#include "map/cluster_version.hpp"
#include "map/pinned_name.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

class VolumeTagTest : public testing::Test, public MapBuilder {
 protected:
  VolumeTagTest() {
    commit([](MapEditor& editor) { add_volume(editor, std::string(kMaxNameSize, 'x')); });
  }

  static void add_volume(MapEditor& editor, const std::string& name) {
    EXPECT_TRUE(create_volumes(editor, std::vector{name}, kExtentSize, {}));
  }
};

TEST_F(VolumeTagTest, NameOpensNoVolumeOfAnotherClusterOrHistory) {
  const std::string name = format_pinned_name(get_map(), *get_map().find_volume(1), 1);
  EXPECT_TRUE(parse_pinned_name(get_map(), name));
  const std::vector<std::function<void(MapEditor&)>> changes{
      [](MapEditor& editor) { ++editor.edit_settings().cluster_id; },
      [](MapEditor& editor) { ++editor.edit_settings().history_id; },
      [](MapEditor& editor) {
        Volume volume = *editor.get_map().find_volume(1);
        volume.origin = {volume.origin.cluster_id + 1, 1};
        editor.put_volume(volume);
      }};
  for (const auto& change : changes) {
    MapEditor editor(store.get_map());
    change(editor);
    EXPECT_FALSE(parse_pinned_name(editor.get_map(), name));
  }
}

TEST_F(VolumeTagTest, UntaggedNameNeedsACommandOfTheEarlierRelease) {
  EXPECT_FALSE(parse_pinned_name(get_map(), "disk~1.1"));
  commit([](MapEditor& editor) { record_untagged_pin(editor, 1); });
  EXPECT_TRUE(parse_pinned_name(get_map(), fmt::format("disk~1.{}", get_map().version)));
}

TEST_F(VolumeTagTest, UpgradeKeepsTheIdentitiesOfExistingVolumes) {
  MapEditor editor(store.get_map());
  const ClusterMap& map = editor.get_map();
  editor.set_cluster_version(kFirstClusterVersion);
  const std::string tagged_name = format_pinned_name(map, *map.find_volume(1), 1);
  EXPECT_TRUE(parse_pinned_name(map, "disk~1.1"));
  ASSERT_TRUE(raise_cluster_version(editor, kClusterVersion5));
  add_volume(editor, "new");
  EXPECT_TRUE(parse_pinned_name(map, tagged_name));
  EXPECT_TRUE(parse_pinned_name(map, "disk~1.1"));
  EXPECT_TRUE(precedes_volume_tags(map, *map.find_volume(1)));
  EXPECT_FALSE(parse_pinned_name(map, "new~2.1"));
  EXPECT_FALSE(precedes_volume_tags(map, *map.find_volume(2)));
}

}  // namespace
}  // namespace symblock
