// The pages of long histories.
#include <gmock/gmock.h>

#include "pool/history.hpp"
#include "snapshot_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;
using pool::IndexRange;
using testing::ElementsAre;

std::vector<pool::HistoryEntry> make_history(IndexRange range, uint32_t depth) {
  std::vector<pool::HistoryEntry> entries;
  for (uint32_t index = range.first_index; index < range.end_index; ++index) {
    for (WriteVersion version = 1; version <= depth; ++version)
      entries.push_back({version, 0, index});
  }
  return entries;
}

TEST(PoolHistory, PagesSplitAndMergeWithTheirEntries) {
  pool::History history(make_history({0, 64}, 1));
  EXPECT_EQ(history.get_page_count(), 0);
  history.replace_entries({255, 256}, make_history({255, 256}, 249));
  EXPECT_THAT(history.list_page_ranges(), ElementsAre(IndexRange{0, 256}));
  history.replace_entries({255, 256}, make_history({255, 256}, 250));
  EXPECT_THAT(history.list_page_ranges(), ElementsAre(IndexRange{0, 128}, IndexRange{128, 256}));
  history.replace_entries({254, 255}, make_history({254, 255}, 256));
  EXPECT_THAT(history.list_page_ranges(),
              ElementsAre(IndexRange{0, 128}, IndexRange{254, 255}, IndexRange{255, 256}));
  EXPECT_TRUE(history.can_reuse_page({0, 128}));
  history.replace_entries({128, 256}, {});
  EXPECT_EQ(history.get_page_count(), 0);
  EXPECT_EQ(history.get_digest(), pool::History(make_history({0, 64}, 1)).get_digest());
}

TEST(PoolHistory, PageThatAPendingWriteReplacesIsNotReused) {
  for (const std::string_view rule : {"pool.rewrite_pending_pages", ""}) {
    test_hooks = {.disabled_rule = rule};
    for (const bool is_committed : {false, true}) {
      pool::History history(make_history({}, 2));
      history.invalidate_page({0, 128});
      history.begin_write();
      EXPECT_EQ(history.can_reuse_page({0, 128}), !rule.empty());
      EXPECT_TRUE(history.can_reuse_page({128, 256}));
      history.end_write(is_committed);
      EXPECT_EQ(history.can_reuse_page({0, 128}), is_committed);
    }
  }
}

class HistoryPages : public SnapshotFixture {
 public:
  // The next 114 entries split the history page at block 128.
  void write_one_page() {
    first_version = put_blocks(0, kBlockCount);
    first_cut = snapshots->create_snapshot();
    second_version = put_blocks(0, kBlockCount);
    second_cut = snapshots->create_snapshot();
    run_for(100ms);
  }

  void write_two_pages() {
    write_one_page();
    third_version = put_blocks(0, kBlockCount);
    run_for(100ms);
  }

  void expect_snapshots() {
    expect_snapshot(first_cut, 0, BlockVersions(kBlockCount, first_version));
    expect_snapshot(second_cut, 0, BlockVersions(kBlockCount, second_version));
  }

  // Returns the slots of node 1 that have, or had, the page from block 128.
  std::vector<uint32_t> list_upper_pages() {
    std::vector<uint32_t> slots;
    for (const StoredSlot& slot : list_stored_slots(get_disk(1))) {
      if (slot.is_page() && read_page_header(get_disk(1), slot.slot).address.block_index == 128) {
        slots.push_back(slot.slot);
      }
    }
    return slots;
  }

  static constexpr uint32_t kBlockCount = 200;
  MapVersion first_cut = 0;
  MapVersion second_cut = 0;
  WriteVersion first_version = 0;
  WriteVersion second_version = 0;
  WriteVersion third_version = 0;
};

TEST_F(HistoryPages, VolumeReadLoadsOnePage) {
  check_rules({"pool.skip_history_pages"}, [this] {
    write_two_pages();
    const uint64_t read_count = test_hooks.probe_counts["pool.read_page"];
    EXPECT_EQ(home->read_from(1, 0, 1).versions, BlockVersions{third_version});
    EXPECT_EQ(test_hooks.probe_counts["pool.read_page"], read_count + 1);
  });
}

TEST_F(HistoryPages, WriteStoresOnlyThePageOfItsBlock) {
  write_two_pages();
  snapshots->create_snapshot();
  test_hooks = {};
  put_blocks(150, 1);
  run_for(100ms);
  EXPECT_EQ(test_hooks.probe_counts["pool.write_history_page"], 2);
  EXPECT_EQ(test_hooks.probe_counts["pool.reuse_history_page"], 2);
  restart_all();
  expect_snapshots();
}

TEST_F(HistoryPages, PowerLossAtEachStepOfASplitKeepsEverySnapshot) {
  for (Duration delay{}; delay < 3ms; delay += 100us) {
    start_snapshot_cluster({.seed = static_cast<uint64_t>(delay / 100us) + 1});
    write_one_page();
    third_version = put_blocks(0, kBlockCount);
    run_for(delay);
    restart_all();
    expect_snapshots();
    expect_versions(0, BlockVersions(kBlockCount, third_version));
  }
}

