// A full file system fails only what has to be written to it.
#include <gtest/gtest-spi.h>

#include <cerrno>

#include "map/drain_transitions.hpp"
#include "map/node_transitions.hpp"
#include "pool_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kFirstBlock = 77;

class FullFileSystem : public PoolFixture {
 public:
  void fill_file_system(NodeId node) {
    cluster->get_node(node).disk.get_options() = {.write_error_probability = 1,
                                                  .error_code = ENOSPC};
  }

  // Leaves no replica in sync. That of `last_node` was the last one.
  void readmit_both(NodeId first_node, NodeId last_node) {
    for (const NodeId node : {first_node, last_node}) cluster->evict(node);
    for (const NodeId node : {first_node, last_node}) cluster->readmit(node);
  }

  // Whether a new home gets the slice's state from the replicas that take writes.
  bool try_load_slice() {
    home->take_over();
    const auto can_recover = [&](NodeId node) {
      return home->wait_for_reply(home->send_recover(node, kFirstBlock)).status == PoolStatus::kOk;
    };
    for (int attempt_count = 0; attempt_count < 10; ++attempt_count) {
      run_for(200ms);
      const std::vector<NodeId> nodes = home->list_active_nodes(kFirstBlock);
      if (!nodes.empty() && std::ranges::all_of(nodes, can_recover)) return true;
    }
    return false;
  }

  TestReply send_value(NodeId node, MessageType type, const auto& request) {
    const ByteSpan body = get_value_bytes(request);
    return home->wait_for_reply(home->send_request(node, type, {body.begin(), body.end()}));
  }
};

