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

}  // namespace
}  // namespace symblock
