#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "base/test_hooks.hpp"
#include "test_home.hpp"

namespace symblock {

// Two pool nodes and one home, unless a test starts another cluster.
class PoolFixture : public testing::Test {
 public:
  PoolFixture() {
    spdlog::set_level(spdlog::level::off);
    test_hooks = {};
    start_cluster({});
  }

  void start_cluster(const PoolClusterOptions& options) {
    home.reset();
    cluster.emplace(options);
    home.emplace(*cluster);
  }

  void run_for(Duration duration) { cluster->get_world().run_for(duration); }

  void write_blocks(uint64_t first_block, uint32_t block_count, WriteVersion version) {
    ASSERT_EQ(home->write_record(TestHome::make_put(first_block, block_count, version)),
              PoolStatus::kOk);
  }

  // Expects that every in-sync replica has `expected` from `first_block` on.
  void expect_versions(uint64_t first_block, const BlockVersions& expected) {
    const std::vector<NodeId> nodes = home->list_in_sync_nodes(first_block);
    EXPECT_FALSE(nodes.empty());
    for (const NodeId node : nodes) {
      const TestRead read = home->read_from(node, first_block, expected.size());
      EXPECT_EQ(read.status, PoolStatus::kOk) << "node " << node;
      EXPECT_EQ(read.versions, expected) << "node " << node << ", block " << first_block;
    }
  }

  // Cuts the power of every node at once, runs `change_disks`, and starts them again.
  void restart_all(const std::function<void()>& change_disks = [] {}) {
    for (NodeId id = 1; id <= cluster->get_node_count(); ++id) cluster->cut_power(id);
    change_disks();
    for (NodeId id = 1; id <= cluster->get_node_count(); ++id) cluster->start_node(id);
    ASSERT_TRUE(cluster->wait_until_healthy());
  }

  // Returns the offset of each disk block of `node` that holds mostly the contents of `block`,
  // which is not 0.
  std::vector<uint64_t> find_data_offsets(NodeId node, uint64_t block) {
    const simulation::Disk& disk = cluster->get_node(node).disk;
    std::vector<uint64_t> offsets;
    for (const uint64_t offset : disk.list_allocated_offsets()) {
      size_t word_count = 0;
      for (ByteSpan rest = disk.get_block(offset); !rest.empty();) {
        word_count += consume_value<uint64_t>(rest) == block ? 1 : 0;
      }
      if (word_count >= kBlockSize / sizeof block * 3 / 4) offsets.push_back(offset);
    }
    return offsets;
  }

  // Flips bits in those disk blocks, and returns their number.
  size_t corrupt_data(NodeId node, uint64_t block) {
    const std::vector<uint64_t> offsets = find_data_offsets(node, block);
    for (const uint64_t offset : offsets) {
      for (int flip = 0; flip < 9; ++flip) cluster->get_node(node).disk.corrupt_block(offset);
    }
    return offsets.size();
  }

  ShardMetrics& get_metrics(NodeId node) { return *cluster->get_node(node).metrics; }

  std::optional<PoolCluster> cluster;
  std::optional<TestHome> home;
};

}  // namespace symblock
