#include <gmock/gmock.h>

#include "base/checksum.hpp"
#include "control/admin_transition.hpp"
#include "map/catalog_transitions.hpp"
#include "map/data_loss.hpp"
#include "map/loss_transitions.hpp"
#include "map/map_health.hpp"
#include "map/mark_transitions.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DirtyMarkTest : public testing::Test, public MapBuilder {
 protected:
  DirtyMarkTest() {
    admit_cluster(2);
    converge();
  }

  VolumeId create_volume(uint64_t size = kExtentSize,
                         WritePolicy policy = WritePolicy::kWriteBack) {
    const VolumeId id = get_map().settings.next_volume_id;
    const std::string name = fmt::format("volume-{}", id);
    commit(
        [&](MapEditor& editor) { EXPECT_TRUE(create_volumes(editor, {&name, 1}, size, policy)); });
    return id;
  }

  Volume get_volume(VolumeId id) const { return *get_map().find_volume(id); }
  std::vector<VolumeId> list_lost_volumes() const {
    return summarize_health(get_map()).lost_volumes;
  }

  bool set_mark(VolumeId id) {
    return commit([&](MapEditor& editor) { set_marks(editor, {&id, 1}); });
  }
  bool begin_clearing(VolumeId id) {
    return commit([&](MapEditor& editor) { begin_clearing_marks(editor, {&id, 1}); });
  }
  bool finish_clearing(MapVersion stored_version) {
    return commit([&](MapEditor& editor) { finish_clearing_marks(editor, stored_version); });
  }

  void lose_extent(VolumeId id, uint64_t extent_index = 0) {
    commit([&](MapEditor& editor) {
      Slice& slice = editor.edit_slice(get_routing_key(id, extent_index * kBlocksPerExtent));
      slice.loss_version = slice.epoch;
    });
  }

  bool accept_losses(VolumeId id, MapVersion known_version) {
    const std::string name = get_volume(id).name;
    return commit(
        [&](MapEditor& editor) { EXPECT_TRUE(accept_loss(editor, {&name, 1}, known_version)); });
  }
};

TEST_F(DirtyMarkTest, LossAffectsOnlyVolumesThatWereNotClear) {
  constexpr uint64_t kSize = uint64_t{1} << 40;
  const VolumeId marked = create_volume(kSize, WritePolicy::kBatteryBacked);
  const VolumeId clearing = create_volume(kSize);
  const VolumeId cleared = create_volume(kSize);
  const VolumeId marked_later = create_volume(kSize);
  EXPECT_FALSE(set_mark(create_volume(kSize, WritePolicy::kWriteThrough)));
  for (const VolumeId id : {marked, clearing, cleared}) EXPECT_TRUE(set_mark(id));
  begin_clearing(cleared);
  finish_clearing(get_map().version);
  begin_clearing(clearing);
  lose_extent(marked);
  EXPECT_TRUE(set_mark(marked_later));
  EXPECT_THAT(list_lost_volumes(), ElementsAre(marked, clearing));
  EXPECT_TRUE(set_mark(clearing));
  EXPECT_THAT(list_lost_volumes(), ElementsAre(marked, clearing));
}

TEST_F(DirtyMarkTest, LossAffectsOnlyVolumesWithABlockInItsRange) {
  std::vector<VolumeId> expected_ids;
  const size_t lost_index = get_map().get_base_index(get_routing_key(1, 0));
  for (int count = 0; count < 100; ++count) {
    const VolumeId id = create_volume(kExtentSize + kSectorSize);
    set_mark(id);
    if (get_map().get_base_index(get_routing_key(id, 0)) == lost_index ||
        get_map().get_base_index(get_routing_key(id, kBlocksPerExtent)) == lost_index) {
      expected_ids.push_back(id);
    }
  }
  lose_extent(1);
  EXPECT_EQ(list_lost_volumes(), expected_ids);
  // Blocks that are added later were never in the lost caches.
  commit([&](MapEditor& editor) {
    for (const auto& [id, volume] : *get_map().volumes) {
      EXPECT_TRUE(resize_volume(editor, volume.name, uint64_t{1} << 40));
    }
  });
  EXPECT_EQ(list_lost_volumes(), expected_ids);
}

