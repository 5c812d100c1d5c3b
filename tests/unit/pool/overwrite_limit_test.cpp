// A shard that cannot keep more overwritten versions makes writes wait, and never deadlocks.
#include <gtest/gtest-spi.h>

#include "pool_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kWriteBlockCount = 32;

class OverwriteLimit : public PoolFixture {
 public:
  // Writes version 1 from block 0 on until the shards are full, and returns the block count.
  uint64_t fill_pool() {
    uint64_t block = 0;
    while (home->write_record(TestHome::make_put(block, kWriteBlockCount, 1)) == PoolStatus::kOk) {
      block += kWriteBlockCount;
    }
    return block;
  }

  bool try_write(NodeId node, uint64_t block, WriteVersion version) {
    const TestWrite write{{TestHome::make_put(block, kWriteBlockCount, version)}};
    const PoolStatus status = home->write_to(node, write).status;
    // A mark that the write has waited for starts a new pool epoch.
    return (status == PoolStatus::kStale ? home->write_to(node, write).status : status) ==
           PoolStatus::kOk;
  }

  // Overwrites the blocks of an extent on `node` alone until a write times out. Returns the first
  // version that was not written.
  WriteVersion overwrite_until_blocked(NodeId node, uint64_t first_block) {
    WriteVersion version = 2;
    while (version < 1000 && try_write(node, first_block, version)) ++version;
    EXPECT_LT(version, 1000);
    return version;
  }

  void set_link_broken(NodeId first, NodeId second, bool is_broken) {
    simulation::Network& network = cluster->get_world().get_network();
    for (const auto& [source, destination] : {std::pair(first, second), {second, first}}) {
      const auto change = is_broken ? &simulation::Network::block : &simulation::Network::unblock;
      (network.*change)(cluster->get_node(source).name, cluster->get_node(destination).name);
    }
  }

  // Overwrites blocks on node 2 alone until a write waits, which is abandoned. Returns their end.
  uint64_t overwrite_full_pool_on_one_node() {
    const uint64_t block_count = fill_pool();
    cluster->get_node(2).disk.get_options().is_deallocation_reliable = true;
    set_link_broken(1, 2, true);
    uint64_t end_block = kWriteBlockCount;
    while (end_block < block_count && try_write(2, end_block, 2)) end_block += kWriteBlockCount;
    EXPECT_LT(end_block, block_count);
    return end_block;
  }

  void restart_verified_node(NodeId node) {
    cluster->cut_power(node);
    cluster->evict(node);
    cluster->start_node(node);
    ASSERT_TRUE(
        cluster->get_world().run_until([&] { return cluster->get_map()->is_node_up(node); }));
    // The controllers do this if their caches show that the node's disk is current.
    ASSERT_TRUE(cluster->change_map([node](MapEditor& editor) {
      for (size_t index = 0; index < editor.get_map().base_slices.size(); ++index) {
        if (find_pool_replica(*editor.get_map().base_slices[index], {node, 0}) == nullptr) continue;
        edit_pool_replica(editor, index, {node, 0}).unverified.reset();
      }
      return Result<void>();
    }));
  }

  void set_file_system_full(NodeId node, bool is_full) {
    simulation::DiskOptions& disk = cluster->get_node(node).disk.get_options();
    disk.error_code = ENOSPC;
    disk.write_error_probability = is_full ? 1 : 0;
  }

  // Sends a write of random blocks from first_block to end_block to their replicas.
  void send_overwrite(uint64_t first_block, uint64_t end_block, WriteVersion version) {
    const uint64_t index = cluster->get_world().get_random().draw_bits() %
                           ((end_block - first_block) / kWriteBlockCount);
    const uint64_t block = first_block + index * kWriteBlockCount;
    for (const NodeId node : home->list_active_nodes(block)) {
      home->send_write(node, block, {{TestHome::make_put(block, kWriteBlockCount, version)}});
    }
  }

  bool wait_until_in_sync(size_t replica_count) {
    return cluster->get_world().run_until([&] {
      return std::ranges::all_of(cluster->get_map()->base_slices, [&](const auto& base) {
        return count_pool_replicas(*base, ReplicaState::kInSync) >= replica_count;
      });
    });
  }

