// Damage to a cache's header, and damage of more than one bit to its entries.
#include <gmock/gmock.h>

#include "cache/cache_check.hpp"
#include "cache/cache_file.hpp"
#include "cache/cache_history.hpp"
#include "cache/header_copy.hpp"
#include "cache_fixture.hpp"

namespace symblock {
namespace {

class CacheSalvageTest : public testing::Test {
 protected:
  CacheSalvageTest() {
    for (uint64_t block = 0; block < 2; ++block) {
      commit_write(slice, {.version = block + 1, .first_block = block, .block_count = 1});
    }
  }

  // Returns the number of times that a loss was recorded.
  size_t salvage_region() {
    size_t loss_count = 0;
    salvage_cache_region(memory, [&] { ++loss_count; });
    EXPECT_TRUE(check_cache_region(memory));
    return loss_count;
  }

  [[nodiscard]] std::vector<uint64_t> list_recovered_blocks() const {
    ByteVector copy = memory;
    ShardCache recovered(copy);
    std::vector<uint64_t> blocks;
    for (const auto& range : CachedSlice::recover_slices(recovered)) {
      for (const Slot& slot : range->get_dirty_slots()) blocks.push_back(slot.address.block_index);
    }
    return blocks;
  }

  StoredSlot& get_stored_slot(uint64_t block) {
    return locate_slots(
        memory)[cache.arena.find({kVolume, block}) - cache.arena.get_slots().data()];
  }

  ByteVector memory = ByteVector(6 * (kBlockSize + sizeof(StoredSlot)));
  ShardCache cache{memory};
  CachedSlice slice{cache, 0, UINT64_MAX};
};

TEST_F(CacheSalvageTest, CorrectsTwoBitsOfASlotHeader) {
  const ByteVector expected = memory;
  const MutableByteSpan bytes = std::as_writable_bytes(std::span(&get_stored_slot(0), 1));
  for (const size_t first : {0, 9, 23, 32, 33}) {
    for (const size_t second : {0, 15, 16, 32}) {
      bytes[first] ^= std::byte{1};
      bytes[second] ^= std::byte{0x80};
      EXPECT_FALSE(check_cache_region(memory));
      EXPECT_EQ(salvage_region(), 0);
      ASSERT_TRUE(memory == expected) << "offsets " << first << " and " << second;
    }
  }
}

TEST_F(CacheSalvageTest, HeaderWithAnotherHashIsNotCorrected) {
  get_stored_slot(0).identity.version ^= 0x30;
  get_stored_slot(0).identity_hash = 0;
  EXPECT_EQ(salvage_region(), 1);
  EXPECT_THAT(list_recovered_blocks(), testing::ElementsAre(1));
}

TEST_F(CacheSalvageTest, DirtyHeaderWithZeroedCheckValuesIsALoss) {
  const MutableByteSpan tag = std::as_writable_bytes(std::span(&get_stored_slot(0).tag, 1));
  std::ranges::fill(tag.subspan(2), std::byte{0});
  EXPECT_EQ(salvage_region(), 1);
  EXPECT_THAT(list_recovered_blocks(), testing::ElementsAre(1));
}

TEST_F(CacheSalvageTest, RecordsTheLossBeforeItFreesAZeroedHeader) {
  get_stored_slot(1) = {};
  salvage_cache_region(memory, [&] { EXPECT_FALSE(check_cache_region(memory)); });
  EXPECT_THAT(list_recovered_blocks(), testing::ElementsAre(0));
}

TEST_F(CacheSalvageTest, FreesADamagedCell) {
  cache.cells.get_cell(1).slice.first_key ^= 0xff;
  EXPECT_EQ(salvage_region(), 1);
}

TEST(CacheHeaderDamage, EachDamagedWordIsRestored) {
  ByteVector expected(size_t{1} << 20);
  ASSERT_TRUE(open_cache_memory(expected, {1, 10, 2}));
  CacheHistory history(expected, 10);
  const SequenceNumber number = history.update_sequence_number(7);
  history.record_change_time(11, 12);
  for (size_t offset = 0; offset < kHistoryPart.offset + kHistoryPart.size; offset += 8) {
    const auto word = load_value<uint64_t>(&expected[offset]);
    for (const uint64_t damaged_word : {word ^ 1, ~word, uint64_t{0}}) {
      ByteVector memory = expected;
      store_value(&memory[offset], damaged_word);
      EXPECT_EQ(get_cache_id(memory), 10) << offset;
      CacheHistory reopened(memory, 11, 12);
      EXPECT_EQ(reopened.get_external_change_time(), 10) << offset;
      EXPECT_EQ(reopened.update_sequence_number(0), number) << offset;
      reopened.record_change_time(11, 12);
      ASSERT_TRUE(open_cache_memory(memory, {1, 11, 2})) << offset;
      EXPECT_TRUE(offset == kIdentityPart.size || memory == expected) << offset;
    }
  }
}

TEST(CacheHeaderDamage, CopyThatAnEarlierReleaseHasLeftIsIgnored) {
  ByteVector header(kBlockSize);
  CacheHistory history(header, 10);
  history.record_change_time(11);
  const ByteVector outdated = header;
  const SequenceNumber number = history.update_sequence_number(7);
  history.record_change_time(12);
  store_bytes(&header[kHeaderCopiesOffset], std::span(outdated).subspan(kHeaderCopiesOffset));
  EXPECT_EQ(CacheHistory(header, 12).update_sequence_number(0), number);
}

TEST(CacheHeaderDamage, RecordedDamageEndsTheFinalMark) {
  ByteVector header(kBlockSize);
  CacheHistory history(header, 10);
  history.record_change_time(11);
  history.update_sequence_number(7);
  history.record_exit(11, nullptr, 0);
  CacheHistory damaged(header, 11);
  ASSERT_EQ(damaged.get_exited_start_version(), 7);
  damaged.record_change_time(11);
  damaged.record_damage(20);
  damaged.record_exit(11, nullptr, 0);
  const CacheHistory reopened(header, 11);
  EXPECT_EQ(reopened.get_exited_start_version(), 0);
  EXPECT_EQ(reopened.get_external_change_time(), 20);
}

}  // namespace
}  // namespace symblock
