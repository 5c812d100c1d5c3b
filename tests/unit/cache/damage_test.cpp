// Flipped bits in the stored slot headers, cells and pending locks of a region.
#include <gmock/gmock.h>

#include <bit>
#include <string>

#include "cache/cache_check.hpp"
#include "cache_fixture.hpp"

namespace symblock {
namespace {

constexpr size_t kSlotCount = 6;
constexpr size_t kCellCount = 8;  // Includes a free one.
constexpr SessionId kSession = 3;

// The region has a slot of every state and a cell of every kind.
class CacheDamageTest : public testing::Test {
 protected:
  CacheDamageTest() {
    commit_write(
        slice,
        {.version = 1, .session_id = kSession, .request_id = 5, .watermark = 4, .block_count = 1});
    commit_write(
        slice,
        {.version = 2, .first_block = make_auxiliary_block(1, kLockIndex), .block_count = 1});
    append_write(slice, {.version = 3, .first_block = 2, .block_count = 1});
    slice.append({4, kVolume, make_auxiliary_block(3, kLockIndex), 0, 0, 0, 1},
                 [&](uint32_t, MutableByteSpan block) {
                   std::ranges::fill(block, std::byte{0});
                   store_value(block.data(), LockValue{{kSession, 6, kVolume, 3, 1}, 3, 2});
                   lock_block = block;
                   return compute_checksum(block);
                 });
  }

  // Returns the encoding of all that a recovery from a copy of `memory` finds.
  [[nodiscard]] ByteVector recover_contents() const {
    ByteVector copy = memory;
    EXPECT_TRUE(check_cache_region(copy));
    ShardCache recovered(copy);
    ByteVector contents(kSlotCount * kEncodedSlotSize);
    std::byte* output = contents.data();
    for (const auto& range : CachedSlice::recover_slices(recovered)) {
      output = store_value(output, SliceCell{range->get_first_key(), range->get_last_key(),
                                             range->get_shared_version()});
      for (; !range->get_log().empty(); range->commit_record(range->get_log().front(), false)) {
        output = store_value(output, range->get_log().front().header);
      }
      for (const Slot& slot : range->get_dirty_slots()) {
        output = store_value(store_value(output, slot.address), slot.version);
      }
      for (const ControlCell& cell : range->list_control_cells())
        output = encode_control_cell(output, cell);
    }
    for (uint64_t request_id = 1; request_id < 8; ++request_id) {
      output = store_value(output, recovered.is_duplicate(kSession, request_id));
    }
    return contents;
  }

