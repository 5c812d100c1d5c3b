#include <gmock/gmock.h>

#include "cache/cache_file.hpp"
#include "cache/dirty_block_cursor.hpp"
#include "cache_fixture.hpp"

namespace symblock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class CachedSliceTest : public testing::Test {
 protected:
  void restart() {
    slices.clear();
    cache = nullptr;
    cache = std::make_unique<ShardCache>(memory);
    slices = CachedSlice::recover_slices(*cache);
  }

  void SetUp() override {
    restart();
    slices.push_back(std::make_unique<CachedSlice>(*cache, 0, UINT64_MAX));
  }

  CachedSlice& get_slice() { return *slices.front(); }

  std::vector<WriteVersion> list_dirty_versions() {
    std::vector<WriteVersion> versions;
    for (const Slot& slot : get_slice().get_dirty_slots()) versions.push_back(slot.version);
    return versions;
  }

  ByteVector memory = ByteVector(64 * (kBlockSize + sizeof(Slot)));
  std::unique_ptr<ShardCache> cache;
  std::vector<std::unique_ptr<CachedSlice>> slices;
};

TEST_F(CachedSliceTest, RecordIsInvisibleUntilItCommits) {
  commit_write(get_slice(), {.version = 1, .first_block = 3, .block_count = 1});
  append_write(get_slice(), {.version = 2, .first_block = 3, .block_count = 2});
  EXPECT_EQ(read_block(*cache, 3), 1);
  EXPECT_EQ(read_block(*cache, 4), std::nullopt);
  get_slice().commit_record(get_slice().get_log().front(), false);
  EXPECT_EQ(read_block(*cache, 3), 2);
  EXPECT_EQ(read_block(*cache, 4), 2);
  EXPECT_EQ(get_slice().get_dirty_count(), 2);
}

TEST_F(CachedSliceTest, TruncatedRequestIsNoLongerADuplicate) {
  append_write(get_slice(),
               {.version = 1, .session_id = 5, .request_id = 9, .watermark = 1, .block_count = 1});
  EXPECT_TRUE(cache->is_duplicate(5, 9));
  get_slice().truncate_log(0);
  EXPECT_FALSE(cache->is_duplicate(5, 9));
}

TEST_F(CachedSliceTest, RequestStaysADuplicateIfOnlyItsDuplicateIsTruncated) {
  append_write(get_slice(),
               {.version = 1, .session_id = 5, .request_id = 9, .watermark = 1, .block_count = 1});
  append_write(get_slice(), {.version = 2, .session_id = 5, .request_id = 9, .watermark = 1});
  get_slice().truncate_log(1);
  EXPECT_TRUE(cache->is_duplicate(5, 9));
  get_slice().truncate_log(0);
  EXPECT_FALSE(cache->is_duplicate(5, 9));
}

class DirtyBlockCursorTest : public CachedSliceTest {
 protected:
  void SetUp() override {
    CachedSliceTest::SetUp();
    for (uint64_t block = 0; block < 6; ++block) write_block(block);
  }

  void write_block(uint64_t block) {
    commit_write(get_slice(), {.version = ++version, .first_block = block, .block_count = 1});
  }

  static std::vector<uint64_t> list_next_blocks(DirtyBlockCursor& cursor, size_t max_count) {
    std::vector<uint64_t> indexes;
    for (const ListedBlock& block : cursor.list_next_blocks(max_count)) {
      indexes.push_back(block.address.block_index);
    }
    return indexes;
  }

  WriteVersion version = 0;
};

TEST_F(DirtyBlockCursorTest, OldestFirstListsABlockThatIsRewrittenBetweenAllSteps) {
  DirtyBlockCursor cursor(get_slice(), DirtyBlockCursor::Order::kOldestFirst);
  EXPECT_THAT(list_next_blocks(cursor, 2), ElementsAre(0, 1));
  write_block(2);
  EXPECT_THAT(list_next_blocks(cursor, 2), ElementsAre(3, 4));
  write_block(2);
  EXPECT_FALSE(cursor.is_finished());
  EXPECT_THAT(list_next_blocks(cursor, 2), ElementsAre(5, 2));
  EXPECT_TRUE(cursor.is_finished());
}

TEST_F(DirtyBlockCursorTest, NewestFirstContinuesAfterItsLastBlockIsRewritten) {
  DirtyBlockCursor cursor(get_slice(), DirtyBlockCursor::Order::kNewestFirst);
  EXPECT_THAT(list_next_blocks(cursor, 2), ElementsAre(5, 4));
  write_block(4);
  EXPECT_THAT(list_next_blocks(cursor, 3), ElementsAre(3, 2));
  get_slice().mark_clean_through(1);
  EXPECT_THAT(list_next_blocks(cursor, 3), ElementsAre(1));
  EXPECT_TRUE(cursor.is_finished());
}