// A home sends the check to every replica once one of them is full.
TEST_F(FullFileSystem, ShardWithSpaceRefusesNoAllocation) {
  for (const std::string_view disabled_rule : {"pool.refuse_only_without_space", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({.capacity = uint64_t{256} << 20});
    ASSERT_EQ(send_value(1, MessageType::kPoolReserve, PoolReserveRequest()).status,
              PoolStatus::kOk);
    PoolSpaceRequest request{.volume_id = TestHome::kVolume, .first_block = kFirstBlock};
    request.blocks.set(0);
    EXPECT_EQ(send_value(1, MessageType::kPoolCheckSpace, request).status,
              disabled_rule.empty() ? PoolStatus::kOk : PoolStatus::kNoSpace);
  }
}

TEST_F(FullFileSystem, RebuildDoesNotWaitForARestartedNodeThatIsFull) {
  for (const std::string_view disabled_rule : {"pool.await_no_full_node", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({.node_count = 3});
    write_blocks(kFirstBlock, 2, 1);
    restart_all();
    const NodeId node = home->list_in_sync_nodes(kFirstBlock).front();
    fill_file_system(node);
    ASSERT_TRUE(cluster->change_map([node](MapEditor& editor) {
      return drain_full_node(editor, node).and_then([&] {
        return retain_unwritable_replicas(editor, {node, 0});
      });
    }));
    run_for(1s);
    EXPECT_EQ(cluster->is_healthy(), disabled_rule.empty());
  }
}

TEST_F(FullFileSystem, PostponedRebuildResumesIfTheReturningNodeIsFull) {
  start_cluster({.node_count = 3});
  write_blocks(kFirstBlock, 2, 1);
  const std::vector<NodeId> nodes = home->list_in_sync_nodes(kFirstBlock);
  fill_file_system(nodes[0]);
  ASSERT_EQ(home->write_to(nodes[1], {{TestHome::make_put(kFirstBlock, 1, 2)}}).status,
            PoolStatus::kOk);
  cluster->evict(nodes[0]);
  cluster->readmit(nodes[0]);
  run_for(1s);
  EXPECT_EQ(home->list_in_sync_nodes(kFirstBlock).size(), 2);
}

TEST_F(FullFileSystem, EqualReplicasMergeAndServeANewHome) {
  for (const std::string_view disabled_rule : {"pool.compare_on_full_file_system", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    write_blocks(kFirstBlock, 2, 1);
    for (const NodeId node : {1, 2}) fill_file_system(node);
    readmit_both(1, 2);
    EXPECT_EQ(try_load_slice(), disabled_rule.empty());
  }
  expect_versions(kFirstBlock, {1, 1});
}

TEST_F(FullFileSystem, ReplicaThatLacksNothingStaysInSyncThroughLoads) {
  for (const std::string_view disabled_rule : {"pool.merge_on_full_file_system", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    write_blocks(kFirstBlock, 2, 1);
    fill_file_system(2);
    ASSERT_EQ(home->write_to(2, {{TestHome::make_put(kFirstBlock, 1, 2)}}).status,
              PoolStatus::kNoSpace);
    run_for(1s);
    for (int count = 0; count < 200; ++count)
      home->wait_for_reply(home->send_recover(2, kFirstBlock));
    run_for(100ms);
    EXPECT_EQ(cluster->is_healthy(), disabled_rule.empty());
  }
}

TEST_F(FullFileSystem, ReplicaWithSpaceServesAWriteThatTheOtherCannotStore) {
  for (const bool needs_merge : {false, true}) {
    for (const std::string_view disabled_rule : {"pool.bypass_unwritable_replica", ""}) {
      test_hooks.disabled_rule = disabled_rule;
      start_cluster({});
      write_blocks(kFirstBlock, 2, 1);
      fill_file_system(2);
      ASSERT_EQ(home->write_to(1, {{TestHome::make_put(kFirstBlock, 1, 2)}}).status,
                PoolStatus::kOk);
      if (needs_merge) readmit_both(1, 2);
      EXPECT_EQ(try_load_slice(), disabled_rule.empty()) << needs_merge;
    }
    cluster->get_node(2).disk.get_options() = {};
    ASSERT_TRUE(cluster->wait_until_healthy());
    expect_versions(kFirstBlock, {2, 1});
  }
}

TEST_F(FullFileSystem, ReplicaThatAnAdministratorDrainsIsBypassedToo) {
  write_blocks(kFirstBlock, 2, 1);
  fill_file_system(2);
  const auto drain = [](MapEditor& editor) { return set_node_draining(editor, "pool-2", true); };
  ASSERT_TRUE(cluster->change_map(drain));
  ASSERT_EQ(home->write_to(1, {{TestHome::make_put(kFirstBlock, 1, 2)}}).status, PoolStatus::kOk);
  readmit_both(1, 2);
  EXPECT_TRUE(try_load_slice());
  ASSERT_TRUE(cluster->change_map(drain));
  EXPECT_TRUE(is_drained_as_full(cluster->get_map()->find_node(2)));
}

TEST_F(FullFileSystem, DrainOfAnAdministratorOutlastsTheShortage) {
  for (const bool is_restarted : {false, true}) {
    start_cluster({});
    ASSERT_TRUE(cluster->change_map([](MapEditor& editor) {
      return drain_full_node(editor, 2).and_then(
          [&] { return set_node_draining(editor, "pool-2", true); });
    }));
    if (is_restarted) cluster->start_node(2);
    run_for(is_restarted ? 500ms : 3000ms);
    EXPECT_FALSE(is_drained_as_full(cluster->get_map()->find_node(2)));
    EXPECT_TRUE(is_drained_by_administrator(cluster->get_map()->find_node(2)));
  }
}

TEST_F(FullFileSystem, NodeStartsWithAHoleInItsLastGroup) {
  for (const std::string_view disabled_rule : {"pool.keep_holes_at_replay", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    write_blocks(kFirstBlock, 2, 1);
    // This group has only a metadata slot, which ends with zeros.
    ASSERT_EQ(home->write_to(1, {{TestHome::make_trim(kFirstBlock, 1, 2)}}).status,
              PoolStatus::kOk);
    cluster->cut_power(1);
    cluster->get_node(1).disk.get_options() = {.error_code = ENOSPC, .rejects_zero_blocks = true};
    cluster->start_node(1);
    run_for(1s);
    EXPECT_EQ(cluster->get_node(1).open_error.has_value(), !disabled_rule.empty());
  }
  restart_all([&] { cluster->get_node(1).disk.get_options() = {}; });
  expect_versions(kFirstBlock + 1, {1});
}

TEST_F(FullFileSystem, ReplacementThatWasNeverStoredBlocksNoMerge) {
  for (const std::string_view disabled_rule : {"pool.compare_unstored_replica", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({.node_count = 3});
    write_blocks(kFirstBlock, 2, 1);
    const std::vector<NodeId> nodes = home->list_in_sync_nodes(kFirstBlock);
    fill_file_system(1 + 2 + 3 - nodes[0] - nodes[1]);
    readmit_both(nodes[0], nodes[1]);
    EXPECT_EQ(try_load_slice(), disabled_rule.empty());
  }
  expect_versions(kFirstBlock, {1, 1});
}

TEST_F(FullFileSystem, NoHomeLoadsWhatALaterMergeWouldChange) {
  for (const std::string_view disabled_rule : {"pool.merge_before_load", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    write_blocks(kFirstBlock, 2, 1);
    fill_file_system(2);
    ASSERT_EQ(home->write_to(1, {{TestHome::make_put(kFirstBlock, 1, 2)}}).status, PoolStatus::kOk);
    cluster->evict(1);
    EXPECT_NE(try_load_slice(), disabled_rule.empty());
  }
}

// Node `retained` has the only copy of version 2. The file system of the remaining replica gets
// space during a load, at each time in turn.
TEST_F(FullFileSystem, ReplicasAreEqualAfterALoadDuringWhichSpaceIsFreed) {
  for (const std::string_view disabled_rule : {"pool.compare_unexcluded_replicas", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    bool are_equal = true;
    for (Duration delay = 0ms; delay < 4ms; delay += 100us) {
      start_cluster({.node_count = 3});
      write_blocks(kFirstBlock, 2, 1);
      const std::vector<NodeId> nodes = home->list_in_sync_nodes(kFirstBlock);
      const NodeId retained = nodes[0];
      const NodeId full = nodes[1];
      const NodeId replacement = 1 + 2 + 3 - retained - full;
      fill_file_system(full);
      ASSERT_EQ(home->write_to(retained, {{TestHome::make_put(kFirstBlock, 1, 2)}}).status,
                PoolStatus::kOk);
      // The replacement's report that it has caught up commits only after the load.
      cluster->set_proposals_held(true);
      fill_file_system(retained);  // So it cannot revert that write.
      cluster->evict(retained);
      run_for(200ms);
      cluster->readmit(retained);
      for (const NodeId node : nodes) {
        ASSERT_TRUE(cluster->change_map(
            [node](MapEditor& editor) { return drain_full_node(editor, node); }));
      }
      home->take_over();
      run_for(200ms);
      ASSERT_EQ(home->wait_for_reply(home->send_recover(replacement, kFirstBlock)).status,
                PoolStatus::kOk);
      const uint64_t tag = home->send_recover(full, kFirstBlock);
      run_for(delay);
      cluster->get_node(full).disk.get_options() = {};
      if (home->wait_for_reply(tag).status != PoolStatus::kOk) continue;
      cluster->set_proposals_held(false);
      run_for(200ms);
      ASSERT_EQ(home->list_in_sync_nodes(kFirstBlock).size(), 2);
      are_equal &= home->read_from(full, kFirstBlock, 1).versions ==
                   home->read_from(replacement, kFirstBlock, 1).versions;
    }
    EXPECT_EQ(are_equal, disabled_rule.empty());
  }
}

// Expected to fail: each replica would have to store a write of the other.
TEST_F(FullFileSystem, DifferentReplicasMergeIfBothAreFull) {
  for (const NodeId node : {1, 2}) {
    ASSERT_EQ(home->write_to(node, {{TestHome::make_put(kFirstBlock + node, 1, 1)}}).status,
              PoolStatus::kOk);
    fill_file_system(node);
  }
  readmit_both(1, 2);
  const bool is_loaded = try_load_slice();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_loaded), "is_loaded");
}

}  // namespace
}  // namespace symblock
