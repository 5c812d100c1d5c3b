// The dirty versions that a cache keeps for snapshots after they are replaced or trimmed.
#include <gmock/gmock.h>

#include "cache/cache_check.hpp"
#include "cache_fixture.hpp"

namespace symblock {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr WriteVersion kBeforeCut = get_first_write_version(1) + 2;
constexpr WriteVersion kAfterCut = get_first_write_version(2) + 2;
constexpr SlotState kDirty = SlotState::kDirty;
constexpr SlotState kPreserved = SlotState::kPreserved;

struct SnapshotCache {
  SnapshotCache() { cache.volume_cuts[kVolume] = {{2, 3}}; }

  ByteVector region = ByteVector(256 * (kBlockSize + sizeof(Slot)));
  ShardCache cache{region};
  CachedSlice slice{cache, 0, UINT64_MAX};
};

std::vector<std::pair<WriteVersion, SlotState>> list_slot_states(const CachedSlice& slice) {
  std::vector<std::pair<WriteVersion, SlotState>> states;
  for (const Slot& slot : slice.get_dirty_slots()) states.emplace_back(slot.version, slot.state);
  std::ranges::sort(states);
  EXPECT_EQ(states.size(), slice.get_dirty_count());
  return states;
}

void commit_block(CachedSlice& slice, WriteVersion version, uint32_t flags = 0) {
  commit_write(slice, {.version = version, .block_count = 1, .flags = flags});
}

TEST(PreservedSlotTest, OnlyTheVersionOfASnapshotIsPreserved) {
  SnapshotCache home;
  for (const WriteVersion version : {kBeforeCut, kBeforeCut + 2, kAfterCut, kAfterCut + 2}) {
    commit_block(home.slice, version);
  }
  EXPECT_THAT(list_slot_states(home.slice),
              ElementsAre(Pair(kBeforeCut + 2, kPreserved), Pair(kAfterCut + 2, kDirty)));
  EXPECT_EQ(read_block(home.cache, 0), kAfterCut + 2);
  EXPECT_EQ(home.slice.count_unstored_blocks(), 2);

  home.slice.mark_clean(*home.cache.arena.find({kVolume, 0}));
  EXPECT_EQ(home.slice.get_clean_version(), kBeforeCut + 1);
  EXPECT_THAT(home.slice.get_dirty_index().list_volumes(), ElementsAre(kVolume));
  home.slice.mark_clean_through(kBeforeCut + 2);
  EXPECT_THAT(list_slot_states(home.slice), IsEmpty());
  EXPECT_EQ(home.cache.arena.find_version({kVolume, 0}, kBeforeCut + 2), nullptr);
  EXPECT_EQ(read_block(home.cache, 0), kAfterCut + 2);
}

TEST(PreservedSlotTest, AnOddVersionOfAnOpenCutReplacesItsPredecessor) {
  SnapshotCache home;
  commit_block(home.slice, kBeforeCut);
  commit_block(home.slice, kAfterCut + 1);
  EXPECT_THAT(list_slot_states(home.slice), ElementsAre(Pair(kAfterCut + 1, kDirty)));
}

TEST(PreservedSlotTest, ATrimmedBlockStaysPreservedAndInvisibleAfterARestart) {
  SnapshotCache home;
  commit_block(home.slice, kBeforeCut);
  commit_block(home.slice, kAfterCut, kRecordDeletes);
  EXPECT_EQ(read_block(home.cache, 0), std::nullopt);

  ByteVector region = home.region;
  EXPECT_EQ(check_cache_region(region), 1);
  ShardCache cache(region);
  const auto slices = CachedSlice::recover_slices(cache);
  EXPECT_THAT(list_slot_states(*slices.at(0)), ElementsAre(Pair(kBeforeCut, kPreserved)));
  EXPECT_EQ(read_block(cache, 0), std::nullopt);
}

TEST(PreservedSlotTest, SplitsAndMergesMoveEveryVersion) {
  SnapshotCache home;
  commit_write(home.slice, {.version = kBeforeCut, .block_count = 3});
  commit_write(home.slice, {.version = kAfterCut, .block_count = 3});
  home.slice.add_clean({make_snapshot_volume_id(kVolume, 2), 1}, kZeroBlock, 0);
  const auto upper = home.slice.split_at(get_routing_key(kVolume, 1));
  EXPECT_EQ(list_slot_states(home.slice).size(), 2);
  EXPECT_EQ(list_slot_states(*upper).size(), 4);
  upper->release_clean_slots();
  EXPECT_EQ(home.cache.arena.find({make_snapshot_volume_id(kVolume, 2), 1}), nullptr);
  home.slice.merge_next(*upper);
  home.slice.mark_clean_through(kBeforeCut);
  EXPECT_EQ(list_slot_states(home.slice).size(), 3);
  home.slice.clear();
  home.slice.release_dropped_slots();
  EXPECT_EQ(home.cache.arena.get_used_count(), home.cache.cells.get_page_count());
}

TEST(PreservedSlotTest, ACopyTakesThePreservedStateFromARecord) {
  SnapshotCache home;
  SnapshotCache copy;
  commit_block(home.slice, kBeforeCut);
  for (CachedSlice* slice : {&home.slice, &copy.slice}) commit_block(*slice, kAfterCut);
  ByteVector record(kEncodedSlotSize);
  encode_slot(record.data(), home.cache.arena, home.slice.get_dirty_slots().front());
  for (int count = 0; count < 2; ++count) {
    ByteSpan input = record;
    copy.slice.add_committed(*consume_record(input));
    EXPECT_EQ(list_slot_states(copy.slice), list_slot_states(home.slice));
  }
}

TEST(PreservedSlotTest, AKeptBlockTakesTheListedState) {
  for (const bool is_home_ahead : {false, true}) {
    SnapshotCache home;
    SnapshotCache copy;
    for (CachedSlice* slice : {&home.slice, &copy.slice}) commit_block(*slice, kBeforeCut);
    commit_block(is_home_ahead ? home.slice : copy.slice, kAfterCut, kRecordDeletes);
    std::vector<ListedBlock> blocks = home.slice.list_blocks();
    blocks.push_back(blocks.back());
    copy.slice.keep_listed_blocks(blocks);
    EXPECT_EQ(list_slot_states(copy.slice), list_slot_states(home.slice));
    EXPECT_EQ(read_block(copy.cache, 0), read_block(home.cache, 0));
  }
}

}  // namespace
}  // namespace symblock