  // Damages node 1's copy of the blocks, cuts the power of node 2, and starts node 1 before it.
  // Returns the number of blocks that are then unreadable.
  size_t count_lost_blocks(uint64_t first_block, uint64_t end_block) {
    size_t damaged_count = 0;
    for (uint64_t block = first_block; block < end_block; ++block) {
      damaged_count += corrupt_data(1, block);
    }
    EXPECT_GT(damaged_count, kWriteBlockCount / 2);
    cluster->cut_power(2);
    cluster->evict(2);
    cluster->set_proposals_held(false);
    set_link_broken(1, 2, false);
    cluster->readmit(1);
    run_for(2s);
    cluster->start_node(2);
    EXPECT_TRUE(cluster->wait_until_healthy());
    size_t lost_count = 0;
    for (uint64_t block = first_block; block < end_block; ++block) {
      lost_count += home->read_from(home->list_in_sync_nodes(block).at(0), block, 1).status !=
                    PoolStatus::kOk;
    }
    return lost_count;
  }

  // Returns the first block of an extent whose in-sync replicas are on `nodes`.
  uint64_t find_extent(const std::vector<NodeId>& nodes, uint64_t block = 0) {
    while (!std::ranges::is_permutation(home->list_in_sync_nodes(block), nodes)) {
      block += kBlocksPerExtent;
      SYMBLOCK_CHECK(block < 1000 * kBlocksPerExtent);
    }
    return block;
  }
};

TEST_F(OverwriteLimit, WritesWaitAndEveryOverwrittenVersionSurvives) {
  const uint64_t end_block = overwrite_full_pool_on_one_node();
  ASSERT_GT(end_block, 2 * kWriteBlockCount);
  run_for(70s);  // Free segments return to the file system.
  size_t damaged_count = 0;
  for (uint64_t block = kWriteBlockCount; block < end_block; ++block) {
    damaged_count += corrupt_data(1, block);
  }
  ASSERT_GT(damaged_count, kWriteBlockCount);
  cluster->cut_power(2);
  cluster->evict(2);
  home->take_over();
  set_link_broken(1, 2, false);
  cluster->start_node(2);
  ASSERT_TRUE(cluster->wait_until_healthy());
  for (uint64_t block = 0; block < end_block; block += kWriteBlockCount) {
    expect_versions(block, BlockVersions(kWriteBlockCount, 1));
  }
}

