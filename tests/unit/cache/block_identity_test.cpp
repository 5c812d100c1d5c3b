// Damage to a cached block that its checksum alone would accept.
#include <gtest/gtest.h>

#include "block/record.hpp"
#include "cache/image_hashes.hpp"
#include "cache/slot_arena.hpp"

namespace symblock {
namespace {

class BlockIdentityTest : public testing::Test {
 protected:
  BlockIdentityTest() {
    SlotArena arena(memory);
    for (uint64_t index = 0; index < 2; ++index) {
      Slot& slot = arena.allocate();
      store_block(arena.get_data(slot), index, /*checksum_error=*/0);
      slot.address = {1, index};
      slot.version = 7;
      slot.checksum = compute_checksum(arena.get_data(slot));
      arena.store_slot(slot, SlotState::kPending);
      arena.publish(slot, SlotState::kDirty);
      blocks.push_back(arena.get_data(slot));
    }
  }

  // The block ends with its own checksum, so its checksum depends only on `checksum_error`.
  static void store_block(MutableByteSpan block, uint64_t label, uint32_t checksum_error) {
    const size_t offset = kBlockSize - sizeof(uint32_t);
    store_value(block.data(), label);
    store_value(&block[offset], compute_checksum(block.first(offset)) ^ checksum_error);
  }

  ByteVector memory = ByteVector(4 * (sizeof(StoredSlot) + kBlockSize));
  std::vector<MutableByteSpan> blocks;
};

TEST_F(BlockIdentityTest, DamageThatChangesOneBitOfTheChecksumIsNotCorrected) {
  const uint32_t checksum = compute_checksum(blocks[0]);
  // This error in the last word becomes the highest bit of the checksum: it is x^-32.
  uint32_t error = 1U << 31;
  for (int count = 0; count < 32; ++count) {
    error = (error & 1U << 31) != 0 ? (error ^ 0x82f63b78) << 1 | 1 : error << 1;
  }
  store_block(blocks[0], 9, error);
  ASSERT_EQ(compute_checksum(blocks[0]) ^ checksum, 1U << 31);
  SlotArena arena(memory);
  EXPECT_FALSE(arena.repair_checksum(*arena.find({1, 0})));
}

TEST_F(BlockIdentityTest, ImageRejectsAnotherBlockWithTheSameChecksum) {
  EXPECT_EQ(invalidate_replaced_blocks(memory), 0) << "an image of 0.4.0 has no hashes";
  const uint32_t checksum = compute_checksum(blocks[0]);
  store_image_hashes(memory);
  store_block(blocks[0], 9, /*checksum_error=*/0);
  ASSERT_EQ(compute_checksum(blocks[0]), checksum);
  for (StoredSlot& slot : locate_slots(memory)) slot.image_hash ^= 1;
  EXPECT_EQ(invalidate_replaced_blocks(memory), 1);
  EXPECT_EQ(verify_block(blocks[0], checksum), BlockIntegrity::kChecksumMismatch);
  EXPECT_EQ(verify_block(blocks[1], checksum), BlockIntegrity::kIntact);
}

}  // namespace
}  // namespace symblock
