#include "map/map_lineage.hpp"

#include <gmock/gmock.h>

#include "map/map_format.hpp"
#include "map/map_store.hpp"

namespace symblock {
namespace {

void commit_version(MapStore& store, uint64_t incarnation) {
  MapEditor editor(store.get_map());
  record_proposer(editor, incarnation);
  ASSERT_TRUE(store.apply_update(editor.encode_delta()));
}

class MapLineageTest : public testing::Test {
 protected:
  MapLineageTest() {
    for (MapStore* store : {&first, &second}) {
      EXPECT_TRUE(store->apply_update(encode_genesis_map(1, 2).value()));
      commit_version(*store, 1);
    }
  }

  MapStore first;
  MapStore second;
};

TEST_F(MapLineageTest, SnapshotOfALongerForkIsRefused) {
  commit_version(first, 1);
  for (int count = 0; count < 5; ++count) commit_version(second, 2);
  const Result<void> applied = first.apply_update(encode_map_snapshot(*second.get_map()));
  ASSERT_FALSE(applied);
  EXPECT_THAT(applied.error().message, testing::HasSubstr("has forked"));
  EXPECT_EQ(first.get_version(), 3U);
}

TEST_F(MapLineageTest, DescendantIsAcceptedAfterItsOldestProposersAreDropped) {
  for (uint64_t incarnation = 2; incarnation < kMaxProposerCount + 5; ++incarnation) {
    commit_version(second, incarnation);
    ASSERT_TRUE(check_descent(*first.get_map(), *second.get_map()));
  }
  EXPECT_EQ(second.get_map()->proposers->size(), kMaxProposerCount);
  EXPECT_TRUE(first.apply_update(encode_map_snapshot(*second.get_map())));
}

TEST_F(MapLineageTest, SkipAdvancesTheVersionAndEveryCounter) {
  const ClusterSettings before = first.get_map()->settings;
  ASSERT_TRUE(skip_lost_versions(first, 0, 7));
  const ClusterMap& map = *first.get_map();
  EXPECT_EQ(map.version, 2 + kSkippedVersionCount);
  constexpr uint32_t kMinSkippedCount = 8192;
  EXPECT_GE(map.settings.next_volume_id, before.next_volume_id + kMinSkippedCount);
  EXPECT_GE(map.settings.next_snapshot_id, before.next_snapshot_id + kMinSkippedCount);
  for (const auto counter :
       {&ClusterSettings::next_node_id, &ClusterSettings::next_host_id,
        &ClusterSettings::next_namespace_id, &ClusterSettings::next_schedule_id,
        &ClusterSettings::next_administrator_id}) {
    EXPECT_GE(map.settings.*counter, before.*counter + kMinSkippedCount);
  }
  EXPECT_TRUE(check_descent(*second.get_map(), map));
  EXPECT_FALSE(is_version_skipped(map, 2));
  EXPECT_TRUE(is_version_skipped(map, 3));
  EXPECT_FALSE(is_version_skipped(map, map.version));
}

TEST_F(MapLineageTest, SecondSkipFromOneMapRepeatsNoVersionOrId) {
  ASSERT_TRUE(skip_lost_versions(first, 0, 7));
  ASSERT_TRUE(skip_lost_versions(second, first.get_version(), 1007));
  EXPECT_TRUE(is_version_skipped(*second.get_map(), first.get_version()));
  EXPECT_NE(first.get_map()->settings.next_administrator_id,
            second.get_map()->settings.next_administrator_id);
  EXPECT_FALSE(check_descent(*first.get_map(), *second.get_map()));
}

TEST_F(MapLineageTest, SkipBeyondTheLastVersionFails) {
  EXPECT_EQ(skip_lost_versions(first, kMaxMapVersion - 10, 7).error().code, EOVERFLOW);
  EXPECT_EQ(first.get_version(), 2U);
}

}  // namespace
}  // namespace symblock