TEST_F(OverwriteLimit, FullShardsCopyTheOverwritesThatOnlyTheOtherHas) {
  for (const std::string_view disabled_rule :
       {"pool.limit_overwrites", "pool.complete_overwrites", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    const uint64_t block_count = fill_pool() / (2 * kWriteBlockCount) * (2 * kWriteBlockCount);
    bool has_progress = true;
    for (WriteVersion version = 2; version < 8 && has_progress; ++version) {
      for (uint64_t block = 0; block < block_count && has_progress; block += kWriteBlockCount) {
        has_progress = try_write(1 + block / kWriteBlockCount % 2, block, version);
      }
    }
    ASSERT_EQ(has_progress, disabled_rule.empty()) << disabled_rule;
    if (!has_progress) continue;
    for (uint64_t block = 0; block < block_count; block += kBlocksPerExtent) {
      home->recover_all(block);
      expect_versions(block, BlockVersions(kWriteBlockCount, 7));
    }
  }
}

TEST_F(OverwriteLimit, WritesDoNotWaitForARebuild) {
  for (const std::string_view disabled_rule : {"pool.confirm_by_repeated_comparison", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({.node_count = 3});
    const std::vector<NodeId> nodes = home->list_in_sync_nodes(0);
    const NodeId replacement = 6 - nodes[0] - nodes[1];
    write_blocks(0, kBlocksPerExtent, 1);
    set_link_broken(nodes[0], nodes[1], true);
    const WriteVersion version = overwrite_until_blocked(nodes[0], 0);
    set_file_system_full(replacement, true);
    cluster->kill_node(nodes[1]);
    cluster->evict(nodes[1]);
    run_for(100ms);
    ASSERT_EQ(home->list_active_nodes(0).size(), 2);
    ASSERT_EQ(try_write(nodes[0], 0, version), disabled_rule.empty());
    if (!disabled_rule.empty()) continue;
    set_file_system_full(replacement, false);
    ASSERT_TRUE(cluster->wait_until_healthy());
    expect_versions(0, BlockVersions(kWriteBlockCount, version));
  }
}

TEST_F(OverwriteLimit, WritesDoNotWaitForAnotherSliceThatIsOffline) {
  for (const std::string_view disabled_rule : {"pool.ignore_inactive_overwrites", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({.node_count = 4, .base_slice_count = 64});
    const uint64_t offline_block = find_extent({1, 2});
    const std::array online_blocks{find_extent({2, 3}), find_extent({2, 4})};
    write_blocks(offline_block, kWriteBlockCount, 1);
    set_link_broken(1, 2, true);
    overwrite_until_blocked(2, offline_block);
    cluster->kill_node(1);
    cluster->evict(2);
    run_for(20ms);
    // Node 2 cannot merge without the two that may have taken writes since.
    const NodeId replacement = std::ranges::max(home->list_active_nodes(offline_block));
    cluster->kill_node(replacement);
    cluster->evict(replacement);
    cluster->evict(1);
    cluster->readmit(2);
    run_for(2s);
    ASSERT_TRUE(home->list_in_sync_nodes(offline_block).empty());
    const uint64_t online_block = online_blocks.at(replacement == 3 ? 1 : 0);
    const TestWrite write{{TestHome::make_put(online_block, kBlocksPerExtent, 2)}};
    EXPECT_EQ(home->write_to(2, write).status == PoolStatus::kOk, disabled_rule.empty());
  }
}

TEST_F(OverwriteLimit, RestartedShardsMergeAlthoughTheirLogsAreFullOfRecentOverwrites) {
  constexpr size_t kOldCount = 52;  // Of extents.
  constexpr size_t kNewCount = 44;
  for (const std::string_view disabled_rule : {"pool.confirm_before_merge", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    // The default index cache leaves few old pages, whose slots collection could free instead.
    start_cluster({.capacity = 8 * kMinPoolShardCapacity, .pool = {.failure_timeout = 50ms}});
    // With two base slices, the merge of one would release space for the other.
    std::vector<uint64_t> first_blocks;
    for (uint64_t block = 0; first_blocks.size() < kOldCount + kNewCount;
         block += kBlocksPerExtent) {
      if (cluster->get_map()->get_base_index(get_routing_key(TestHome::kVolume, block)) == 0) {
        first_blocks.push_back(block);
      }
    }
    for (size_t index = 0; index < kOldCount; ++index)
      write_blocks(first_blocks[index], kBlocksPerExtent, 1);
    // Each segment then has live blocks, so none becomes free without collection.
    for (WriteVersion version = 2; version < 600; ++version) {
      const uint64_t bits = cluster->get_world().get_random().draw_bits();
      write_blocks(first_blocks[bits % kOldCount] + (bits >> 62) * 64, 64, version);
    }
    // The merge copies half of these extents, which exceeds the free segments.
    for (size_t index = kOldCount; index < first_blocks.size(); ++index) {
      const RecordHeader record = TestHome::make_put(first_blocks[index], kBlocksPerExtent, 600);
      ASSERT_EQ(home->write_to(1 + index % 2, {{record}}).status, PoolStatus::kOk);
    }
    for (const NodeId node : {1, 2}) cluster->cut_power(node);
    for (const NodeId node : {1, 2}) cluster->start_node(node);
    ASSERT_EQ(cluster->wait_until_healthy(), disabled_rule.empty());
  }
}

TEST_F(OverwriteLimit, UnfinishedMergeKeepsTheVersionsOfANodeThatIsDown) {
  constexpr uint64_t kEndBlock = 34 * kBlocksPerExtent;
  for (const std::string_view disabled_rule : {"pool.mark_before_release", ""}) {
    for (const NodeId last_in_sync : {1, 2}) {
      test_hooks.disabled_rule = disabled_rule;
      start_cluster({.capacity = 4 * kMinPoolShardCapacity});
      cluster->get_node(2).disk.get_options().is_deallocation_reliable = true;
      for (uint64_t block = 0; block < kEndBlock; block += kBlocksPerExtent)
        write_blocks(block, kBlocksPerExtent, 1);
      const TestWrite write{{TestHome::make_put(kBlocksPerExtent, kBlocksPerExtent, 2)}};
      ASSERT_EQ(home->write_to(2, write).status, PoolStatus::kOk);
      // The power fails while node 2 is short of space.
      WriteVersion version = 2;
      while (get_metrics(2).pool_relocated_bytes == 0) {
        for (int count = 0; count < 8; ++count)
          send_overwrite(2 * kBlocksPerExtent, kEndBlock, version++);
        run_for(1ms);
      }
      cluster->set_proposals_held(true);
      cluster->evict(3 - last_in_sync);
      cluster->evict(last_in_sync);
      restart_verified_node(2);
      run_for(7s);  // Free segments return to the file system.
      EXPECT_EQ(count_lost_blocks(kBlocksPerExtent, 2 * kBlocksPerExtent) == 0,
                disabled_rule.empty())
          << last_in_sync;
    }
  }
}

TEST_F(OverwriteLimit, SoleReplicaKeepsItsVersionsUntilTheMapRecordsIt) {
  for (const std::string_view disabled_rule : {"pool.mark_before_release", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    const uint64_t end_block = overwrite_full_pool_on_one_node();
    cluster->set_proposals_held(true);
    cluster->evict(1);
    run_for(1s);
    // A shutdown's destage does not wait for the map.
    WriteVersion version = 3;
    while (version < 200 && try_write(2, 0, version)) ++version;
    EXPECT_EQ(count_lost_blocks(kWriteBlockCount, end_block) == 0, disabled_rule.empty());
  }
}

TEST_F(OverwriteLimit, ReplicaThatAwaitsARebuildIsRecordedBeforeItReleasesVersions) {
  for (const std::string_view disabled_rule : {"pool.mark_before_release", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({.node_count = 3, .base_slice_count = 64});
    const uint64_t first_block = find_extent({1, 2}) + kWriteBlockCount;
    const uint64_t other_block = first_block + kWriteBlockCount;
    write_blocks(first_block, 2 * kWriteBlockCount, 1);
    set_link_broken(1, 2, true);
    ASSERT_TRUE(try_write(2, first_block, 2));
    WriteVersion version = overwrite_until_blocked(2, other_block);
    set_file_system_full(3, true);
    cluster->evict(1);
    run_for(100ms);
    for (int count = 0; count < 300; ++count) ASSERT_TRUE(try_write(2, other_block, version++));
    cluster->cut_power(2);
    set_file_system_full(3, false);
    EXPECT_EQ(count_lost_blocks(first_block, other_block) == 0, disabled_rule.empty());
  }
}

TEST_F(OverwriteLimit, RestartedReplicaKeepsItsVersionsUntilItsReplacementHasTheOverwrites) {
  for (const std::string_view disabled_rule : {"pool.mark_before_release", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({.node_count = 3, .base_slice_count = 64});
    cluster->get_node(2).disk.get_options().is_deallocation_reliable = true;
    const uint64_t first_block = find_extent({1, 2}, kBlocksPerExtent);
    write_blocks(first_block, kBlocksPerExtent, 1);
    const TestWrite write{{TestHome::make_put(first_block, kBlocksPerExtent, 2)}};
    ASSERT_EQ(home->write_to(2, write).status, PoolStatus::kOk);
    // These cause a checkpoint, which releases the log.
    for (WriteVersion version = 3; version < 10; ++version) {
      write_blocks(find_extent({2, 3}), kBlocksPerExtent, version);
    }
    set_file_system_full(3, true);
    cluster->evict(1);
    restart_verified_node(2);
    run_for(7s);
    ASSERT_EQ(home->list_in_sync_nodes(first_block), std::vector<NodeId>{2});
    cluster->cut_power(2);
    set_file_system_full(3, false);
    EXPECT_EQ(count_lost_blocks(first_block, first_block + kBlocksPerExtent) == 0,
              disabled_rule.empty());
  }
}

TEST_F(OverwriteLimit, ShardsThatAreFullOfKeptVersionsLoadWithoutANodeThatIsDown) {
  const auto try_load = [this](std::string_view disabled_rule, std::array<NodeId, 2> start_order) {
    // Collection finds as many versions after a restart under heavy overwrites.
    test_hooks.disabled_rule = "pool.limit_overwrites";
    start_cluster({.node_count = 3, .base_slice_count = 64});
    const std::map<NodeId, uint64_t> blocks{{2, find_extent({1, 2})}, {3, find_extent({1, 3})}};
    for (const auto& [node, block] : blocks) {
      write_blocks(block, kWriteBlockCount, 1);
      set_link_broken(1, node, true);
      TestWrite write{{TestHome::make_put(block, 1, overwrite_until_blocked(node, block))}};
      while (home->write_to(node, write).status == PoolStatus::kOk) ++write.records[0].version;
      // Trims take the last slots, into which a replica's state would fit.
      write = {{TestHome::make_trim(block, 1, write.records[0].version + 1)}};
      while (home->write_to(node, write).status == PoolStatus::kOk) ++write.records[0].version;
    }
    test_hooks.disabled_rule = disabled_rule;
    for (const NodeId node : {1, 2, 3}) cluster->cut_power(node);
    for (const NodeId node : start_order) restart_verified_node(node);
    run_for(2s);
    cluster->evict(1);
    run_for(2s);
    home->adopt_map();
    return std::ranges::all_of(blocks, [&](const auto& entry) {
      const auto& [node, block] = entry;
      return home->wait_for_reply(home->send_recover(node, block)).status == PoolStatus::kOk;
    });
  };
  for (const std::string_view disabled_rule :
       {"pool.merge_without_space", "pool.merge_queue", "pool.compare_without_space",
        "pool.release_after_mark", ""}) {
    EXPECT_EQ(try_load(disabled_rule, {2, 3}) && try_load(disabled_rule, {3, 2}),
              disabled_rule.empty())
        << disabled_rule;
  }
}

// Expected to fail: the shard may release no kept version until it has copied the missed write.
TEST_F(OverwriteLimit, ShardThatIsFullOfKeptVersionsCopiesMissedWritesFromAReplacement) {
  const auto try_load = [this](bool is_full) {
    test_hooks.disabled_rule = "pool.limit_overwrites";
    start_cluster({.node_count = 3, .base_slice_count = 64});
    const uint64_t block = find_extent({1, 2});
    write_blocks(block, kWriteBlockCount, 1);
    set_link_broken(1, 2, true);
    set_link_broken(1, 3, true);
    TestWrite write{
        {TestHome::make_put(block, 1, is_full ? overwrite_until_blocked(2, block) : 2)}};
    while (is_full && home->write_to(2, write).status == PoolStatus::kOk)
      ++write.records[0].version;
    test_hooks.disabled_rule = {};
    cluster->cut_power(2);
    cluster->evict(2);
    run_for(100ms);
    home->adopt_map();
    write_blocks(block + kWriteBlockCount, kWriteBlockCount, write.records[0].version + 1);
    for (const NodeId node : {1, 3}) cluster->cut_power(node);
    for (const NodeId node : {2, 3}) restart_verified_node(node);
    run_for(2s);
    cluster->evict(1);
    run_for(5s);
    home->adopt_map();
    return !home->list_in_sync_nodes(block).empty();
  };
  EXPECT_TRUE(try_load(false));
  const bool is_loaded = try_load(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_loaded), "is_loaded");
}

TEST_F(OverwriteLimit, OfflineSlicesOfAFullShardDoNotStopTheWritesToItsOtherSlices) {
  // A smaller shard has a larger share of headroom.
  start_cluster({.node_count = 3,
                 .base_slice_count = 64,
                 .capacity = 12 * kMinPoolShardCapacity,
                 .pool = {.failure_timeout = 50ms}});
  const uint64_t block_count = fill_pool();
  WriteVersion version = 2;
  // One replica may have accepted the refused write.
  ASSERT_EQ(home->write_record(TestHome::make_trim(block_count, kWriteBlockCount, version++)),
            PoolStatus::kOk);
  std::vector<uint64_t> offline_blocks;
  std::vector<uint64_t> online_blocks;
  for (uint64_t block = 0; block < block_count; block += kWriteBlockCount) {
    const bool is_offline = std::ranges::count(home->list_in_sync_nodes(block), 1) != 0;
    (is_offline ? offline_blocks : online_blocks).push_back(block);
  }
  const auto draw_block = [&](const std::vector<uint64_t>& blocks) {
    return blocks[cluster->get_world().get_random().draw_bits() % blocks.size()];
  };
  while (version < 1000) write_blocks(draw_block(offline_blocks), kWriteBlockCount, version++);
  for (const NodeId node : {1, 2, 3}) cluster->cut_power(node);
  cluster->evict(1);
  for (const NodeId node : {2, 3}) cluster->start_node(node);
  run_for(2s);
  for (; version < 2000; ++version) {
    const uint64_t block = draw_block(online_blocks);
    ASSERT_TRUE(try_write(2, block, version) && try_write(3, block, version)) << version;
  }
  ASSERT_TRUE(home->list_in_sync_nodes(offline_blocks[0]).empty());
  cluster->start_node(1);
  EXPECT_TRUE(wait_until_in_sync(kMinPoolReplicaCount));
}

}  // namespace
}  // namespace symblock