TEST_F(DirtyMarkTest, ReportFromAnEarlierClearingDoesNotCount) {
  const VolumeId id = create_volume();
  set_mark(id);
  begin_clearing(id);
  EXPECT_FALSE(may_cache_writes(get_volume(id)));
  const MapVersion stored_version = get_map().version;
  set_mark(id);
  EXPECT_FALSE(finish_clearing(stored_version));
  begin_clearing(id);
  EXPECT_FALSE(finish_clearing(stored_version));
  EXPECT_TRUE(finish_clearing(get_map().version));
}

TEST_F(DirtyMarkTest, LostVolumeIsClearedOnlyByReportsAfterItsRecovery) {
  const VolumeId id = create_volume();
  set_mark(id);
  begin_clearing(id);
  lose_extent(id);
  const MapVersion loss_version = get_map().version;
  EXPECT_FALSE(finish_clearing(loss_version));
  accept_losses(id, loss_version);
  EXPECT_FALSE(finish_clearing(loss_version));
  EXPECT_TRUE(finish_clearing(get_map().version));
}

TEST_F(DirtyMarkTest, RecoveryInvalidatesOnlyHandlesOfLostVolumes) {
  const VolumeId lost = create_volume();
  const VolumeId intact = create_volume();
  ASSERT_NE(get_map().get_base_index(get_routing_key(lost, 0)),
            get_map().get_base_index(get_routing_key(intact, 0)));
  set_mark(lost);
  lose_extent(lost);
  const MapVersion loss_version = get_map().version;
  EXPECT_TRUE(is_opened_before_loss(get_map(), get_volume(lost), loss_version - 1));
  EXPECT_FALSE(is_opened_before_loss(get_map(), get_volume(lost), loss_version));
  // The operator has not seen this loss, but it has no block of the lost volume.
  lose_extent(intact);
  EXPECT_FALSE(accept_losses(intact, get_map().version));
  EXPECT_TRUE(accept_losses(lost, loss_version));
  EXPECT_THAT(list_lost_volumes(), IsEmpty());
  EXPECT_TRUE(is_opened_before_recovery(get_volume(lost), loss_version));
  EXPECT_FALSE(is_opened_before_recovery(get_volume(lost), get_map().version));
  EXPECT_FALSE(is_opened_before_recovery(get_volume(intact), 1));
}

TEST_F(DirtyMarkTest, DelayedRequestDoesNotUndoANewerPolicy) {
  const VolumeId id = create_volume();
  set_mark(id);
  uint64_t token = 0;
  const auto set_policy = [&](WritePolicy policy, MapVersion base_version) {
    const AdminRequest request{.operation = AdminOperation::kSetVolumePolicy,
                               .names = {get_volume(id).name},
                               .policy = policy};
    commit([&](MapEditor& editor) {
      execute_admin_request(editor, {++token, base_version, request});
    });
    return get_map().find_receipt(token)->error.code;
  };
  const MapVersion old_version = get_map().version;
  EXPECT_EQ(set_policy(WritePolicy{9}, old_version), EINVAL);
  EXPECT_EQ(set_policy(WritePolicy::kWriteThrough, old_version), 0);
  EXPECT_EQ(set_policy(WritePolicy::kBatteryBacked, old_version), ESTALE);
  EXPECT_EQ(get_volume(id).policy, WritePolicy::kWriteThrough);
  EXPECT_EQ(get_volume(id).mark, DirtyMark::kClearing);
}

TEST_F(DirtyMarkTest, UnacceptedLossInFormatVersion1IsStillReported) {
  const VolumeId write_back = create_volume();
  const VolumeId write_through = create_volume(kExtentSize, WritePolicy::kWriteThrough);
  lose_extent(write_back);
  lose_extent(write_through);
  // The fields that version 2 added have their defaults, as if they were missing.
  ClusterMap old_map = get_map();
  old_map.settings.cluster_version = kFirstClusterVersion;
  ByteVector snapshot = encode_map_snapshot(old_map);
  store_value(snapshot.data(), uint32_t{1});
  store_value(&snapshot[4], compute_checksum(ByteSpan(snapshot).subspan(8)));
  MapStore old_store;
  ASSERT_TRUE(old_store.apply_update(snapshot));
  EXPECT_THAT(summarize_health(*old_store.get_map()).lost_volumes, ElementsAre(write_back));
}

}  // namespace
}  // namespace symblock