TEST_F(DirtyBlockCursorTest, CleanedBlocksCountAsTheWorkOfAStep) {
  DirtyBlockCursor cursor(get_slice(), DirtyBlockCursor::Order::kOldestFirst);
  EXPECT_THAT(list_next_blocks(cursor, 4), ElementsAre(0, 1, 2, 3));
  EXPECT_FALSE(get_slice().mark_clean_through(4, 3));
  EXPECT_TRUE(get_slice().mark_clean_through(4, 3));
  EXPECT_THAT(list_next_blocks(cursor, 2), ElementsAre());
  EXPECT_THAT(list_next_blocks(cursor, 4), ElementsAre(4, 5));
}

class DroppedCopyTest : public CachedSliceTest {
 protected:
  static constexpr uint64_t kDroppedCount = 50;

  void SetUp() override {
    CachedSliceTest::SetUp();
    for (uint64_t block = 0; block < kDroppedCount; ++block) {
      commit_write(get_slice(), {.version = block + 1, .first_block = block, .block_count = 1});
    }
    get_slice().mark_clean_through(10);
    get_slice().discard();
    slices.clear();
  }

  uint64_t count_indexed_blocks() {
    uint64_t count = 0;
    for (uint64_t block = 0; block < kDroppedCount; ++block) {
      if (read_block(*cache, block)) ++count;
    }
    return count;
  }
};

TEST_F(DroppedCopyTest, BlocksAreFreeAtOnceAndReleasedInBatches) {
  for (uint64_t count = kDroppedCount; count > 0; --count) {
    EXPECT_EQ(count_indexed_blocks(), count);
    EXPECT_EQ(cache->arena.get_used_count(), 1) << "only the cell page is in use";
    cache->arena.release_dropped_batch();
  }
  EXPECT_EQ(count_indexed_blocks(), 0);
}

TEST_F(DroppedCopyTest, AllocationTakesDroppedSlots) {
  for (int index = 0; index < 63; ++index) cache->arena.allocate();
  EXPECT_EQ(count_indexed_blocks(), 0);
  EXPECT_EQ(cache->arena.get_used_count(), 64);
}

TEST_F(DroppedCopyTest, NewCopyOfTheRangeHasNoOldBlocks) {
  slices.push_back(std::make_unique<CachedSlice>(*cache, 0, UINT64_MAX));
  commit_write(get_slice(), {.version = 100, .first_block = 20, .block_count = 1});
  EXPECT_EQ(count_indexed_blocks(), 1);
  EXPECT_EQ(get_slice().get_dirty_count(), 1);
}

TEST_F(DroppedCopyTest, IncompleteCopyReleasesOnlyTheBlocksThatItUses) {
  slices.push_back(std::make_unique<CachedSlice>(*cache, 0, UINT64_MAX));
  CachedSlice& slice = get_slice();
  slice.commit_record(append_write(slice, {.version = 100, .first_block = 20, .block_count = 1}),
                      false);
  slice.reclaim_dropped_block({{kVolume, 30}, 31}, true);
  slice.reclaim_dropped_block({{kVolume, 40}, 41}, true);
  slice.reclaim_dropped_block({{kVolume, 31}, 99}, true);
  slice.reclaim_dropped_block({{kVolume, 32}, 33}, false);
  slice.reclaim_dropped_block({{kVolume, 0}, 1}, true);  // It was clean.
  EXPECT_EQ(count_indexed_blocks(), kDroppedCount - 3);
  EXPECT_FALSE(slice.release_dropped_slots(4));
  EXPECT_EQ(count_indexed_blocks(), kDroppedCount - 7);
  slice.raise_shared_version(100);
  EXPECT_EQ(count_indexed_blocks(), 3);
  EXPECT_THAT(list_dirty_versions(), ElementsAre(31, 41, 100));
  EXPECT_EQ(cache->arena.get_used_count(), 3 + cache->cells.get_page_count());
}

TEST_F(DroppedCopyTest, CrashRecoversNoOldBlocksIntoAnEmptyCompleteCopy) {
  CachedSlice(*cache, 0, UINT64_MAX).raise_shared_version(100);
  restart();
  ASSERT_EQ(slices.size(), 1);
  EXPECT_EQ(count_indexed_blocks(), 0);
}

