// Histories in catch-ups, merges and repairs.
#include "snapshot_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

class SnapshotReplication : public SnapshotFixture {
 public:
  void evict_second_node() {
    cluster->evict(2);
    run_for(50ms);
  }

  void readmit_second_node() {
    cluster->readmit(2);
    ASSERT_TRUE(cluster->wait_until_healthy());
  }

  WriteVersion put_on_node(NodeId node, uint64_t block) {
    const WriteVersion version = snapshots->allocate_version();
    store_on_node(node, TestHome::make_put(block, 1, version));
    return version;
  }
};

TEST_F(SnapshotReplication, CatchUpCopiesALateWriteBelowEqualNewestEntries) {
  check_rules({"pool.compare_history", "pool.copy_history"}, [this] {
    const WriteVersion late = snapshots->allocate_version();
    const MapVersion cut = snapshots->create_snapshot();
    put_blocks(0, 1);
    evict_second_node();
    store_on_node(1, TestHome::make_put(0, 1, late));
    readmit_second_node();
    expect_snapshot(cut, 0, {late});
    EXPECT_EQ(get_metrics(2).pool_copied_bytes, kBlockSize);
  });
}

TEST_F(SnapshotReplication, MergeCombinesTheHistories) {
  const WriteVersion first = snapshots->allocate_version();
  const MapVersion older = snapshots->create_snapshot();
  const WriteVersion second = snapshots->allocate_version();
  const MapVersion newer = snapshots->create_snapshot();
  store_on_node(1, TestHome::make_put(0, 1, first));
  store_on_node(2, TestHome::make_put(0, 1, second));
  const WriteVersion third = put_on_node(1, 0);
  restart_all();
  home->recover_all(0);
  expect_snapshot(older, 0, {first});
  expect_snapshot(newer, 0, {second});
  expect_versions(0, {third});
}

TEST_F(SnapshotReplication, CatchUpErasesAVersionWhoseTombstoneIsCollected) {
  check_rules({"pool.erase_missing_history"}, [this] {
    put_blocks(0, 1);
    evict_second_node();
    const WriteVersion trim = snapshots->allocate_version();
    store_on_node(1, TestHome::make_trim(0, 1, trim));
    store_on_node(1, TestHome::make_put(1, 1, snapshots->allocate_version()), trim);
    run_for(100ms);
    const MapVersion cut = snapshots->create_snapshot();
    put_on_node(1, 0);
    readmit_second_node();
    expect_snapshot(cut, 0, {0});
  });
}

// The replay prunes the first version, because the second replaces it and no snapshot is left.
TEST_F(SnapshotReplication, UndoneWriteLosesNothingAtAReplayAfterTheDeletion) {
  check_rules({"pool.store_predecessor_again"}, [this] {
    const WriteVersion version = put_blocks(0, 1);
    const MapVersion cut = snapshots->create_snapshot();
    put_on_node(2, 0);
    evict_second_node();
    readmit_second_node();
    expect_versions(0, {version});
    snapshots->delete_snapshot(cut);
    restart_all([this] { get_disk(1).erase(); });
    expect_versions(0, {version});
  });
}

TEST_F(SnapshotReplication, UndoneWriteInTheHistoryLosesNothingEither) {
  check_rules({"pool.store_predecessor_again", "pool.erase_missing_history"}, [this] {
    const WriteVersion version = put_blocks(0, 1);
    const MapVersion older = snapshots->create_snapshot();
    put_on_node(2, 0);
    evict_second_node();
    const MapVersion newer = snapshots->create_snapshot();
    put_on_node(1, 0);
    readmit_second_node();
    snapshots->delete_snapshot(older);
    restart_all([this] { get_disk(1).erase(); });
    expect_snapshot(newer, 0, {version});
  });
}

TEST_F(SnapshotReplication, UndoKeepsItsOwnCopyIfTheSourceIsDamaged) {
  check_rules({"pool.read_own_history"}, [this] {
    const WriteVersion version = put_blocks(0, 1);
    const MapVersion cut = snapshots->create_snapshot();
    put_on_node(2, 0);
    evict_second_node();
    corrupt_version(1, version);
    readmit_second_node();
    expect_snapshot(cut, 0, {version});
    expect_versions(0, {version});
  });
}

