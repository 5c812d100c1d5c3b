// Fencing, reconciliation, catch-up, rebuild and repair between replicas.
#include "block/storage_limits.hpp"
#include "map/catalog_transitions.hpp"
#include "map/loss_transitions.hpp"
#include "map/node_transitions.hpp"
#include "pool_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

class PoolReplication : public PoolFixture {
 public:
  // Returns the versions that each in-sync replica has of `block`.
  std::set<WriteVersion> collect_versions(uint64_t block) {
    std::set<WriteVersion> versions;
    for (const NodeId node : home->list_in_sync_nodes(block)) {
      const TestRead read = home->read_from(node, block, 1);
      versions.insert(read.status == PoolStatus::kOk ? read.versions.at(0) : UINT64_MAX);
    }
    return versions;
  }

  // Expects that `run_scenario` leaves `expected` in block 0, and does not once any one of `rules`
  // is disabled.
  void check_scenario(size_t node_count, std::initializer_list<std::string_view> rules,
                      WriteVersion expected, const std::function<void()>& run_scenario) {
    const auto run_without = [&](std::string_view rule) {
      test_hooks.disabled_rule = rule;
      start_cluster({.node_count = node_count});
      run_scenario();
      EXPECT_TRUE(cluster->wait_until_healthy());
      return collect_versions(0);
    };
    for (const std::string_view rule : rules) {
      EXPECT_NE(run_without(rule), std::set{expected}) << rule;
    }
    EXPECT_EQ(run_without(""), std::set{expected});
  }

  // Writes blocks 77 and 78, corrupts the first on one replica, and evicts the other replica.
  // Returns their nodes in that order.
  std::vector<NodeId> evict_only_intact_copy() {
    start_cluster({.node_count = 3});
    write_blocks(77, 1, 1);
    write_blocks(78, 1, 1);
    std::vector<NodeId> nodes = home->list_in_sync_nodes(77);
    EXPECT_EQ(corrupt_data(nodes[0], 77), 1);
    cluster->kill_node(nodes[1]);
    cluster->evict(nodes[1]);
    run_for(1s);
    return nodes;
  }

  void restart_with_disk(NodeId node, const simulation::Disk& disk) {
    cluster->kill_node(node);
    cluster->get_node(node).disk = disk;
    cluster->start_node(node);
  }
};

TEST_F(PoolReplication, FormerHomeIsFenced) {
  check_scenario(2, {"pool.home_fence"}, 1, [&] {
    write_blocks(0, 1, 1);
    home->stop_following_map();
    TestHome(*cluster, "successor").recover_all(0);
    home->write_to(1, {{TestHome::make_put(0, 1, 2)}});
    home->take_over();
    run_for(10ms);
    // The reply brings the new map.
    home->wait_for_reply(home->send_request(1, MessageType::kPoolPing, ByteVector(8)));
  });
}

TEST_F(PoolReplication, HomeOnAnOldMapCannotWriteBehindARebuild) {
  start_cluster({.node_count = 3});
  write_blocks(0, 1, 1);
  const std::vector<NodeId> nodes = home->list_in_sync_nodes(0);
  home->stop_following_map();
  cluster->evict(nodes[0]);
  ASSERT_TRUE(cluster->wait_until_healthy());
  EXPECT_EQ(home->write_to(nodes[1], {{TestHome::make_put(0, 1, 2)}}).status, PoolStatus::kStale);
  // The refusal may come from a map that is not the last one yet, so the read may be stale once.
  TestRead read = home->read_from(nodes[1], 0, 1);
  if (read.status == PoolStatus::kStale) read = home->read_from(nodes[1], 0, 1);
  EXPECT_EQ(read.versions, BlockVersions{1});
}

TEST_F(PoolReplication, WriteThatOmitsANewReplicaLeavesTheReplicasEqual) {
  check_scenario(3, {"pool.pool_epoch_fence"}, 1, [&] {
    write_blocks(0, 1, 1);
    const std::vector<NodeId> nodes = home->list_in_sync_nodes(0);
    home->stop_following_map();
    cluster->evict(nodes[0]);
    ASSERT_TRUE(cluster->wait_until_healthy());
    run_for(10ms);
    home->write_to(nodes[1], {{TestHome::make_put(0, 1, 2)}});
  });
}

TEST_F(PoolReplication, RebuildCopiesAWriteThatItsSourceIsStillCommitting) {
  check_scenario(3, {"pool.compare_barrier"}, 2, [&] {
    write_blocks(0, 1, 1);
    const std::vector<NodeId> nodes = home->list_in_sync_nodes(0);
    simulation::DiskOptions& disk = cluster->get_node(nodes[1]).disk.get_options();
    disk = {.min_delay = 100ms, .max_delay = 100ms};
    const uint64_t tag = home->send_write(nodes[1], 0, {{TestHome::make_put(0, 1, 2)}});
    run_for(2ms);
    disk = {};
    cluster->evict(nodes[0]);
    EXPECT_EQ(home->wait_for_reply(tag).status, PoolStatus::kOk);
  });
}