TEST_F(CachedSliceTest, CrashRecoversNoDroppedBlocksIntoAMergedCopy) {
  commit_write(get_slice(), {.version = 1, .first_block = 0, .block_count = 4});
  const auto upper = get_slice().split_at(get_routing_key(kVolume, 2));
  upper->clear();
  get_slice().merge_next(*upper);
  restart();
  EXPECT_EQ(get_slice().get_dirty_count(), 2);
}

TEST_F(DroppedCopyTest, CrashBeforeTheReleaseRecoversNothing) {
  restart();
  EXPECT_TRUE(slices.empty());
  EXPECT_EQ(count_indexed_blocks(), 0);
  EXPECT_EQ(cache->arena.get_used_count(), 1);
}

TEST_F(CachedSliceTest, OnlyCleanBlocksAreEvicted) {
  for (uint64_t block = 0; block < 20; ++block) {
    commit_write(get_slice(), {.version = block + 1, .first_block = block, .block_count = 1});
  }
  get_slice().mark_clean_through(10);
  const ByteVector zeros(kBlockSize);
  for (uint64_t block = 100; block < 400; ++block)
    get_slice().add_clean({kVolume, block}, zeros, 0);
  for (uint64_t block = 0; block < 20; ++block) {
    EXPECT_EQ(read_block(*cache, block), block < 10 ? std::nullopt : std::optional(block + 1));
  }
  EXPECT_EQ(get_slice().get_clean_version(), 10);
}

TEST_F(CachedSliceTest, RestartKeepsDirtyBlocksLogAndCompletions) {
  commit_write(get_slice(), {.version = 1, .first_block = 0, .block_count = 1});
  commit_write(get_slice(), {.version = 2,
                             .first_block = 1,
                             .session_id = 5,
                             .request_id = 4,
                             .watermark = 3,
                             .block_count = 1});
  get_slice().mark_clean_through(1);
  append_write(get_slice(), {.version = 3, .first_block = 1, .block_count = 3});
  restart();
  ASSERT_EQ(slices.size(), 1);
  EXPECT_EQ(get_slice().get_shared_version(), 2);
  EXPECT_EQ(read_block(*cache, 0), std::nullopt);
  EXPECT_EQ(read_block(*cache, 1), 2);
  EXPECT_TRUE(cache->is_duplicate(5, 2));
  EXPECT_FALSE(cache->is_duplicate(5, 3));
  EXPECT_TRUE(cache->is_duplicate(5, 4));
  get_slice().commit_record(get_slice().get_log().front(), false);
  EXPECT_EQ(read_block(*cache, 3), 3);
}

void commit_lock(CachedSlice& slice, WriteVersion version, uint64_t first_block,
                 uint32_t block_count) {
  const LockValue lock{
      {.session_id = 5, .request_id = 6, .volume_id = kVolume}, first_block, block_count};
  slice.append({.version = version,
                .volume_id = kVolume,
                .first_block = lock.get_address().block_index,
                .block_count = 1},
               [&](uint32_t, MutableByteSpan block) {
                 store_value(block.data(), lock);
                 return compute_checksum(block);
               });
  slice.raise_shared_version(version);
  slice.commit_record(slice.get_log().front(), false);
}

TEST_F(CachedSliceTest, LocksShareSlotsAndSurviveARestart) {
  for (uint64_t block = 0; block < 200; ++block) commit_lock(get_slice(), block + 1, block, 1);
  commit_lock(get_slice(), 201, 1, 9);
  commit_write(get_slice(), {.version = 202,
                             .first_block = make_auxiliary_block(0, kLockIndex),
                             .block_count = 1,
                             .flags = kRecordDeletes});
  restart();
  EXPECT_EQ(cache->arena.get_used_count(), 4);
  const std::vector<ControlCell> locks = get_slice().list_control_cells();
  ASSERT_EQ(locks.size(), 199);
  EXPECT_EQ(locks.front().version, 201);
  EXPECT_EQ(locks.front().get_lock().first_block, 1);
  EXPECT_EQ(locks.front().get_lock().block_count, 9);
  EXPECT_EQ(get_slice().split_at(get_routing_key(kVolume, 150))->list_control_cells().size(), 50);
  get_slice().clear();
  restart();
  EXPECT_EQ(cache->cells.list_cells(CellKind::kControl).size(), 50);
}

TEST_F(CachedSliceTest, RestartDropsAnIncompleteCopy) {
  append_write(get_slice(), {.version = 1, .block_count = 8});
  get_slice().commit_record(get_slice().get_log().front(), false);
  restart();
  EXPECT_TRUE(slices.empty());
  EXPECT_EQ(read_block(*cache, 0), std::nullopt);
}

