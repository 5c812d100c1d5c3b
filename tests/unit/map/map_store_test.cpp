#include <gmock/gmock.h>

#include "base/serialization.hpp"
#include "map/catalog_transitions.hpp"
#include "simulation/engine/process.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

using testing::HasSubstr;

void add_volume(MapBuilder& builder, const std::string& name) {
  EXPECT_EQ(builder.run_transition([&](MapEditor& editor) {
    return create_volumes(editor, {&name, 1}, kBlockSize, WritePolicy::kWriteBack);
  }),
            0);
}

TEST(MapStoreTest, DeltasAndSnapshotGiveTheSameMap) {
  MapBuilder builder;
  MapStore follower;
  ASSERT_TRUE(follower.apply_update(builder.store.encode_update(0)));
  builder.admit_cluster(3, 2);
  builder.converge();
  add_volume(builder, "data");
  builder.commit([](MapEditor& editor) { editor.split_slice(100); });

  MapStore new_store;
  ASSERT_TRUE(new_store.apply_update(builder.store.encode_update(0)));
  ASSERT_TRUE(follower.apply_update(builder.store.encode_update(1)));
  EXPECT_EQ(follower.encode_update(0), builder.store.encode_update(0));
  EXPECT_EQ(new_store.get_map()->get_head(), builder.get_map().get_head());
  EXPECT_EQ(new_store.get_map()->get_slice(100), builder.get_map().get_slice(100));
  EXPECT_EQ(follower.get_map()->get_base_home(100), ShardId());
  EXPECT_EQ(follower.get_map()->get_base_home(UINT64_MAX),
            builder.get_map().get_slice(UINT64_MAX).home->shard);
  EXPECT_NE(new_store.get_map()->find_volume("data"), nullptr);
}

TEST(MapStoreTest, VersionsShareUnchangedParts) {
  MapBuilder builder;
  const MapPointer previous = builder.store.get_map();
  builder.commit([](MapEditor& editor) { editor.edit_slice(0); });
  EXPECT_NE(builder.get_map().base_slices[0], previous->base_slices[0]);
  EXPECT_EQ(builder.get_map().base_slices[1], previous->base_slices[1]);
  EXPECT_EQ(builder.get_map().volumes, previous->volumes);
  EXPECT_EQ(previous->get_slice(0).epoch, 1);
}

TEST(MapStoreTest, PreparedDeltaIsPublishedOnlyIfItCommits) {
  for (const RoutingKey committed_key : {RoutingKey{0}, UINT64_MAX}) {
    MapBuilder builder;
    const auto encode_edit = [&](RoutingKey key) {
      MapEditor editor(builder.store.get_map());
      editor.edit_slice(key);
      return editor.encode_delta();
    };
    builder.store.prepare_delta(encode_edit(0));
    EXPECT_EQ(builder.store.get_version(), 1);
    ASSERT_TRUE(builder.store.apply_update(encode_edit(committed_key)));
    EXPECT_EQ(builder.store.get_map()->get_slice(committed_key).epoch, 2);
    EXPECT_EQ(builder.store.get_map()->get_slice(~committed_key).epoch, 1);
  }
}

TEST(MapStoreTest, DeltaThatRemovesAShardInUseIsRefused) {
  MapBuilder builder;
  builder.admit_cluster(3, 2);
  builder.converge();
  MapEditor editor(builder.store.get_map());
  Node node = *builder.get_map().find_node("c1");
  node.shard_count = 1;
  editor.put_node(node);
  EXPECT_EQ(get_error_code(builder.store.apply_update(editor.encode_delta())), EBADMSG);
  editor.erase_node(node.id);
  EXPECT_EQ(get_error_code(builder.store.apply_update(editor.encode_delta())), EBADMSG);
}

TEST(MapStoreTest, PeerBeyondTheHistoryGetsASnapshot) {
  MapBuilder builder(64, 2);
  MapStore follower;
  ASSERT_TRUE(follower.apply_update(builder.store.encode_update(0)));
  for (const char* name : {"a", "b", "c"}) add_volume(builder, name);
  EXPECT_FALSE(builder.store.find_hash(1));
  EXPECT_TRUE(builder.store.find_hash(2));
  EXPECT_EQ(get_error_code(follower.apply_update(builder.store.encode_update(2))), EBADMSG);
  ASSERT_TRUE(follower.apply_update(builder.store.encode_update(1)));
  EXPECT_EQ(follower.get_map()->volumes->size(), 3);
}

