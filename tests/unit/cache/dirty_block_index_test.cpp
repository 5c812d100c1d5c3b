#include "cache/dirty_block_index.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

namespace symblock {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(DirtyBlockIndexTest, ListsAVolumeUntilItsLastBlockIsRemoved) {
  DirtyVolumeIndex volumes;
  DirtyBlockIndex index(volumes, 7);
  const std::vector<BlockAddress> blocks{{2, 0}, {2, 63}, {2, 64}, {2, 1000}};
  const BlockAddress auxiliary_block{2, make_auxiliary_block(0, kFirstPayloadIndex)};
  for (const BlockAddress& address : blocks) index.add_block(address);
  EXPECT_FALSE(index.add_block(blocks[0]));
  EXPECT_EQ(index.get_block_count(), 5);
  index.remove_block(blocks[0]);
  index.add_block(auxiliary_block);
  index.add_block({3, 0});
  EXPECT_EQ(index.get_block_count(), 6);
  EXPECT_EQ(index.list_data_blocks(2), blocks);
  for (const BlockAddress& address : blocks) index.remove_block(address);
  EXPECT_THAT(index.list_volumes(), ElementsAre(2, 3));
  EXPECT_THAT(volumes, ElementsAre(Pair(2, 7), Pair(3, 7)));
  index.remove_block(auxiliary_block);
  EXPECT_THAT(volumes, ElementsAre(Pair(3, 7)));
  index.clear();
  EXPECT_EQ(index.get_block_count(), 0);
  EXPECT_TRUE(volumes.empty());
}

TEST(DirtyBlockIndexTest, SplitsInsideAGroupOfBlocks) {
  DirtyVolumeIndex volumes;
  const RoutingKey split_key = get_routing_key(1, 11);
  DirtyBlockIndex lower(volumes, 0);
  DirtyBlockIndex upper(volumes, split_key);
  lower.add_block({1, 10});
  lower.add_block({1, 11});
  lower.move_blocks(split_key, upper);
  EXPECT_THAT(lower.list_data_blocks(1), ElementsAre(BlockAddress{1, 10}));
  EXPECT_THAT(upper.list_data_blocks(1), ElementsAre(BlockAddress{1, 11}));
  EXPECT_THAT(volumes, ElementsAre(Pair(1, 0), Pair(1, split_key)));
}

}  // namespace
}  // namespace symblock