TEST_F(CachedSliceTest, MergeKeepsDirtyBlocksInVersionOrder) {
  commit_write(get_slice(), {.version = 1, .first_block = 0, .block_count = 4});
  auto upper = get_slice().split_at(get_routing_key(kVolume, 2));
  EXPECT_EQ(get_slice().get_dirty_count(), 2);
  EXPECT_EQ(upper->get_dirty_count(), 2);
  append_write(get_slice(), {.version = 2, .first_block = 0, .block_count = 1});
  commit_write(*upper, {.version = 3, .first_block = 3, .block_count = 1});
  get_slice().merge_next(*upper);
  EXPECT_EQ(get_slice().get_commit_version(), 1);
  get_slice().commit_record(get_slice().get_log().front(), false);
  EXPECT_THAT(list_dirty_versions(), ElementsAre(1, 1, 2, 3));
  EXPECT_EQ(get_slice().get_last_key(), UINT64_MAX);
}

TEST(CacheFileTest, KeepsItsIdentityAndRefusesAnotherClusterOrVersion) {
  ByteVector memory(size_t{1} << 20);
  ASSERT_EQ(open_cache_memory(memory, {1, 10, 2})->cache_id, 10);
  EXPECT_EQ(open_cache_memory(memory, {1, 11, 2})->cache_id, 10);
  EXPECT_THAT(open_cache_memory(memory, {2, 10, 2}).error().message, HasSubstr("cluster"));
  EXPECT_THAT(open_cache_memory(memory, {1, 10, 3}).error().message, HasSubstr("2 shards"));
  store_value(memory.data() + sizeof(uint64_t), uint32_t{99});
  EXPECT_THAT(open_cache_memory(memory, {1, 10, 2}).error().message, HasSubstr("version 99"));
}

TEST(SlotArena, ScanDoesNotEvictBlocksThatWereUsedAgain) {
  ByteVector region(size_t{256} * kBlockSize);
  ShardCache cache(region);
  CachedSlice slice(cache, 0, UINT64_MAX);
  const ByteVector block(kBlockSize);
  constexpr uint64_t kHotBlockCount = 200;
  for (uint64_t index = 0; index < 5000; ++index) {
    slice.add_clean({kVolume, index}, block, 0);
    if (index < kHotBlockCount) cache.arena.find({kVolume, index})->record_use();
  }
  for (uint64_t index = 0; index < kHotBlockCount; ++index) {
    EXPECT_NE(cache.arena.find({kVolume, index}), nullptr) << index;
  }
}

class FairEvictionTest : public testing::Test {
 protected:
  // Reads the volume's first `block_count` blocks, each `repeat_count` times in a row.
  uint64_t count_read_misses(VolumeId volume_id, uint64_t block_count, uint64_t repeat_count = 1) {
    const ByteVector block(kBlockSize);
    uint64_t miss_count = 0;
    for (uint64_t index = 0; index < block_count * repeat_count; ++index) {
      const BlockAddress address{volume_id, index / repeat_count};
      if (Slot* slot = cache.arena.find(address)) {
        slot->record_use();
      } else {
        slice.add_clean(address, block, 0);
        ++miss_count;
      }
    }
    return miss_count;
  }

  ByteVector region = ByteVector(size_t{1024} * kBlockSize);
  ShardCache cache{region};
  CachedSlice slice{cache, 0, UINT64_MAX};
};

TEST_F(FairEvictionTest, LargeVolumeDoesNotEvictASmallOne) {
  EXPECT_EQ(count_read_misses(kVolume, 100), 100);
  for (const uint64_t repeat_count : {1, 2}) {
    count_read_misses(kVolume + 1, 5000, repeat_count);
    EXPECT_EQ(count_read_misses(kVolume, 100), 0) << repeat_count;
  }
}

TEST_F(FairEvictionTest, IdleSmallVolumeLosesItsBlocks) {
  count_read_misses(kVolume, 100);
  count_read_misses(kVolume + 1, 30'000, 2);
  EXPECT_EQ(count_read_misses(kVolume, 100), 100);
}

TEST_F(CachedSliceTest, SplitDropsARecordThatCrossesItsKey) {
  append_write(get_slice(), {.version = 10, .first_block = 1, .block_count = 2});
  append_write(get_slice(), {.version = 11, .first_block = 0, .block_count = 2});
  const auto next = get_slice().split_at(get_routing_key(kVolume, 2));
  EXPECT_TRUE(next->get_log().empty());
  ASSERT_EQ(get_slice().get_log().size(), 1U);
  EXPECT_EQ(get_slice().get_log().front().header.version, 11U);
}

}  // namespace
}  // namespace symblock
