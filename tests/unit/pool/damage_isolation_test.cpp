// Damage on a disk costs at most the blocks that have no intact copy.
#include <gtest/gtest-spi.h>

#include "pool/log_format.hpp"
#include "pool_fixture.hpp"
#include "stored_slots.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kBlock = 77;

class DamageIsolation : public PoolFixture {
 public:
  void make_block_unreadable(NodeId node, uint64_t block) {
    cluster->get_node(node).disk.get_options().unreadable_offset =
        find_data_offsets(node, block).back();
  }

  [[nodiscard]] bool run_scrub(NodeId node) {
    cluster->get_node(node).shard->start_scrub();
    return cluster->get_world().run_until([&] { return get_metrics(node).pool_scrub_count == 1; });
  }

  // Makes garbage collection reuse every segment.
  void overwrite_log() {
    for (WriteVersion version = 3; version < 90; ++version) {
      write_blocks(256, 100, version);
      write_blocks(512 + 4 * version, 4, version);
    }
  }

  // Overwrites the first blocks until the logs are full, if collection waits for a lost page.
  void fill_logs(std::initializer_list<NodeId> nodes) {
    for (WriteVersion version = 2; version < 2000; ++version) {
      for (const NodeId node : nodes)
        home->send_write(node, 0, {{TestHome::make_put(0, 4, version)}});
      run_for(200us);
    }
  }

  // Flips a bit in each of the node's index pages, or in its metadata slot of the group `sequence`.
  void corrupt_index_pages(NodeId node) {
    corrupt_slots(node,
                  [](const pool::SlotHeader& header, uint64_t) { return header.version != 0; });
  }
  void corrupt_group(NodeId node, uint64_t sequence) {
    corrupt_slots(node, [&](const pool::SlotHeader& header, uint64_t first_word) {
      return header.version == 0 && first_word == sequence;
    });
  }

  // Node 1 loses the pages of `extent_count` extents from extent 1 on, and node 2 those of as many
  // further ones.
  void lose_different_pages(uint64_t extent_count) {
    for (const NodeId node : {1, 2}) {
      for (uint64_t index = 1; index <= extent_count; ++index) {
        write_blocks(((node - 1) * extent_count + index) * kBlocksPerExtent, 40, 1);
      }
      run_for(100ms);
      if (node == 1) corrupt_index_pages(1);
      corrupt_index_pages(2);  // The second call flips the bits of the first pages back.
    }
  }

 private:
  void corrupt_slots(NodeId node,
                     const std::function<bool(const pool::SlotHeader&, uint64_t)>& is_selected) {
    simulation::Disk& disk = cluster->get_node(node).disk;
    const uint64_t end_offset = disk.list_allocated_offsets().back();
    size_t slot_count = 0;
    for (uint64_t offset = pool::kLogOffset; offset < end_offset; offset += pool::kSlotSize) {
      ByteSpan bytes = disk.get_block(offset - offset % kBlockSize).subspan(offset % kBlockSize);
      const auto header = consume_value<pool::SlotHeader>(bytes);
      const auto first_word = consume_value<uint64_t>(bytes);
      if (header && first_word && header->address == BlockAddress() &&
          is_selected(*header, *first_word)) {
        disk.corrupt_byte(offset + kBlockSize / 2, std::byte{1});
        ++slot_count;
      }
    }
    ASSERT_GT(slot_count, 0);
  }
};

