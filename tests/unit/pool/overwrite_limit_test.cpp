// A shard that cannot keep more overwritten versions makes writes wait, and never deadlocks.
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
    return home->write_to(node, {{TestHome::make_put(block, kWriteBlockCount, version)}}).status ==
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

  // Returns the first block of an extent whose in-sync replicas are on `nodes`.
  uint64_t find_extent(const std::vector<NodeId>& nodes) {
    uint64_t block = 0;
    while (!std::ranges::is_permutation(home->list_in_sync_nodes(block), nodes)) {
      block += kBlocksPerExtent;
      SYMBLOCK_CHECK(block < 1000 * kBlocksPerExtent);
    }
    return block;
  }
};

TEST_F(OverwriteLimit, WritesWaitAndEveryOverwrittenVersionSurvives) {
  const uint64_t block_count = fill_pool();
  cluster->get_node(2).disk.get_options().is_deallocation_reliable = true;
  set_link_broken(1, 2, true);
  // The last write waits, and is abandoned.
  uint64_t end_block = kWriteBlockCount;
  while (end_block < block_count && try_write(2, end_block, 2)) end_block += kWriteBlockCount;
  ASSERT_LT(end_block, block_count);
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
    simulation::DiskOptions& disk = cluster->get_node(replacement).disk.get_options();
    disk.error_code = ENOSPC;
    disk.write_error_probability = 1;
    cluster->kill_node(nodes[1]);
    cluster->evict(nodes[1]);
    run_for(100ms);
    ASSERT_EQ(home->list_active_nodes(0).size(), 2);
    ASSERT_EQ(try_write(nodes[0], 0, version), disabled_rule.empty());
    if (!disabled_rule.empty()) continue;
    disk.write_error_probability = 0;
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

}  // namespace
}  // namespace symblock