TEST(MapStoreTest, RefusesAForkedHistory) {
  MapBuilder first;
  MapBuilder second;
  add_volume(first, "a");
  add_volume(second, "b");
  EXPECT_EQ(get_error_code(first.store.check_history(second.get_map().get_head())), EPROTO);
  EXPECT_EQ(get_error_code(first.store.apply_update(second.store.encode_update(1))), EPROTO);
  add_volume(second, "c");
  EXPECT_EQ(get_error_code(first.store.apply_update(second.store.encode_update(2))), EPROTO);
  EXPECT_EQ(first.get_map().version, 2);
}

TEST(MapStoreTest, RefusesEveryDamagedOrTruncatedUpdate) {
  const ByteVector update = MapBuilder(2).store.encode_update(0);
  for (size_t index = 0; index < update.size(); ++index) {
    MapStore store;
    ByteVector damaged = update;
    damaged[index] ^= std::byte{1};
    EXPECT_FALSE(store.apply_update(damaged));
    EXPECT_EQ(store.apply_update(ByteSpan(update).first(index)).has_value(), index == 0);
    EXPECT_EQ(store.get_map(), nullptr);
  }
}

TEST(MapStoreTest, NamesAnUnknownFormatVersion) {
  ByteVector update = MapBuilder(2).store.encode_update(0);
  store_value(update.data(), uint32_t{9});
  EXPECT_THAT(MapStore().apply_update(update).error().message, HasSubstr("format version 9"));
}

TEST(MapStoreTest, RefusesAVersionThatWriteVersionsCannotHold) {
  ClusterMap map = MapBuilder(2).get_map();
  map.version = kMaxMapVersion;
  MapStore store;
  ASSERT_TRUE(store.apply_update(encode_map_snapshot(map)));
  EXPECT_EQ(get_error_code(store.apply_update(encode_map_delta(map.get_head(), {}))), EOVERFLOW);
}

TEST(MapStoreTest, RefusesInvalidContents) {
  MapBuilder builder(2);
  const auto apply = [&](const MapChange& change) {
    return get_error_code(
        builder.store.apply_update(encode_map_delta(builder.get_map().get_head(), change)));
  };
  BaseSlice base = *builder.get_map().base_slices[0];
  EXPECT_EQ(apply({.base_slices = {{2, base}}}), EBADMSG);
  EXPECT_EQ(apply({.base_slices = {{1, base}}}), EBADMSG);
  EXPECT_EQ(apply({.base_slices = {{0, {}}}}), EBADMSG);
  base.slices[0].home = CacheCopy{.shard = {5, 0}};
  EXPECT_EQ(apply({.base_slices = {{0, base}}}), EBADMSG);
  EXPECT_EQ(apply({.volumes = {.entries = {{.id = 1, .name = "a", .size = 512}}}}), EBADMSG);
  EXPECT_EQ(builder.get_map().version, 1);
}

TEST(MapStoreTest, NotifiesSubscribersUntilTheyCancel) {
  simulation::World world;
  simulation::Process process(world, "host");
  MapBuilder builder;
  int call_count = 0;
  auto subscription = builder.store.subscribe(process.add_reactor(), [&] { ++call_count; });
  add_volume(builder, "a");
  add_volume(builder, "b");
  world.run_for(std::chrono::seconds(1));
  EXPECT_EQ(call_count, 1);
  add_volume(builder, "c");
  subscription.reset();
  world.run_for(std::chrono::seconds(1));
  EXPECT_EQ(call_count, 1);
}

TEST(MapStoreTest, GrantsOneFetchPerVersionAndTimeout) {
  MapBuilder builder;
  const Duration timeout(10);
  EXPECT_TRUE(builder.store.claim_fetch(Timestamp(0), timeout));
  EXPECT_FALSE(builder.store.claim_fetch(Timestamp(9), timeout));
  EXPECT_TRUE(builder.store.claim_fetch(Timestamp(10), timeout));
  EXPECT_FALSE(builder.store.claim_fetch(Timestamp(19), timeout));
  add_volume(builder, "a");
  EXPECT_TRUE(builder.store.claim_fetch(Timestamp(19), timeout));
}

TEST(SerializationTest, ToleratesAppendedFieldsOnly) {
  struct Short {
    uint32_t count = 0;
  };
  struct Long {
    uint32_t count = 0;
    std::string name = "default";
  };
  EXPECT_EQ(decode_value<Short>(encode_value(Long{5, "x"}), "value")->count, 5);
  EXPECT_EQ(decode_value<Long>(encode_value(Short{5}), "value")->name, "default");
  EXPECT_FALSE(decode_value<Short>(encode_value(std::tuple(uint64_t{1} << 40)), "value"));
  // An array that declares 2^32 - 1 elements.
  ByteVector oversized(5, std::byte{0xff});
  oversized[0] = std::byte{0xdd};
  EXPECT_EQ(get_error_code(decode_value<Short>(oversized, "value")), EBADMSG);
}

}  // namespace
}  // namespace symblock
