// A block is damaged on one disk or one link, while an intact copy exists.
#include "map/node_transitions.hpp"
#include "pool_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kTargetBlock = 77;

class PoolDamage : public PoolFixture {
 public:
  // Writes kTargetBlock to two of three nodes, and returns those.
  std::vector<NodeId> start_with_spare_node() {
    start_cluster({.node_count = 3});
    write_blocks(kTargetBlock, 1, 1);
    return home->list_in_sync_nodes(kTargetBlock);
  }

  void drain_node(NodeId node) {
    ASSERT_TRUE(cluster->change_map([&](MapEditor& editor) {
      return set_node_draining(editor, cluster->get_node(node).name, true);
    }));
    ASSERT_TRUE(cluster->wait_until_healthy());
  }

  [[nodiscard]] bool wait_for_repair(NodeId node) {
    return cluster->get_world().run_until(
        [&] { return get_metrics(node).pool_repaired_block_count != 0; }, 2s);
  }
};

TEST_F(PoolDamage, RebuildFetchesAgainWhatALinkHasDamaged) {
  const std::vector<NodeId> nodes = start_with_spare_node();
  simulation::Network& network = cluster->get_world().get_network();
  network.set_send_observer([&network, has_flipped = false](const simulation::StreamInfo& stream,
                                                            ByteSpan bytes) mutable {
    if (bytes.size() > kBlockSize && !std::exchange(has_flipped, true))
      network.flip_bit(stream.id, kBlockSize);
  });
  drain_node(nodes[0]);
  EXPECT_EQ(get_metrics(6 - nodes[0] - nodes[1]).damaged_message_count, 1);
  expect_versions(kTargetBlock, {1});
  EXPECT_EQ(test_hooks.probe_counts["pool.read_corrupt_block"], 0);
}

TEST_F(PoolDamage, DrainCopiesAnUnreadableBlockFromTheOtherReplica) {
  const NodeId node = start_with_spare_node().front();
  cluster->get_node(node).disk.get_options().unreadable_offset =
      find_data_offsets(node, kTargetBlock).at(0);
  test_hooks.disabled_rule = "pool.repair_suspects";
  drain_node(node);
  EXPECT_GT(get_metrics(node).pool_disk_error_count, 0);
  expect_versions(kTargetBlock, {1});
}

TEST_F(PoolDamage, SourceOfARebuildRepairsItsDamagedBlock) {
  for (const std::string_view disabled_rule : {"pool.repair_suspects", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    const std::vector<NodeId> nodes = start_with_spare_node();
    ASSERT_EQ(corrupt_data(nodes[0], kTargetBlock), 1);
    drain_node(nodes[1]);
    EXPECT_EQ(wait_for_repair(nodes[0]), disabled_rule.empty());
  }
}

TEST_F(PoolDamage, BlockThatARelocationFindsDamagedIsRepaired) {
  for (const std::string_view disabled_rule : {"pool.repair_suspects", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    write_blocks(kTargetBlock, 1, 1);
    ASSERT_EQ(corrupt_data(1, kTargetBlock), 1);
    for (WriteVersion version = 2; version < 60; ++version) {
      write_blocks(256, 100, version);
      write_blocks(512 + 4 * version, 4, version);
    }
    EXPECT_EQ(wait_for_repair(1), disabled_rule.empty());
  }
  cluster->kill_node(2);
  EXPECT_EQ(home->read_from(1, kTargetBlock, 1).versions, BlockVersions{1});
}

TEST_F(PoolDamage, DamageMarkerDoesNotReplaceTheSameVersion) {
  for (const std::string_view disabled_rule : {"pool.keep_intact_version", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    write_blocks(kTargetBlock, 1, 1);
    ASSERT_EQ(home->write_all(kTargetBlock, {.records = {TestHome::make_put(kTargetBlock, 1, 1)},
                                             .marked_block = kTargetBlock}),
              PoolStatus::kOk);
    EXPECT_EQ(home->read_from(1, kTargetBlock, 1).status,
              disabled_rule.empty() ? PoolStatus::kOk : PoolStatus::kCorrupt);
  }
}

TEST_F(PoolDamage, UndoneWriteRestoresTheOnlyIntactCopy) {
  for (const std::string_view disabled_rule : {"pool.search_log", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    const std::vector<NodeId> nodes = start_with_spare_node();
    ASSERT_EQ(corrupt_data(nodes[0], kTargetBlock), 1);
    ASSERT_EQ(home->write_to(nodes[1], {{TestHome::make_put(kTargetBlock, 1, 2)}}).status,
              PoolStatus::kOk);
    cluster->cut_power(nodes[1]);
    cluster->evict(nodes[1]);
    home->take_over();
    run_for(200ms);
    cluster->start_node(nodes[1]);
    ASSERT_TRUE(cluster->wait_until_healthy());
    EXPECT_EQ(home->read_from(nodes[0], kTargetBlock, 1).status,
              disabled_rule.empty() ? PoolStatus::kOk : PoolStatus::kCorrupt);
  }
  expect_versions(kTargetBlock, {1});
}

}  // namespace
}  // namespace symblock