TEST_F(PoolReplication, WriteIsRepeatedAfterOneFailedSync) {
  check_scenario(2, {"pool.failed_sync"}, 2, [&] {
    write_blocks(0, 64, 1);
    run_for(200ms);
    simulation::DiskOptions& disk = cluster->get_node(1).disk.get_options();
    disk = {.min_delay = 10ms, .max_delay = 10ms, .sync_error_probability = 1};
    const TestWrite write{{TestHome::make_put(0, 64, 2)}};
    const uint64_t tag = home->send_write(1, 0, write);
    // The write takes 10 ms, and the first sync has failed after another 10 ms.
    run_for(25ms);
    disk = {};
    if (home->wait_for_reply(tag).status != PoolStatus::kOk) {
      EXPECT_EQ(home->write_to(1, write).status, PoolStatus::kOk);
    }
    restart_all([&] { cluster->get_node(2).disk.erase(); });
  });
}

TEST_F(PoolReplication, RecoverCompletesAnInterruptedWrite) {
  check_scenario(2, {"pool.reconcile"}, 2, [&] {
    write_blocks(0, 1, 1);
    home->write_to(1, {{TestHome::make_put(0, 1, 2)}});
    home->take_over();
    home->recover_all(0);
  });
}

TEST_F(PoolReplication, RecoverCommitsAWriteWithItsCompletionRecordAcrossPages) {
  start_cluster({.pool = {.failure_timeout = 50ms, .max_compared_extent_count = 1}});
  const auto get_base_index = [&](uint64_t block) {
    return cluster->get_map()->get_base_index(get_routing_key(TestHome::kVolume, block));
  };
  uint64_t other_block = kBlocksPerExtent;
  while (get_base_index(other_block) != get_base_index(0)) other_block += kBlocksPerExtent;
  RecordHeader record = TestHome::make_put(0, 1, 2);
  record.session_id = home->get_session();
  record.request_id = record.watermark = 1;
  home->write_to(1, {{TestHome::make_trim(other_block, 1, 1)}});
  home->write_to(1, {{record}});
  home->take_over();
  home->send_recover(2, 0);
  ASSERT_TRUE(
      cluster->get_world().run_until([&] { return get_metrics(2).pool_copied_bytes != 0; }));
  cluster->cut_power(1);
  cluster->get_node(1).disk.erase();
  cluster->start_node(1);
  ASSERT_TRUE(cluster->wait_until_healthy());
  expect_versions(0, {2});
  EXPECT_NE(std::ranges::count(home->recover_all(0), 1, &RecordHeader::request_id), 0);
}

TEST_F(PoolReplication, ReplacingAnEvictedNodeDoesNotFillTheOthers) {
  start_cluster({.node_count = 3, .base_slice_count = 512, .capacity = 4 * kMinPoolShardCapacity});
  run_for(50ms);
  const uint64_t capacity = get_metrics(1).capacity_bytes;
  constexpr uint32_t kCount = 16;
  // Each node is then 75% full, and two cannot hold everything.
  const uint64_t extent_count = capacity * 9 / 8 / kBlockSize / kCount;
  for (uint64_t extent = 0; extent < extent_count; ++extent) {
    write_blocks(extent * kBlocksPerExtent, kCount, 1);
  }
  cluster->kill_node(3);
  cluster->evict(3);
  run_for(300ms);
  for (const NodeId node : {1, 2}) {
    EXPECT_GT(get_metrics(node).pool_copied_bytes, 0);
    EXPECT_EQ(home->write_to(node, {{TestHome::make_put(0, 1, 2)}}).flags, 0) << "node " << node;
  }
  cluster->start_node(3);
  EXPECT_TRUE(cluster->wait_until_healthy());
}

TEST_F(PoolReplication, UnacknowledgedWriteOnAnEvictedReplicaNeverReappears) {
  check_scenario(2, {"pool.revert"}, 1, [&] {
    write_blocks(0, 1, 1);
    home->write_to(1, {{TestHome::make_put(0, 1, 2)}});
    cluster->cut_power(1);
    cluster->evict(1);
    home->take_over();
    EXPECT_EQ(home->wait_for_reply(home->send_recover(2, 0)).status, PoolStatus::kOk);
    restart_all();
  });
}

TEST_F(PoolReplication, OldDiskCatchesUpWithWhatItMissed) {
  check_scenario(2, {"pool.catch_up"}, 3, [&] {
    for (uint64_t extent = 0; extent < 4; ++extent) write_blocks(extent * 256, 256, 1);
    const simulation::Disk old_disk = cluster->copy_disk(1);
    write_blocks(0, 5, 3);
    restart_with_disk(1, old_disk);
  });
  EXPECT_EQ(get_metrics(1).pool_copied_bytes, 5 * kBlockSize);
}

