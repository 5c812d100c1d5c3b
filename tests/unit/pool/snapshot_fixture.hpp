#pragma once

#include <gtest/gtest-spi.h>

#include "pool_fixture.hpp"
#include "snapshot_driver.hpp"
#include "stored_slots.hpp"

namespace symblock {

class SnapshotFixture : public PoolFixture {
 public:
  SnapshotFixture() { snapshots.emplace(*cluster); }

  void start_snapshot_cluster(const PoolClusterOptions& options) {
    start_cluster(options);
    snapshots.emplace(*cluster);
  }

  // Expects that `run_scenario` passes in a new cluster, and fails without any one of `rules`.
  void check_rules(std::initializer_list<std::string_view> rules,
                   const std::function<void()>& run_scenario,
                   const PoolClusterOptions& options = {}) {
    const auto run_without = [&](std::string_view rule) {
      test_hooks = {.disabled_rule = rule};
      start_snapshot_cluster(options);
      run_scenario();
    };
    for (const std::string_view rule : rules) {
      testing::TestPartResultArray failures;
      {
        const testing::ScopedFakeTestPartResultReporter reporter(&failures);
        run_without(rule);
      }
      EXPECT_GT(failures.size(), 0) << "the scenario passes without " << rule;
    }
    run_without("");
  }

  // These two store a new version on all replicas, and return it.
  WriteVersion put_blocks(uint64_t first_block, uint32_t block_count) {
    const WriteVersion version = snapshots->allocate_version();
    write_blocks(first_block, block_count, version);
    return version;
  }
  WriteVersion trim_blocks(uint64_t first_block, uint32_t block_count) {
    const WriteVersion version = snapshots->allocate_version();
    EXPECT_EQ(home->write_record(TestHome::make_trim(first_block, block_count, version)),
              PoolStatus::kOk);
    return version;
  }

  void store_on_node(NodeId node, const RecordHeader& record, WriteVersion floor = 0) {
    EXPECT_EQ(home->write_to(node, {{record}, floor}).status, PoolStatus::kOk);
  }

  TestRead read_snapshot(NodeId node, MapVersion cut_version, uint64_t first_block,
                         uint32_t block_count) {
    return home->read_from(node, first_block, block_count, TestHome::kVolume, cut_version);
  }

  // Like expect_versions.
  void expect_snapshot(MapVersion cut_version, uint64_t first_block,
                       const BlockVersions& expected) {
    const std::vector<NodeId> nodes = home->list_in_sync_nodes(first_block);
    EXPECT_FALSE(nodes.empty());
    for (const NodeId node : nodes) {
      EXPECT_EQ(read_snapshot(node, cut_version, first_block, expected.size()).versions, expected)
          << "node " << node << ", cut " << cut_version << ", block " << first_block;
    }
  }

  void expect_stored_block_count(uint64_t block_count) {
    run_for(std::chrono::milliseconds(100));
    for (const NodeId node : {1, 2})
      EXPECT_EQ(get_metrics(node).used_bytes, block_count * kBlockSize);
  }

  simulation::Disk& get_disk(NodeId node) { return cluster->get_node(node).disk; }

  void corrupt_version(NodeId node, WriteVersion version) {
    for (const StoredSlot& slot : list_stored_slots(get_disk(node))) {
      if (slot.header.version == version) corrupt_slot(get_disk(node), slot.slot);
    }
  }

  void scrub_node(NodeId node) {
    const uint64_t count = get_metrics(node).pool_scrub_count;
    cluster->get_node(node).shard->start_scrub();
    EXPECT_TRUE(
        cluster->get_world().run_until([&] { return get_metrics(node).pool_scrub_count > count; }));
  }

  // Makes garbage collection reuse every segment. The snapshots have none of these blocks.
  void overwrite_log() {
    for (uint64_t count = 0; count < 90; ++count) {
      put_blocks(uint64_t{8} * kBlocksPerExtent, 100);
      put_blocks(uint64_t{9} * kBlocksPerExtent + 2 * count, 2);
    }
  }

  std::optional<SnapshotDriver> snapshots;
};

}  // namespace symblock
