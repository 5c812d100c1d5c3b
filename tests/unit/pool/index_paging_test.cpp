// The index of a shard whose cache holds no page.
#include "block/storage_limits.hpp"
#include "formats/simulated_store.hpp"
#include "pool/log_format.hpp"
#include "pool_fixture.hpp"
#include "stored_slots.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kBlockCount = 40;

class IndexPaging : public PoolFixture {
 public:
  IndexPaging() {
    write_blocks(0, kBlockCount, 1);
    run_for(100ms);
  }

  simulation::Disk& get_disk() { return cluster->get_node(1).disk; }

  // Returns the offsets of the slots of node 1 that have, or had, a page.
  std::vector<uint64_t> list_page_offsets() {
    std::vector<uint64_t> offsets;
    const uint64_t end_offset = get_disk().list_allocated_offsets().back();
    for (uint64_t offset = pool::kLogOffset; offset < end_offset; offset += pool::kSlotSize) {
      const ByteSpan block = get_disk().get_block(offset - offset % kBlockSize);
      const auto header = load_value<pool::SlotHeader>(&block[offset % kBlockSize]);
      if (header.address == BlockAddress() && header.version != 0) offsets.push_back(offset);
    }
    return offsets;
  }

  // Clears the first bit of the page's bitmap.
  void corrupt_page(uint64_t offset) {
    get_disk().corrupt_byte(offset + sizeof(pool::SlotHeader) + sizeof(pool::PageHeader),
                            std::byte{1});
  }

  // Makes garbage collection reuse every segment.
  void overwrite_log() {
    for (WriteVersion version = 10; version < 90; ++version) {
      write_blocks(256, 100, version);
      write_blocks(512 + 4 * version, 4, version);
    }
  }

  // A scrub ends with one.
  void write_checkpoint() {
    const uint64_t scrub_count = get_metrics(1).pool_scrub_count;
    cluster->get_node(1).shard->start_scrub();
    ASSERT_TRUE(cluster->get_world().run_until(
        [&] { return get_metrics(1).pool_scrub_count != scrub_count; }));
    run_for(100ms);
  }

  BlockVersions expected = BlockVersions(kBlockCount, 1);
};

TEST_F(IndexPaging, EachReadLoadsThePage) {
  const uint64_t read_count = test_hooks.probe_counts["pool.read_page"];
  expect_versions(0, expected);
  EXPECT_EQ(test_hooks.probe_counts["pool.read_page"], read_count + 2);
}

TEST_F(IndexPaging, ReadRepairsADamagedCopy) {
  const std::vector<uint64_t> offsets = list_page_offsets();
  corrupt_page(offsets.front());
  expect_versions(0, expected);
  run_for(50ms);
  corrupt_page(offsets.back());
  restart_all();
  expect_versions(0, expected);
  EXPECT_EQ(test_hooks.probe_counts["pool.repair_page"], 1);
}

TEST_F(IndexPaging, ScrubRepairsTheCopyThatReadsDoNotUse) {
  const std::vector<uint64_t> offsets = list_page_offsets();
  corrupt_page(offsets.back());
  cluster->get_node(1).shard->start_scrub();
  ASSERT_TRUE(cluster->get_world().run_until([&] { return get_metrics(1).pool_scrub_count == 1; }));
  corrupt_page(offsets.front());
  expect_versions(0, expected);
}

TEST_F(IndexPaging, NoDiskBlockHoldsBothCopies) {
  const uint64_t offset = list_page_offsets().front() + pool::kSlotSize - 1;
  get_disk().get_options().unreadable_offset = offset - offset % kBlockSize;
  expect_versions(0, expected);
}

TEST_F(IndexPaging, PageWithoutAnIntactCopyFailsReadsAndReportsTheDisk) {
  for (const uint64_t offset : list_page_offsets()) corrupt_page(offset);
  EXPECT_EQ(home->read_from(1, 0, kBlockCount).status, PoolStatus::kUnavailable);
  EXPECT_EQ(home->read_from(2, 0, kBlockCount).versions, expected);
  cluster->kill_node(2);
  cluster->evict(2);
  run_for(50ms);
  // With this count, `status` names the node.
  EXPECT_GT(get_metrics(1).pool_disk_error_count, 0);
  run_for(3s);
  // No checkpoint can pass the extent, so these fill the log.
  for (WriteVersion version = 2; version < 120; ++version) {
    if (home->write_to(1, {{TestHome::make_put(0, kBlockCount, version)}}).is_closed) break;
  }
  const uint64_t wait_id = get_metrics(1).disk_wait.get_wait_id();
  EXPECT_NE(wait_id, 0);
  run_for(2s);
  EXPECT_EQ(get_metrics(1).disk_wait.get_wait_id(), wait_id);
}

TEST_F(IndexPaging, WritesToAnUnreadablePageApplyOnceItIsReadable) {
  for (const bool is_restarted : {false, true}) {
    const WriteVersion version = is_restarted ? 3 : 2;
    get_disk().get_options().read_error_probability = 1;
    write_blocks(version, 1, version);
    ASSERT_EQ(home->write_record(TestHome::make_trim(10 + version, 1, version)), PoolStatus::kOk);
    expected[version] = version;
    expected[10 + version] = 0;
    EXPECT_EQ(home->read_from(1, 10 + version, 1).status, PoolStatus::kUnavailable);
    get_disk().get_options().read_error_probability = 0;
    if (is_restarted) restart_all([&] { cluster->get_node(2).disk.erase(); });
    expect_versions(0, expected);
    run_for(50ms);
  }
}