TEST_F(PoolReplication, OldDiskDoesNotRestoreABlockWhoseTombstoneWasCollected) {
  for (const NodeId node : {1, 2}) {
    check_scenario(2, {}, 0, [&] {
      write_blocks(0, 1, 1);
      const simulation::Disk old_disk = cluster->copy_disk(node);
      home->write_record(TestHome::make_trim(0, 1, 2));
      home->write_all(0, {.version_floor = 2});
      run_for(50ms);
      restart_all([&] { cluster->get_node(node).disk = old_disk; });
    });
  }
  EXPECT_GT(test_hooks.probe_counts["pool.infer_deletion"], 0);
}

TEST_F(PoolReplication, TombstoneOrFloorRejectsAnOlderDirtyBlock) {
  for (const WriteVersion floor : {0, 9}) {
    check_scenario(2, {floor == 0 ? "pool.tombstone_floor" : "pool.write_floor"}, 0, [&] {
      home->write_record(TestHome::make_trim(0, 1, 9));
      home->write_all(0, {.version_floor = floor});
      run_for(50ms);
      write_blocks(0, 1, 5);
    });
  }
}

TEST_F(PoolReplication, AllNodesRestartAndOneIsRolledBack) {
  for (NodeId node = 1; node <= 3; ++node) {
    start_cluster({.node_count = 3, .base_slice_count = 16});
    for (uint64_t extent = 0; extent < 32; ++extent) write_blocks(extent * 256, 2, 1);
    const simulation::Disk old_disk = cluster->copy_disk(node);
    for (uint64_t extent = 0; extent < 32; ++extent) write_blocks(extent * 256 + 1, 2, 2);
    restart_all([&] { cluster->get_node(node).disk = old_disk; });
    for (uint64_t extent = 0; extent < 32; ++extent) expect_versions(extent * 256, {1, 2, 2});
  }
}

TEST_F(PoolReplication, RetainedReplicaSavesTheDataWhenTheSurvivorIsDestroyed) {
  check_scenario(3, {"pool.retain_replica"}, 1, [&] {
    write_blocks(0, 1, 1);
    const std::vector<NodeId> nodes = home->list_in_sync_nodes(0);
    const NodeId replacement = 6 - nodes[0] - nodes[1];
    cluster->get_world().get_network().block(cluster->get_node(replacement).name,
                                             cluster->get_node(nodes[1]).name);
    cluster->evict(nodes[0]);
    write_blocks(1, 1, 2);
    cluster->cut_power(nodes[1]);
    cluster->evict(nodes[1]);
    cluster->get_world().get_network().heal();
    cluster->readmit(nodes[0]);
    cluster->get_node(nodes[1]).disk.erase();
    cluster->start_node(nodes[1]);
  });
  expect_versions(0, {1, 2});
}

TEST_F(PoolReplication, FloorFromBeforeALossRejectsNothing) {
  for (const std::string_view disabled_rule : {"", "pool.void_floor_at_loss"}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({.node_count = 3});
    write_blocks(0, 1, 1);
    const std::vector<NodeId> nodes = home->list_in_sync_nodes(0);
    const NodeId replacement = 6 - nodes[0] - nodes[1];
    cluster->get_world().get_network().block(cluster->get_node(replacement).name,
                                             cluster->get_node(nodes[1]).name);
    cluster->evict(nodes[0]);
    ASSERT_EQ(home->write_all(0, {.version_floor = 1}), PoolStatus::kOk);
    restart_all([&] {
      for (const NodeId node : nodes) cluster->get_node(node).disk.erase();
      cluster->get_world().get_network().heal();
    });
    // A promoted mirror sends a record that the former home had already stored.
    write_blocks(0, 1, 1);
    ASSERT_TRUE(cluster->change_map([](MapEditor& editor) {
      return accept_loss(editor, std::vector<std::string>{"volume"}, editor.get_map().version - 1);
    }));
    EXPECT_EQ(home->read_from(replacement, 0, 1).versions,
              BlockVersions{disabled_rule.empty() ? 1U : 0U});
  }
}

TEST_F(PoolReplication, LastReplicaRestartsWithoutWaitingForOneEvictedEarlier) {
  write_blocks(0, 1, 1);
  cluster->cut_power(1);
  cluster->evict(1);
  run_for(50ms);
  cluster->cut_power(2);
  cluster->start_node(2);
  run_for(200ms);
  EXPECT_EQ(home->read_from(2, 0, 1).versions, BlockVersions{1});
}

