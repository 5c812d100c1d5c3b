#include <gmock/gmock.h>

#include "base/test_hooks.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

class LaterFormatTest : public testing::Test {
 protected:
  LaterFormatTest() {
    builder.admit_cluster(2);
    EXPECT_TRUE(host_store.apply_update(builder.store.encode_update(0)));
    change.settings = builder.get_map().settings;
    change.settings.cluster_version = kMaxClusterVersion + 1;
  }
  ~LaterFormatTest() override { test_hooks.disabled_rule = {}; }

  [[nodiscard]] ByteVector encode_delta() const {
    return encode_map_delta(host_store.get_map()->get_head(), change);
  }

  MapBuilder builder{2};
  MapStore host_store{MapSupport{.is_read_only = true}};
  MapChange change;
};

TEST_F(LaterFormatTest, ANodeRefusesIt) {
  EXPECT_TRUE(builder.store.check_format_support());
  EXPECT_EQ(get_error_code(builder.store.apply_update(encode_delta())), EPROTO);
  EXPECT_EQ(get_error_code(builder.store.check_format_support()), EPROTO);
  test_hooks.disabled_rule = "map.refuse_later_format";
  EXPECT_TRUE(builder.store.apply_update(encode_delta()));
}

TEST_F(LaterFormatTest, AHostReadsItButEncodesNoSnapshotOfIt) {
  ASSERT_TRUE(host_store.apply_update(encode_delta()));
  EXPECT_EQ(host_store.get_map()->settings.cluster_version, kMaxClusterVersion + 1);
  EXPECT_THAT(host_store.encode_update(0), testing::IsEmpty());
}

TEST_F(LaterFormatTest, AHostRefusesItIfItNeedsALaterReader) {
  for (const uint32_t min_reader_version : {0U, kMaxClusterVersion + 1}) {
    ByteVector delta = encode_delta();
    store_value(&delta[offsetof(MapChangeHeader, min_reader_version)], min_reader_version);
    EXPECT_EQ(get_error_code(host_store.apply_update(delta)), EPROTO);
  }
}

TEST_F(LaterFormatTest, AHostIgnoresOptionalEntriesWithUnknownEnumerators) {
  Node gateway = make_test_node("gateway", static_cast<NodeRole>(9), 0);
  gateway.id = change.settings.next_node_id++;
  change.nodes.entries = {gateway};
  change.schedules.entries = {{.id = change.settings.next_schedule_id++,
                               .name = "later",
                               .full_pool_action = static_cast<FullPoolAction>(9)}};
  change.settings.cluster_version = kMaxClusterVersion;
  EXPECT_FALSE(host_store.apply_update(encode_delta()));
  ++change.settings.cluster_version;
  ASSERT_TRUE(host_store.apply_update(encode_delta()));
  EXPECT_EQ(host_store.get_map()->nodes->size(), builder.get_map().nodes->size());
  EXPECT_TRUE(host_store.get_map()->schedules->empty());
}

TEST_F(LaterFormatTest, NoChangeLowersTheClusterVersion) {
  ASSERT_TRUE(host_store.apply_update(encode_delta()));
  --change.settings.cluster_version;
  EXPECT_EQ(get_error_code(host_store.apply_update(encode_delta())), EBADMSG);
}

TEST_F(LaterFormatTest, ItAdmitsNoOlderNode) {
  ASSERT_TRUE(host_store.apply_update(encode_delta()));
  Node node = make_test_node("c3", NodeRole::kController, 1);
  node.max_cluster_version = kMaxClusterVersion;
  EXPECT_EQ(get_error_code(check_admission(*host_store.get_map(), node)), EPROTO);
  ++node.max_cluster_version;
  EXPECT_TRUE(check_admission(*host_store.get_map(), node));
}

}  // namespace
}  // namespace symblock