TEST_F(SnapshotReplication, SnapshotReadRepairsItsVersion) {
  const WriteVersion first = put_blocks(0, 2);
  const MapVersion cut = snapshots->create_snapshot();
  const WriteVersion second = put_blocks(0, 2);
  corrupt_version(1, first);
  expect_snapshot(cut, 0, {first, first});
  run_for(50ms);
  EXPECT_EQ(get_metrics(1).pool_repaired_block_count, 2);
  restart_all([this] { get_disk(2).erase(); });
  expect_snapshot(cut, 0, {first, first});
  expect_versions(0, {second, second});
}

TEST_F(SnapshotReplication, ScrubRepairsEveryVersionOfABlock) {
  check_rules({"pool.scrub_history"}, [this] {
    std::map<MapVersion, WriteVersion> versions;
    while (versions.size() < 4) {
      const WriteVersion version = put_blocks(0, 100);
      versions[snapshots->create_snapshot()] = version;
    }
    run_for(100ms);
    for (const auto& [cut, version] : versions) corrupt_version(1, version);
    scrub_node(1);
    restart_all([this] { get_disk(2).erase(); });
    for (const auto& [cut, version] : versions)
      expect_snapshot(cut, 0, BlockVersions(100, version));
  });
}

TEST_F(SnapshotReplication, ComparisonPrunesTheHistoriesThatDiffer) {
  check_rules({"pool.prune_at_comparison"}, [this] {
    put_blocks(0, 2);
    const MapVersion cut = snapshots->create_snapshot();
    const WriteVersion newest = put_blocks(0, 2);
    snapshots->delete_snapshot(cut, /*raises_prune_version=*/false);
    store_on_node(2, TestHome::make_put(0, 1, newest));  // Prunes one block.
    home->recover_all(0);
    expect_stored_block_count(2);
    EXPECT_EQ(get_metrics(2).pool_copied_bytes, 0);
  });
}

TEST_F(SnapshotReplication, ScrubIgnoresTheDamageOfADeletedSnapshot) {
  check_rules({"pool.prune_before_scrub"}, [this] {
    const WriteVersion version = put_blocks(0, 1);
    const MapVersion cut = snapshots->create_snapshot();
    const WriteVersion newest = put_blocks(0, 1);
    snapshots->delete_snapshot(cut, /*raises_prune_version=*/false);
    store_on_node(2, TestHome::make_put(0, 1, newest));  // Prunes the block.
    run_for(50ms);
    corrupt_version(1, version);
    scrub_node(1);
    EXPECT_EQ(get_metrics(1).pool_unrepairable_block_count, 0);
  });
}

// The other replica's newer version would otherwise count as an overwrite that is on its way.
TEST_F(SnapshotReplication, DamagedVersionThatNoOtherReplicaHasFailsItsReads) {
  check_rules({"pool.supersede_by_retention"}, [this] {
    const WriteVersion first = put_on_node(1, 0);
    const MapVersion cut = snapshots->create_snapshot();
    const WriteVersion second = put_blocks(0, 1);
    corrupt_version(1, first);
    EXPECT_EQ(read_snapshot(1, cut, 0, 1).status, PoolStatus::kCorrupt);
    expect_versions(0, {second});
  });
}

// A late write that only one replica has stored drops the version that the undo must restore.
TEST_F(SnapshotReplication, VersionThatALateWriteDropsStaysUntilThePeerHasDroppedIt) {
  check_rules({"pool.supersede_by_retention", "pool.keep_overwritten_blocks"}, [this] {
    const WriteVersion first = put_blocks(0, 1);
    const WriteVersion late = snapshots->allocate_version();
    const MapVersion cut = snapshots->create_snapshot();
    put_blocks(0, 1);
    store_on_node(2, TestHome::make_put(0, 1, late));
    for (int count = 0; count < 2; ++count) overwrite_log();
    evict_second_node();
    corrupt_version(1, first);
    readmit_second_node();
    expect_snapshot(cut, 0, {first});
  });
}

}  // namespace
}  // namespace symblock