TEST_F(PoolReplication, DestroyingBothDisksGivesErrorsUntilTheLossIsAccepted) {
  write_blocks(0, 1, 1);
  restart_all([&] {
    cluster->get_node(1).disk.erase();
    cluster->get_node(2).disk.erase();
  });
  EXPECT_EQ(home->read_from(1, 0, 1).status, PoolStatus::kCorrupt);
  ASSERT_TRUE(cluster->change_map([](MapEditor& editor) {
    return accept_loss(editor, std::vector<std::string>{"volume"}, editor.get_map().version - 1);
  }));
  expect_versions(0, {0});
  EXPECT_EQ(home->read_from(1, 0, 1, TestHome::kVolume + 1).status, PoolStatus::kCorrupt);
}

TEST_F(PoolReplication, DrainingMovesEveryReplicaAndFreesItsSpace) {
  start_cluster({.node_count = 3, .base_slice_count = 16});
  for (uint64_t extent = 0; extent < 32; ++extent) write_blocks(extent * 256, 8, 1);
  ASSERT_TRUE(cluster->change_map(
      [](MapEditor& editor) { return set_node_draining(editor, "pool-1", true); }));
  for (uint64_t extent = 0; extent < 32; ++extent) write_blocks(extent * 256 + 1, 1, 2);
  ASSERT_TRUE(cluster->wait_until_healthy());
  run_for(50ms);
  EXPECT_EQ(get_metrics(1).used_bytes, 0);
  for (uint64_t extent = 0; extent < 32; ++extent) expect_versions(extent * 256, {1, 2, 1});
}

TEST_F(PoolReplication, ReadRepairsACorruptBlock) {
  write_blocks(77, 1, 1);
  ASSERT_EQ(corrupt_data(1, 77), 1);
  expect_versions(77, {1});
  run_for(10ms);
  EXPECT_EQ(get_metrics(1).pool_repaired_block_count, 1);
  cluster->kill_node(2);
  EXPECT_EQ(home->read_from(1, 77, 1).versions, BlockVersions{1});
}

TEST_F(PoolReplication, RebuildWaitsForTheOnlyIntactCopyOfABlock) {
  for (const std::string_view disabled_rule : {"pool.await_intact_copy", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    const std::vector<NodeId> nodes = evict_only_intact_copy();
    cluster->start_node(nodes[1]);
    ASSERT_TRUE(cluster->wait_until_healthy());
    EXPECT_EQ(collect_versions(77), std::set<WriteVersion>{disabled_rule.empty() ? 1 : UINT64_MAX});
  }
}

TEST_F(PoolReplication, CorruptBlockIsUnavailableUntilItsOtherReplicaIsRemoved) {
  const std::vector<NodeId> nodes = evict_only_intact_copy();
  EXPECT_EQ(home->read_from(nodes[0], 77, 1).status, PoolStatus::kUnavailable);
  cluster->get_node(nodes[0]).shard->start_scrub();
  ASSERT_TRUE(
      cluster->get_world().run_until([&] { return get_metrics(nodes[0]).pool_scrub_count == 1; }));
  EXPECT_EQ(get_metrics(nodes[0]).pool_unrepairable_block_count, 1);
  const auto try_remove_node = [&](bool accept_data_loss) {
    return cluster->change_map([&](MapEditor& editor) {
      return remove_node(editor, editor.get_map().find_node(nodes[1])->name, accept_data_loss);
    });
  };
  ASSERT_FALSE(try_remove_node(false));
  ASSERT_TRUE(try_remove_node(true));
  ASSERT_TRUE(cluster->wait_until_healthy());
  EXPECT_EQ(collect_versions(77), std::set<WriteVersion>{UINT64_MAX});
  EXPECT_EQ(home->read_from(nodes[0], 77, 1).status, PoolStatus::kCorrupt);
  EXPECT_EQ(collect_versions(78), std::set<WriteVersion>{1});
}

TEST_F(PoolReplication, ScrubRepairsWhatItCanAndCountsTheRest) {
  for (uint64_t block = 77; block < 80; ++block) write_blocks(block, 1, 1);
  ASSERT_EQ(corrupt_data(1, 77) + corrupt_data(1, 79) + corrupt_data(2, 79), 3);
  cluster->get_node(1).shard->start_scrub();
  ASSERT_TRUE(cluster->get_world().run_until([&] { return get_metrics(1).pool_scrub_count == 1; }));
  EXPECT_EQ(get_metrics(1).pool_scrubbed_bytes, 3 * kBlockSize);
  EXPECT_EQ(get_metrics(1).pool_repaired_block_count, 1);
  EXPECT_EQ(get_metrics(1).pool_unrepairable_block_count, 1);
  EXPECT_EQ(home->read_from(2, 79, 1).status, PoolStatus::kCorrupt);
}

}  // namespace
}  // namespace symblock