TEST_F(HistoryPages, TornHistoryPageDropsItsWholeGroup) {
  check_rules({"pool.verify_history_pages"}, [this] {
    write_one_page();
    home->adopt_map();
    home->send_write(1, 0, {{TestHome::make_put(0, kBlockCount, snapshots->allocate_version())}});
    ASSERT_TRUE(cluster->get_world().run_until([&] { return list_upper_pages().size() == 2; }));
    cluster->kill_node(1);
    for (const uint32_t slot : list_upper_pages()) corrupt_slot(get_disk(1), slot);
    cluster->start_node(1);
    run_for(200ms);
    EXPECT_EQ(test_hooks.probe_counts["pool.torn_group"], 1);
    EXPECT_EQ(get_metrics(1).pool_disk_error_count, 0);
    ASSERT_TRUE(cluster->wait_until_healthy());
    expect_snapshots();
  });
}

TEST_F(HistoryPages, ReadAndScrubRepairADamagedCopy) {
  for (const bool is_scrubbed : {false, true}) {
    start_snapshot_cluster({});
    write_two_pages();
    const std::vector<uint32_t> slots = list_upper_pages();
    ASSERT_EQ(slots.size(), 2);
    corrupt_slot(get_disk(1), slots[is_scrubbed ? 1 : 0]);
    is_scrubbed ? scrub_node(1) : expect_snapshots();
    run_for(100ms);
    corrupt_slot(get_disk(1), slots[is_scrubbed ? 0 : 1]);
    expect_snapshots();
  }
}

TEST_F(HistoryPages, PageWithoutAnIntactCopyIsRebuiltFromTheOtherReplica) {
  write_two_pages();
  for (const uint32_t slot : list_upper_pages()) corrupt_slot(get_disk(1), slot);
  EXPECT_EQ(read_snapshot(1, first_cut, 0, 1).status, PoolStatus::kUnavailable);
  expect_versions(0, BlockVersions(kBlockCount, third_version));
  run_for(5s);
  ASSERT_TRUE(cluster->wait_until_healthy());
  EXPECT_EQ(test_hooks.probe_counts["pool.drop_lost_extent"], 1);
  restart_all([this] { get_disk(2).erase(); });
  expect_snapshots();
  expect_stored_block_count(uint64_t{3} * kBlockCount);
}

TEST_F(HistoryPages, CollectionMovesTheirBlocksAndPagesDespiteCorruptHeaders) {
  write_two_pages();
  const uint32_t page_slot = list_upper_pages().back();
  const std::vector<StoredSlot> slots = list_stored_slots(get_disk(1));
  const auto get_version = [](const StoredSlot& slot) { return slot.header.version; };
  const uint32_t block_slot = std::ranges::find(slots, first_version, get_version)->slot;
  for (const uint32_t slot : {page_slot, block_slot}) {
    get_disk(1).corrupt_byte(pool::get_slot_offset(slot), std::byte{4});
  }
  for (int count = 0; count < 2; ++count) {
    overwrite_log();
    expect_snapshots();
    restart_all();
  }
  EXPECT_THAT(list_upper_pages(), testing::Not(testing::Contains(page_slot)));
  EXPECT_EQ(test_hooks.probe_counts["pool.leaked_slot"], 0);
  expect_snapshots();
}

// Each block has 256 older entries, so each has a page of its own.
TEST_F(HistoryPages, LongestHistorySurvivesACheckpointAndARebuild) {
  PoolClusterOptions options{.capacity = 4 * kMinPoolShardCapacity};
  options.pool.index_cache_bytes = kDefaultIndexCacheSize;
  start_snapshot_cluster(options);
  std::map<MapVersion, WriteVersion> versions;
  while (versions.size() < kMaxVolumeSnapshotCount) {
    const WriteVersion version = versions.size() % 64 == 0 ? put_blocks(0, kBlocksPerExtent) : 0;
    if (version == 0) trim_blocks(0, kBlocksPerExtent);
    versions[snapshots->create_snapshot()] = version;
  }
  put_blocks(0, kBlocksPerExtent);
  scrub_node(1);
  test_hooks = {};
  restart_all([this] { get_disk(2).erase(); });
  EXPECT_GE(test_hooks.probe_counts["pool.read_page"], kBlocksPerExtent + 1);
  for (const auto& [cut, version] : versions) {
    expect_snapshot(cut, 0, BlockVersions(kBlocksPerExtent, version));
  }
  for (const auto& [cut, version] : versions) snapshots->delete_snapshot(cut, false);
  snapshots->raise_prune_version();
  expect_stored_block_count(kBlocksPerExtent);
}

}  // namespace
}  // namespace symblock