  ByteVector memory = ByteVector(kSlotCount * (kBlockSize + sizeof(StoredSlot)));
  ShardCache cache{memory};
  CachedSlice slice{cache, 0, UINT64_MAX};
  MutableByteSpan lock_block;
};

TEST_F(CacheDamageTest, RecoveryCorrectsEachFlippedBit) {
  const ByteVector expected = recover_contents();
  const MutableByteSpan cells =
      std::as_writable_bytes(std::span(&cache.cells.get_cell(1), kCellCount));
  for (const MutableByteSpan bytes : {std::as_writable_bytes(locate_slots(memory)), cells,
                                      lock_block.first(2 * sizeof(LockValue))}) {
    for (size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
      bytes[bit / 8] ^= std::byte{1} << bit % 8;
      ASSERT_TRUE(recover_contents() == expected) << "offset " << &bytes[bit / 8] - memory.data();
      bytes[bit / 8] ^= std::byte{1} << bit % 8;
    }
  }
}

TEST_F(CacheDamageTest, ScrubRepairsAndCountsEntries) {
  const ByteVector expected = memory;
  locate_slots(memory)[1].identity.address.block_index ^= 0xff;
  cache.cells.get_cell(1).slice.shared_version ^= 8;
  EXPECT_EQ(read_block(cache, 0), 1);
  EXPECT_EQ(slice.get_shared_version(), 2);
  for (size_t count = 0; count < kSlotCount; ++count) cache.arena.scrub_batch();
  cache.cells.scrub_batch();
  EXPECT_TRUE(memory == expected);
  EXPECT_EQ(cache.arena.get_damage_counts().repaired_count, 2);
}

TEST_F(CacheDamageTest, UpdateOfADamagedCellLeavesItCorrectable) {
  Cell& cell = cache.cells.get_cell(1);
  cell.slice.first_key ^= 1;
  slice.raise_shared_version(4);
  cache.cells.scrub_batch();
  EXPECT_EQ(cell.slice.first_key, 0);
  EXPECT_EQ(cell.slice.shared_version, 4);
}

TEST_F(CacheDamageTest, ScrubRepairsAChecksumAndAZeroedHeader) {
  const ByteVector expected = memory;
  locate_slots(memory)[1].checksum ^= 1;
  locate_slots(memory)[0] = {};
  for (size_t count = 0; count < kSlotCount; ++count) cache.arena.scrub_batch();
  EXPECT_TRUE(memory == expected);
  EXPECT_EQ(cache.arena.get_damage_counts().repaired_count, 2);
}

TEST_F(CacheDamageTest, ZeroedTagIsRefused) {
  for (std::byte* tag : {reinterpret_cast<std::byte*>(&locate_slots(memory)[1].tag),
                         reinterpret_cast<std::byte*>(&cache.cells.get_cell(1).tag)}) {
    const auto word = load_value<uint64_t>(tag);
    store_value(tag, uint64_t{0});
    EXPECT_FALSE(check_cache_region(memory));
    store_value(tag, word);
  }
}

TEST_F(CacheDamageTest, DamagedWorkingCopyOfAHeaderStopsTheProcess) {
  cache.arena.find({kVolume, 0})->address.block_index ^= 8;
  const auto scrub_slots = [this] {
    for (size_t count = 0; count < kSlotCount; ++count) cache.arena.scrub_batch();
  };
  EXPECT_DEATH(scrub_slots(), "is_process_memory_intact");
}

TEST_F(CacheDamageTest, DamagedWorkingCopyOfAHeaderHidesNoBlock) {
  Slot& slot = *cache.arena.find({kVolume, 0});
  for (void* field : std::initializer_list<void*>{
           &slot.address.volume_id, &slot.address.block_index, &slot.version, &slot.state}) {
    *static_cast<std::byte*>(field) ^= std::byte{1};
    EXPECT_DEATH(read_block(cache, 0), "is_process_memory_intact");
    *static_cast<std::byte*>(field) ^= std::byte{1};
  }
  EXPECT_EQ(read_block(cache, 0), 1);
}

TEST_F(CacheDamageTest, DamagedLinkEndsNoChain) {
  cache.arena.find({kVolume, 0})->next_in_bucket = {SlotLink::kEnd, 0};
  const uint64_t colliding_block = std::bit_ceil(kSlotCount);
  EXPECT_DEATH(read_block(cache, colliding_block), "is_process_memory_intact");
}

TEST_F(CacheDamageTest, DamagedWorkingCopyOfAPendingHeaderIsNotCommitted) {
  LogRecord& record = slice.get_log().front();
  record.slots.front().address.block_index ^= 8;
  EXPECT_DEATH(slice.commit_record(record, false), "is_process_memory_intact");
}

TEST_F(CacheDamageTest, TwoFlippedBitsInOneEntryAreRefused) {
  for (std::byte* byte : {&memory[sizeof(StoredSlot)], lock_block.data(),
                          reinterpret_cast<std::byte*>(&cache.cells.get_cell(1).slice)}) {
    *byte ^= std::byte{0x30};
    EXPECT_THAT(check_cache_region(memory).error().message, testing::HasSubstr("does not match"));
    *byte ^= std::byte{0x30};
  }
}

}  // namespace
}  // namespace symblock