TEST_F(DamageIsolation, UnreadableSectorsInDifferentBlocksOfOneRunAreRepaired) {
  for (const std::string_view disabled_rule : {"pool.read_single_slots", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    write_blocks(kBlock, 10, 1);
    make_block_unreadable(1, kBlock + 2);
    make_block_unreadable(2, kBlock + 7);
    EXPECT_EQ(home->read_from(1, kBlock, 10).status,
              disabled_rule.empty() ? PoolStatus::kOk : PoolStatus::kUnavailable);
  }
  ASSERT_TRUE(run_scrub(2));
  cluster->kill_node(1);
  EXPECT_EQ(home->read_from(2, kBlock, 10).versions, BlockVersions(10, 1));
}

TEST_F(DamageIsolation, NodeStartsWithAnUnreadableDataSector) {
  for (const std::string_view disabled_rule : {"pool.read_single_slots", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    write_blocks(kBlock, 5, 1);
    write_blocks(kBlock + 5, 5, 1);
    make_block_unreadable(1, kBlock + 2);
    cluster->cut_power(1);
    cluster->start_node(1);
    run_for(1s);
    EXPECT_EQ(cluster->get_node(1).open_error.has_value(), !disabled_rule.empty());
  }
  ASSERT_TRUE(cluster->wait_until_healthy());
  expect_versions(kBlock, BlockVersions(10, 1));
}

TEST_F(DamageIsolation, NodeStartsWithAnUnreadableSuperblock) {
  for (const std::string_view disabled_rule : {"pool.read_single_slots", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    write_blocks(kBlock, 1, 1);
    cluster->get_node(1).disk.get_options().unreadable_offset = 0;
    cluster->start_node(1);
    run_for(1s);
    EXPECT_EQ(cluster->get_node(1).open_error.has_value(), !disabled_rule.empty());
  }
  restart_all([&] { cluster->get_node(2).disk.erase(); });
  expect_versions(kBlock, {1});
}

TEST_F(DamageIsolation, BlockThatAScrubCouldNotRepairIsRepairedWhenTheOtherNodeReturns) {
  for (const std::string_view disabled_rule : {"pool.retry_skipped_extents", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    write_blocks(kBlock, 1, 1);
    ASSERT_EQ(corrupt_data(1, kBlock), 1);
    cluster->kill_node(2);
    cluster->evict(2);
    ASSERT_TRUE(run_scrub(1));
    cluster->start_node(2);
    ASSERT_TRUE(cluster->wait_until_healthy());
    run_for(2s);
    EXPECT_EQ(get_metrics(1).pool_repaired_block_count, disabled_rule.empty() ? 1 : 0);
  }
}

TEST_F(DamageIsolation, BlockThatAScrubCouldNotRepairIsRepairedAfterARestart) {
  write_blocks(kBlock, 1, 1);
  ASSERT_EQ(corrupt_data(1, kBlock), 1);
  cluster->kill_node(2);
  cluster->evict(2);
  ASSERT_TRUE(run_scrub(1));
  restart_all();
  run_for(2s);
  EXPECT_EQ(get_metrics(1).pool_repaired_block_count, 1);
}

TEST_F(DamageIsolation, NodeStartsWithAnUnreadableDataSectorInItsLastGroup) {
  write_blocks(kBlock, 5, 1);
  make_block_unreadable(1, kBlock + 2);
  cluster->cut_power(1);
  cluster->start_node(1);
  run_for(1s);
  ASSERT_FALSE(cluster->get_node(1).open_error.has_value());
  ASSERT_TRUE(cluster->wait_until_healthy());
  cluster->kill_node(2);
  EXPECT_EQ(home->read_from(1, kBlock, 5).versions, BlockVersions(5, 1));
}

TEST_F(DamageIsolation, InterruptedWriteWithAnUnreadableSectorIsUndoneAfterAPowerFailure) {
  for (const NodeId node : {1, 2}) {
    start_cluster({});
    write_blocks(kBlock, 5, 1);
    ASSERT_EQ(home->write_to(node, {{TestHome::make_put(kBlock, 5, 2)}}).status, PoolStatus::kOk);
    make_block_unreadable(node, kBlock + 2);
    restart_all();
    expect_versions(kBlock, BlockVersions(5, 1));
  }
}

TEST_F(DamageIsolation, DamagedInterruptedWriteDoesNotReplaceTheIntactVersion) {
  for (const std::string_view disabled_rule : {"pool.distrust_damaged_replica", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    write_blocks(kBlock, 2, 1);
    ASSERT_EQ(home->write_to(2, {{TestHome::make_put(kBlock, 2, 2)}}).status, PoolStatus::kOk);
    ASSERT_GT(corrupt_data(2, kBlock), 0);
    home->take_over();
    home->recover_all(kBlock);
    ASSERT_TRUE(cluster->wait_until_healthy());
    EXPECT_EQ(home->read_from(1, kBlock, 1).status,
              disabled_rule.empty() ? PoolStatus::kOk : PoolStatus::kCorrupt);
  }
  expect_versions(kBlock, {1, 1});
}

TEST_F(DamageIsolation, InterruptedOverwriteKeepsTheOnlyIntactCopyThroughGarbageCollection) {
  start_cluster({.node_count = 3});
  write_blocks(kBlock, 1, 1);
  const std::vector<NodeId> nodes = home->list_in_sync_nodes(kBlock);
  ASSERT_EQ(home->write_to(nodes[1], {{TestHome::make_put(kBlock, 1, 2)}}).status, PoolStatus::kOk);
  overwrite_log();
  run_for(70s);  // Free segments return to the file system.
  ASSERT_GT(corrupt_data(nodes[0], kBlock), 0);
  cluster->cut_power(nodes[1]);
  cluster->evict(nodes[1]);
  home->take_over();
  run_for(200ms);
  cluster->start_node(nodes[1]);
  ASSERT_TRUE(cluster->wait_until_healthy());
  EXPECT_EQ(home->read_from(nodes[0], kBlock, 1).versions, BlockVersions{1});
}

TEST_F(DamageIsolation, InterruptedTrimKeepsTheOnlyIntactCopyThroughARestart) {
  constexpr uint64_t kDamagedBlock = 240;  // Its segment has only blocks that the trim removes.
  for (const std::string_view disabled_rule : {"pool.find_overwritten_blocks", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    cluster->get_node(2).disk.get_options().is_deallocation_reliable = true;
    write_blocks(0, kBlocksPerExtent, 1);
    write_blocks(kBlocksPerExtent, kBlocksPerExtent, 1);
    ASSERT_EQ(home->write_to(2, {{TestHome::make_trim(0, kBlocksPerExtent, 2)}}).status,
              PoolStatus::kOk);
    ASSERT_TRUE(run_scrub(2));  // Ends with a checkpoint.
    ASSERT_EQ(corrupt_data(1, kDamagedBlock), 1);
    cluster->cut_power(2);
    home->take_over();
    cluster->get_world().get_network().set_isolated("pool-2", true);
    cluster->start_node(2);
    run_for(2s);
    cluster->get_world().get_network().set_isolated("pool-2", false);
    ASSERT_TRUE(cluster->wait_until_healthy());
    EXPECT_EQ(home->read_from(1, kDamagedBlock, 1).versions,
              disabled_rule.empty() ? BlockVersions{1} : BlockVersions());
  }
}

TEST_F(DamageIsolation, FullShardKeepsEveryOverwrittenBlock) {
  const std::array<uint64_t, 5> first_blocks{1024, 1280, 1536, 1792, 0};
  for (const uint64_t block : first_blocks) write_blocks(block, kBlocksPerExtent, 1);
  for (const uint64_t block : first_blocks) {
    ASSERT_EQ(home->write_to(2, {{TestHome::make_put(block, kBlocksPerExtent, 2)}}).status,
              PoolStatus::kOk);
  }
  overwrite_log();
  size_t corrupted_count = 0;
  for (const StoredSlot& slot : list_stored_slots(cluster->get_node(1).disk)) {
    if (slot.is_page() || slot.header.address.block_index != kBlock) continue;
    corrupt_slot(cluster->get_node(1).disk, slot.slot);
    ++corrupted_count;
  }
  ASSERT_GT(corrupted_count, 0);
  cluster->cut_power(2);
  home->take_over();
  cluster->start_node(2);
  ASSERT_TRUE(cluster->wait_until_healthy());
  EXPECT_EQ(home->read_from(1, kBlock, 1).status, PoolStatus::kOk);
}

TEST_F(DamageIsolation, FullShardUndoesAnInterruptedOverwrite) {
  uint64_t block = 0;
  while (home->write_record(TestHome::make_put(block, 32, 1)) == PoolStatus::kOk) block += 32;
  ASSERT_EQ(home->write_to(2, {{TestHome::make_put(0, 100, 2)}}).status, PoolStatus::kOk);
  cluster->start_node(2);
  ASSERT_TRUE(cluster->wait_until_healthy());
  expect_versions(0, BlockVersions(100, 1));
}

TEST_F(DamageIsolation, SmallerShardConfirmsTheOverwritesOfALargerOne) {
  restart_all([&] {
    cluster->get_node(1).disk = simulation::Disk(cluster->get_world(), 64 * kMinPoolShardCapacity);
  });
  std::set<simulation::StreamId> stream_ids;
  cluster->get_world().get_network().set_send_observer(
      [&](const simulation::StreamInfo& stream, ByteSpan) { stream_ids.insert(stream.id); });
  overwrite_log();
  run_for(1s);
  const size_t stream_count = stream_ids.size();
  run_for(1s);
  EXPECT_EQ(stream_ids.size(), stream_count) << "a refused request has closed a connection";
  cluster->get_world().get_network().set_send_observer({});
}

TEST_F(DamageIsolation, CollectionFreesASegmentWithAnUnreadableSector) {
  for (const std::string_view disabled_rule : {"pool.collect_readable_slots", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    write_blocks(kBlock, 5, 1);
    make_block_unreadable(1, kBlock + 2);
    overwrite_log();
    run_for(1s);
    EXPECT_EQ(get_metrics(1).pool_repaired_block_count != 0, disabled_rule.empty());
  }
  expect_versions(kBlock, BlockVersions(5, 1));
}

TEST_F(DamageIsolation, ExtentWithoutAnIntactIndexPageIsRebuilt) {
  write_blocks(kBlock, 40, 1);
  run_for(100ms);
  corrupt_index_pages(1);
  cluster->get_node(1).shard->start_scrub();
  run_for(5s);
  EXPECT_EQ(home->read_from(1, kBlock, 40).versions, BlockVersions(40, 1));
  overwrite_log();
  EXPECT_EQ(test_hooks.probe_counts["pool.leaked_slot"], 0);
  restart_all([&] { cluster->get_node(2).disk.erase(); });
  expect_versions(kBlock, BlockVersions(40, 1));
}

TEST_F(DamageIsolation, ExtentWithWritesAfterItsLostPageIsRebuiltAfterAPowerFailure) {
  for (const NodeId node : {1, 2}) {
    start_cluster({});
    write_blocks(kBlock, 40, 1);
    run_for(100ms);
    corrupt_index_pages(node);
    write_blocks(kBlock, 1, 2);
    ASSERT_EQ(home->write_record(TestHome::make_trim(kBlock + 1, 1, 3)), PoolStatus::kOk);
    ASSERT_EQ(corrupt_data(3 - node, kBlock + 2), 1);  // The lost page names the only intact copy.
    restart_all();
    restart_all();
    expect_versions(kBlock, {2, 0, 1, 1});
  }
}

TEST_F(DamageIsolation, EmptiedExtentStillProvidesTheOnlyIntactCopyAfterARestart) {
  for (const std::string_view disabled_rule : {"pool.search_log_for_peer", ""}) {
    test_hooks = {};
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({.node_count = 3});
    write_blocks(kBlock, 40, 1);
    run_for(100ms);
    const std::vector<NodeId> nodes = home->list_in_sync_nodes(kBlock);
    corrupt_index_pages(nodes[0]);
    // The damaged replica empties the extent, and no catch-up can copy it yet.
    for (const NodeId node : nodes) make_block_unreadable(node, kBlock + 7);
    cluster->get_node(nodes[0]).shard->start_scrub();
    ASSERT_TRUE(cluster->get_world().run_until(
        [] { return test_hooks.probe_counts["pool.drop_lost_extent"] != 0; }));
    run_for(100ms);
    cluster->start_node(nodes[0]);
    run_for(1s);
    ASSERT_EQ(corrupt_data(nodes[1], kBlock + 2), 1);
    cluster->get_node(nodes[1]).disk.get_options().unreadable_offset = UINT64_MAX;
    PoolStatus status = PoolStatus::kUnavailable;  // A home retries that.
    for (int count = 0; count < 1000 && status == PoolStatus::kUnavailable; ++count) {
      status = home->read_from(nodes[1], kBlock + 2, 1).status;
    }
    EXPECT_EQ(status, disabled_rule.empty() ? PoolStatus::kOk : PoolStatus::kCorrupt);
    ASSERT_TRUE(cluster->wait_until_healthy());
  }
  expect_versions(kBlock, BlockVersions(40, 1));
}

TEST_F(DamageIsolation, ReplicaWithALostPageIsNotDroppedWithTheOnlyIntactCopy) {
  for (const std::string_view disabled_rule :
       {"pool.search_log_for_peer", "pool.search_readable_slots", ""}) {
    test_hooks = {};
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({.node_count = 3});
    write_blocks(kBlock, 40, 1);
    run_for(100ms);
    const std::vector<NodeId> nodes = home->list_in_sync_nodes(kBlock);
    corrupt_index_pages(nodes[0]);
    ASSERT_EQ(corrupt_data(nodes[1], kBlock + 2), 1);
    make_block_unreadable(nodes[0], kBlock + 7);
    // The replacement then catches up first.
    simulation::DiskOptions& options = cluster->get_node(nodes[0]).disk.get_options();
    options.min_delay = options.max_delay = 30ms;
    cluster->get_node(nodes[0]).shard->start_scrub();
    ASSERT_TRUE(cluster->get_world().run_until(
        [] { return test_hooks.probe_counts["pool.drop_lost_extent"] != 0; }));
    ASSERT_TRUE(cluster->wait_until_healthy());
    EXPECT_EQ(home->read_from(nodes[1], kBlock + 2, 1).status,
              disabled_rule.empty() ? PoolStatus::kOk : PoolStatus::kCorrupt);
  }
  expect_versions(kBlock, BlockVersions(40, 1));
}

// More base slices have a lost page than the catch-up has workers.
TEST_F(DamageIsolation, ManyLostPagesAreRebuiltAfterTheLogHasFilled) {
  constexpr uint64_t kExtentCount = 64;
  for (const std::string_view disabled_rule : {"pool.drop_lost_extents_at_tick", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({.base_slice_count = 32, .capacity = 2 * kMinPoolShardCapacity});
    for (uint64_t index = 1; index <= kExtentCount; ++index) {
      write_blocks(index * kBlocksPerExtent, 40, 1);
    }
    run_for(100ms);
    corrupt_index_pages(1);
    for (uint64_t index = 1; index <= kExtentCount; ++index) {
      home->read_from(1, index * kBlocksPerExtent, 1);  // Finds the damage.
      // A checkpoint cannot pass an extent with a write that its page lacks.
      home->write_to(1, {{TestHome::make_put(index * kBlocksPerExtent + 50, 1, 2)}});
    }
    for (WriteVersion version = 2; version < 200; ++version) {
      if (home->write_to(1, {{TestHome::make_put(kBlocksPerExtent, 100, version)}}).status !=
          PoolStatus::kOk)
        break;
    }
    // Trims take the last slots, which a write of 100 blocks leaves free.
    for (WriteVersion version = 200; version < 400; ++version) {
      const TestWrite trim{{TestHome::make_trim(kBlocksPerExtent, 1, version)}};
      if (home->write_to(1, trim).status != PoolStatus::kOk) break;
    }
    run_for(10s);
    EXPECT_EQ(cluster->is_healthy(), disabled_rule.empty());
  }
  for (uint64_t index = 2; index <= kExtentCount; ++index) {
    expect_versions(index * kBlocksPerExtent, BlockVersions(40, 1));
  }
}

TEST_F(DamageIsolation, ReplacedReplicasWithLostPagesAreDiscardedAfterTheLogHasFilled) {
  constexpr uint64_t kExtentCount = 32;
  for (const std::string_view disabled_rule : {"pool.discard_replicas_from_reserve", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({.node_count = 3, .base_slice_count = 16});
    for (uint64_t index = 1; index <= kExtentCount; ++index) {
      write_blocks(index * kBlocksPerExtent, 40, 1);
    }
    run_for(100ms);
    const NodeId node = home->list_in_sync_nodes(0).front();
    ASSERT_TRUE(run_scrub(node));  // Ends with a checkpoint.
    corrupt_index_pages(node);
    cluster->start_node(node);
    ASSERT_TRUE(cluster->wait_until_healthy());
    fill_logs({node});
    ASSERT_NE(get_metrics(node).disk_wait.get_wait_id(), 0);
    cluster->kill_node(node);
    cluster->evict(node);
    ASSERT_TRUE(cluster->wait_until_healthy());
    cluster->start_node(node);
    run_for(3s);
    EXPECT_EQ(get_metrics(node).disk_wait.get_wait_id() == 0, disabled_rule.empty());
    EXPECT_EQ(cluster->is_healthy(), disabled_rule.empty());
  }
  restart_all();
  for (uint64_t index = 1; index <= kExtentCount; ++index) {
    expect_versions(index * kBlocksPerExtent, BlockVersions(40, 1));
  }
}

TEST_F(DamageIsolation, EachRebuiltExtentRestartsTheStallTimer) {
  for (const std::string_view disabled_rule : {"pool.restart_stall_after_drop", ""}) {
    test_hooks = {};
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    const uint64_t late_block = kBlock + kBlocksPerExtent;
    for (const uint64_t block : {kBlock, late_block}) write_blocks(block, 40, 1);
    run_for(100ms);
    corrupt_index_pages(1);
    ASSERT_EQ(home->read_from(1, kBlock, 1).status, PoolStatus::kUnavailable);
    run_for(1100ms);
    // No checkpoint can pass this extent, so these fill the log.
    for (WriteVersion version = 2; version < 120; ++version) {
      home->send_write(1, late_block, {{TestHome::make_put(late_block, 100, version)}});
      run_for(3ms);
    }
    const uint64_t wait_id = get_metrics(1).disk_wait.get_wait_id();
    ASSERT_NE(wait_id, 0);
    ASSERT_TRUE(cluster->get_world().run_until(
        [] { return test_hooks.probe_counts["pool.drop_lost_extent"] != 0; }));
    run_for(100ms);
    EXPECT_EQ(get_metrics(1).disk_wait.get_wait_id() != wait_id, disabled_rule.empty());
  }
}

TEST_F(DamageIsolation, OnlyReplicaKeepsAnExtentWhosePageFails) {
  write_blocks(kBlock, 40, 1);
  run_for(100ms);
  corrupt_index_pages(1);
  cluster->kill_node(2);
  cluster->get_node(2).disk.erase();
  cluster->start_node(2);
  run_for(5s);
  corrupt_index_pages(1);  // Flips the bits back.
  ASSERT_TRUE(cluster->wait_until_healthy());
  expect_versions(kBlock, BlockVersions(40, 1));
}

// Expected to fail: hosts may have seen a write that only the lost page has.
TEST_F(DamageIsolation, LostPageOfAReplicaThatHasServedAloneIsRebuilt) {
  write_blocks(kBlock, 40, 1);
  ASSERT_EQ(home->write_to(1, {{TestHome::make_put(kBlock, 1, 2)}}).status, PoolStatus::kOk);
  cluster->kill_node(2);
  cluster->evict(2);
  run_for(100ms);
  home->take_over();
  home->wait_for_reply(home->send_recover(1, kBlock));
  run_for(100ms);
  corrupt_index_pages(1);
  cluster->start_node(2);
  run_for(5s);
  const bool is_healthy = cluster->is_healthy();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_healthy), "is_healthy");
}

// Expected to fail: the replica that stays in sync cannot apply the write, so it cannot be
// compared.
TEST_F(DamageIsolation, LostPagesOfBothReplicasAreRebuiltAfterAWrite) {
  for (const bool has_write : {false, true}) {
    start_cluster({});
    lose_different_pages(4);
    home->read_from(1, kBlocksPerExtent, 1);
    run_for(1100ms);
    for (uint64_t index = 5; has_write && index <= 8; ++index) {
      const uint64_t block = index * kBlocksPerExtent;
      for (const NodeId node : {1, 2})
        home->send_write(node, block, {{TestHome::make_put(block, 1, 2)}});
    }
    run_for(10s);
    if (!has_write) {
      EXPECT_TRUE(cluster->is_healthy());
    }
  }
  const bool is_healthy = cluster->is_healthy();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_healthy), "is_healthy");
}

// Expected to fail: each node's catch-up needs space, and its collection waits for a lost page of
// a replica from which the other node catches up.
TEST_F(DamageIsolation, LostPagesOfBothReplicasAreRebuiltAfterTheLogsHaveFilled) {
  for (const bool has_writes : {false, true}) {
    start_cluster({.base_slice_count = 8});
    lose_different_pages(16);
    restart_all();
    if (has_writes) fill_logs({1, 2});
    run_for(20s);
    if (!has_writes) {
      EXPECT_TRUE(cluster->is_healthy());
    }
  }
  const bool is_healthy = cluster->is_healthy();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_healthy), "is_healthy");
}

// Expected to fail: a metadata slot has one copy, so the replay cannot pass a damaged one.
TEST_F(DamageIsolation, NodeStartsWithADamagedMetadataSlot) {
  for (WriteVersion version = 1; version <= 8; ++version) write_blocks(kBlock, 1, version);
  run_for(2s);
  cluster->cut_power(1);
  corrupt_group(1, 5);
  cluster->start_node(1);
  run_for(1s);
  const bool has_open_error = cluster->get_node(1).open_error.has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_open_error), "has_open_error");
}

}  // namespace
}  // namespace symblock