TEST_F(IndexPaging, CollectionMovesAPageWithACorruptHeader) {
  get_disk().corrupt_byte(list_page_offsets().back(), std::byte{1});
  overwrite_log();
  EXPECT_EQ(test_hooks.probe_counts["pool.leaked_slot"], 0);
  expect_versions(0, expected);
}

TEST_F(IndexPaging, RestartKeepsTheSlotsThatOnlyAPageNames) {
  overwrite_log();
  restart_all();
  overwrite_log();
  expect_versions(0, expected);
  EXPECT_EQ(test_hooks.probe_counts["pool.read_corrupt_block"], 0);
}

TEST_F(IndexPaging, RestartReadsAheadFromTheReplayHints) {
  for (WriteVersion version = 2; version < kBlockCount; ++version) {
    write_blocks(version, 1, expected[version] = version);
  }
  run_for(200ms);
  restart_all();
  expect_versions(0, expected);
  EXPECT_GT(test_hooks.probe_counts["pool.prefetched_group"], kBlockCount);
}

TEST_F(IndexPaging, PowerLossAtEachStepOfACheckpointKeepsEveryPage) {
  for (WriteVersion version = 2; version < kBlockCount; ++version) {
    write_blocks(version, 1, expected[version] = version);
    run_for(20ms);
    for (const NodeId id : {1, 2}) cluster->get_node(id).shard->start_scrub();
    test_hooks = {};
    ASSERT_TRUE(cluster->get_world().run_until(
        [] { return test_hooks.probe_counts["pool.checkpoint"] != 0; }));
    run_for(version * 100us);
    restart_all();
    expect_versions(0, expected);
  }
}

TEST_F(IndexPaging, PagesHaveSegmentsOfTheirOwn) {
  std::map<uint32_t, std::set<bool>> kinds_by_segment;
  for (const StoredSlot& slot : list_stored_slots(get_disk())) {
    kinds_by_segment[slot.slot / pool::kSlotsPerStripe].insert(slot.is_page());
  }
  EXPECT_EQ(kinds_by_segment.size(), 2);
  for (const auto& [segment, kinds] : kinds_by_segment) EXPECT_EQ(kinds.size(), 1) << segment;
}

TEST_F(IndexPaging, OverwritesAndTrimsAreDeltasUntilTheyExceedTheLimit) {
  const size_t page_count = list_page_offsets().size();
  for (uint32_t block = 0; block <= pool::kMaxDeltaEntryCount; ++block) {
    EXPECT_EQ(list_page_offsets().size(), page_count) << block;
    if (block % 4 == 0) {
      ASSERT_EQ(home->write_record(TestHome::make_trim(block, 1, 2)), PoolStatus::kOk);
      expected[block] = 0;
    } else {
      write_blocks(block, 1, expected[block] = 2);
    }
    run_for(20ms);
    // Every other restart finds the delta in a checkpoint.
    if (block % 2 == 0) write_checkpoint();
    restart_all();
    expect_versions(0, expected);
  }
  EXPECT_GT(list_page_offsets().size(), page_count);
  EXPECT_GT(test_hooks.probe_counts["pool.list_page_delta"], 0);
}

TEST_F(IndexPaging, CollectionKeepsTheBlocksThatOnlyADeltaNames) {
  write_blocks(3, 1, expected[3] = 2);
  write_checkpoint();
  restart_all();
  overwrite_log();
  restart_all([&] { cluster->get_node(2).disk.erase(); });
  expect_versions(0, expected);
  EXPECT_EQ(test_hooks.probe_counts["pool.leaked_slot"], 0);
}

TEST_F(IndexPaging, DeltasStayWithinTheirMemoryLimit) {
  constexpr uint64_t kExtentCount = 20;
  PoolClusterOptions options;
  options.pool.page_delta_bytes = 400;
  start_cluster(options);
  for (uint64_t index = 0; index < kExtentCount; ++index) {
    write_blocks(index * kBlocksPerExtent, kBlockCount, 1);
  }
  run_for(100ms);
  test_hooks = {};
  expected[0] = 2;
  for (uint64_t index = 0; index < kExtentCount; ++index) {
    write_blocks(index * kBlocksPerExtent, 1, 2);
    run_for(20ms);
    expect_versions(index * kBlocksPerExtent, expected);
  }
  // Each takes 77 bytes, on each of the two nodes.
  EXPECT_EQ(test_hooks.probe_counts["pool.write_page_delta"], 2 * 5);
}

TEST(PoolRestartReserve, IsAvailableOnlyUntilTheLiveSlotsAreCounted) {
  formats::SimulatedStore disk({}, uint64_t{64} << 30);
  ASSERT_TRUE(disk.open(1));
  pool::PoolStore& store = disk.get_store();
  const auto can_leave_free = [&](uint64_t divisor) {
    return store.has_space(store.get_log().get_free_slot_count() - store.get_slot_count() / divisor,
                           true);
  };
  EXPECT_TRUE(can_leave_free(100));
  disk.start(1);
  disk.get_world().run_for(10ms);
  EXPECT_FALSE(can_leave_free(100));
  EXPECT_TRUE(can_leave_free(50));
}

}  // namespace
}  // namespace symblock
