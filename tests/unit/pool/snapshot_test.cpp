// What one replica keeps for snapshots, and what it answers.
#include <gmock/gmock.h>

#include "formats/samples.hpp"
#include "formats/simulated_store.hpp"
#include "map/catalog_transitions.hpp"
#include "map/loss_transitions.hpp"
#include "snapshot_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

using PoolSnapshots = SnapshotFixture;

// An extent without a page, one with its history in its page, and one with a history page.
constexpr std::array kRecordSizes{2U, 40U, 200U};

TEST_F(PoolSnapshots, EachSnapshotKeepsItsVersionsThroughOverwritesAndTrims) {
  check_rules({"pool.keep_history"}, [this] {
    const MapVersion empty = snapshots->create_snapshot();
    const WriteVersion first = put_blocks(0, 3);
    const MapVersion older = snapshots->create_snapshot();
    put_blocks(0, 1);
    const WriteVersion second = put_blocks(0, 1);
    trim_blocks(1, 1);
    const MapVersion newer = snapshots->create_snapshot();
    const WriteVersion third = put_blocks(0, 2);
    expect_snapshot(empty, 0, {0, 0, 0});
    expect_snapshot(older, 0, {first, first, first});
    expect_snapshot(newer, 0, {second, 0, first});
    expect_versions(0, {third, third, first});
    expect_stored_block_count(6);
  });
}

TEST_F(PoolSnapshots, BackdatedWriteJoinsAnOpenCut) {
  const WriteVersion first = put_blocks(0, 2);
  const MapVersion cut = snapshots->open_cut();
  const WriteVersion backdated = snapshots->allocate_version(true);
  write_blocks(0, 1, backdated);
  put_blocks(0, 2);
  snapshots->close_cut();
  write_blocks(0, 2, snapshots->allocate_version() | 1);
  expect_snapshot(cut, 0, {backdated, first});
  expect_stored_block_count(4);
}

TEST_F(PoolSnapshots, LateAndRepeatedWritesCommute) {
  check_rules({"pool.insert_late_version"}, [this] {
    std::vector<RecordHeader> records{TestHome::make_put(0, 1, snapshots->allocate_version()),
                                      TestHome::make_put(0, 1, snapshots->allocate_version())};
    const MapVersion older = snapshots->create_snapshot();
    records.push_back(TestHome::make_trim(0, 1, snapshots->allocate_version()));
    const MapVersion newer = snapshots->create_snapshot();
    records.push_back(TestHome::make_put(0, 1, snapshots->allocate_version()));
    const std::vector<RecordHeader> ordered = records;
    uint64_t block = 0;
    do {
      for (size_t count = 0; count < records.size() + 2; ++count) {
        RecordHeader record = records[count % records.size()];
        record.first_block = block;
        ASSERT_EQ(home->write_record(record), PoolStatus::kOk);
      }
      ++block;
    } while (std::ranges::next_permutation(records, {}, &RecordHeader::version).found);
    expect_snapshot(older, 0, BlockVersions(block, ordered[1].version));
    expect_snapshot(newer, 0, BlockVersions(block, 0));
    expect_versions(0, BlockVersions(block, ordered[3].version));
    expect_stored_block_count(2 * block);
  });
}

TEST_F(PoolSnapshots, TombstoneStaysUntilTheHistoryBelowItIsGone) {
  check_rules({"pool.keep_tombstone_above_history"}, [this] {
    const WriteVersion version = put_blocks(0, 1);
    const MapVersion cut = snapshots->create_snapshot();
    ASSERT_EQ(home->write_all(0, {.version_floor = trim_blocks(0, 2)}), PoolStatus::kOk);
    run_for(100ms);
    // The first pass collects the second block's tombstone, and no other pass visits the extent.
    EXPECT_EQ(test_hooks.probe_counts["pool.collect_tombstones"], 2);
    expect_snapshot(cut, 0, {version, 0});
    expect_versions(0, {0, 0});
    snapshots->delete_snapshot(cut);
    expect_stored_block_count(0);
    EXPECT_EQ(test_hooks.probe_counts["pool.collect_tombstones"], 4);
  });
}

TEST_F(PoolSnapshots, TombstonesAboveAHistoryAskForNoFloor) {
  check_rules({"pool.count_collectable_tombstones"}, [this] {
    for (uint64_t extent = 0; extent < 10; ++extent) put_blocks(extent * kBlocksPerExtent, 40);
    snapshots->create_snapshot();
    for (uint64_t extent = 0; extent < 10; ++extent) trim_blocks(extent * kBlocksPerExtent, 40);
    const TestWrite write{{TestHome::make_put(0, 1, snapshots->allocate_version())}};
    EXPECT_EQ(home->write_to(1, write).flags & kPoolNeedsFloors, 0);
  });
}

// Block 0 of each extent has data in the first snapshot, and the other blocks never have any.
TEST_F(PoolSnapshots, TrimsOfUnallocatedBlocksBetweenSnapshotsKeepNoSpace) {
  check_rules({"pool.collect_history_tombstones", "pool.count_history_tombstones"}, [this] {
    constexpr uint64_t kExtentCount = 4;
    const auto get_floor_flag = [this] {
      const TestWrite write{
          {TestHome::make_put(kExtentCount * kBlocksPerExtent, 1, snapshots->allocate_version())}};
      return home->write_to(1, write).flags & kPoolNeedsFloors;
    };
    const WriteVersion version = snapshots->allocate_version();
    for (uint64_t extent = 0; extent < kExtentCount; ++extent) {
      write_blocks(extent * kBlocksPerExtent, 1, version);
    }
    run_for(100ms);
    const uint64_t capacity = get_metrics(1).capacity_bytes;
    std::vector<MapVersion> cuts;
    for (int count = 0; count < 3; ++count) {
      cuts.push_back(snapshots->create_snapshot());
      for (uint64_t extent = 0; extent < kExtentCount; ++extent) {
        trim_blocks(extent * kBlocksPerExtent, kBlocksPerExtent);
      }
    }
    EXPECT_NE(get_floor_flag(), 0);
    const WriteVersion floor = snapshots->allocate_version();
    for (uint64_t extent = 0; extent < kExtentCount; ++extent) {
      ASSERT_EQ(home->write_all(extent * kBlocksPerExtent, {.version_floor = floor}),
                PoolStatus::kOk);
    }
    run_for(100ms);
    EXPECT_EQ(get_floor_flag(), 0);
    EXPECT_GE(get_metrics(1).capacity_bytes + kBlockSize, capacity);
    expect_snapshot(cuts[0], 0, {version, 0});
    expect_snapshot(cuts[1], 0, {0, 0});
    expect_snapshot(cuts[2], 0, {0, 0});
    expect_versions(0, {0, 0});
  });
}

TEST_F(PoolSnapshots, LateWriteBelowATombstoneOfTheHistoryStaysHidden) {
  const WriteVersion floor = trim_blocks(0, 1);
  snapshots->create_snapshot();
  const WriteVersion late_version = snapshots->allocate_version();
  const MapVersion older = snapshots->create_snapshot();
  trim_blocks(0, 1);
  const MapVersion newer = snapshots->create_snapshot();
  trim_blocks(0, 1);
  ASSERT_EQ(home->write_all(0, {.version_floor = floor}), PoolStatus::kOk);
  run_for(100ms);
  EXPECT_GT(test_hooks.probe_counts["pool.collect_tombstones"], 0);
  write_blocks(0, 1, late_version);
  expect_snapshot(older, 0, {late_version});
  expect_snapshot(newer, 0, {0});
}

TEST_F(PoolSnapshots, DeletionInAnyOrderReturnsTheSpace) {
  std::array order{0, 1, 2};
  do {
    const auto run_scenario = [&] {
      std::map<MapVersion, WriteVersion> versions;
      std::vector<MapVersion> cuts;
      for (size_t count = 0; count < order.size(); ++count) {
        const WriteVersion version = put_blocks(0, 120);
        versions[cuts.emplace_back(snapshots->create_snapshot())] = version;
      }
      put_blocks(0, 120);
      for (const int index : order) {
        snapshots->delete_snapshot(cuts[index]);
        versions.erase(cuts[index]);
        expect_stored_block_count(120 * (versions.size() + 1));
        EXPECT_EQ(read_snapshot(1, cuts[index], 0, 1).status, PoolStatus::kStale);
        for (const auto& [cut, version] : versions) {
          expect_snapshot(cut, 0, BlockVersions(120, version));
        }
      }
    };
    check_rules({"pool.sweep_histories"}, run_scenario);
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(PoolSnapshots, VolumeDeletionReleasesItsHistories) {
  for (const bool is_restarted : {false, true}) {
    start_snapshot_cluster({});
    for (int count = 0; count < 2; ++count) {
      for (const uint32_t size : kRecordSizes) put_blocks(uint64_t{size} * kBlocksPerExtent, size);
      snapshots->create_snapshot();
    }
    const auto delete_volume = [this] {
      ASSERT_TRUE(cluster->change_map([](MapEditor& editor) {
        return delete_volumes(editor, std::vector<std::string>{"volume"});
      }));
    };
    is_restarted ? restart_all(delete_volume) : delete_volume();
    expect_stored_block_count(0);
  }
}

TEST_F(PoolSnapshots, ReplayWaitsForAMapThatHasTheSnapshot) {
  for (const uint32_t size : kRecordSizes) {
    const auto run_scenario = [&] {
      for (const NodeId node : {1, 2}) cluster->get_node(node).saved_map = cluster->get_map();
      const WriteVersion first = put_blocks(0, size);
      const MapVersion cut = snapshots->create_snapshot();
      const WriteVersion second = put_blocks(0, size);
      for (int count = 0; count < 2; ++count) {
        restart_all();
        expect_snapshot(cut, 0, BlockVersions(size, first));
        expect_versions(0, BlockVersions(size, second));
        for (const NodeId node : {1, 2}) scrub_node(node);  // Ends with a checkpoint.
      }
    };
    PoolClusterOptions options;
    options.pool.index_cache_bytes = kDefaultIndexCacheSize;
    // Nothing loads a page before the admission.
    if (size == kRecordSizes[0]) check_rules({"pool.await_map_at_replay"}, run_scenario, options);
    check_rules({}, run_scenario, options);
  }
}

TEST(PoolSnapshotReplay, PageWithAHistoryLoadsOnlyWithAMap) {
  const ByteVector image = formats::write_history_sample();
  for (const std::string_view rule : {"pool.await_map_at_replay", ""}) {
    test_hooks = {.disabled_rule = rule};
    formats::SimulatedStore disk(image);
    ASSERT_TRUE(disk.open(formats::kSampleClusterId));
    pool::PageLoader& loader = disk.get_store().get_loader();
    const pool::ExtentId id{0, {0, formats::kSampleVolumeId}};
    EXPECT_EQ(disk.run_task(loader.load_extent(id)), !rule.empty());
    EXPECT_FALSE(loader.has_failed_pages());
    disk.start(formats::make_snapshot_map());
    EXPECT_TRUE(disk.run_task(loader.load_extent(id)));
  }
}

TEST_F(PoolSnapshots, LoadPrunesWhatADeletionHasLeft) {
  for (const uint32_t size : kRecordSizes) {
    check_rules({"pool.prune_loaded_history"}, [&] {
      put_blocks(0, size);
      const MapVersion cut = snapshots->create_snapshot();
      put_blocks(0, size);
      for (const NodeId node : {1, 2}) scrub_node(node);
      snapshots->delete_snapshot(cut, /*raises_prune_version=*/false);
      expect_stored_block_count(2 * size);
      restart_all();
      expect_stored_block_count(size);
    });
  }
}

// The cached page is not written after the sweep, so the stored one names the reused slots.
TEST_F(PoolSnapshots, RestartWithAnOldMapRestoresNoReusedSlot) {
  PoolClusterOptions options{.capacity = 16 * kMinPoolShardCapacity};
  options.pool.index_cache_bytes = kDefaultIndexCacheSize;
  start_snapshot_cluster(options);
  const WriteVersion kept = put_blocks(0, 256);
  const MapVersion older = snapshots->create_snapshot();
  put_blocks(0, 256);
  const MapVersion newer = snapshots->create_snapshot();
  const WriteVersion newest = put_blocks(0, 256);
  for (const NodeId node : {1, 2}) {
    scrub_node(node);
    cluster->get_node(node).saved_map = cluster->get_map();
  }
  snapshots->delete_snapshot(newer);
  expect_stored_block_count(512);
  const auto count_middle_slots = [&] {
    return std::ranges::count_if(list_stored_slots(get_disk(1)), [&](const StoredSlot& slot) {
      return slot.header.version > kept && slot.header.version < newest;
    });
  };
  ASSERT_EQ(count_middle_slots(), 256);
  const WriteVersion other = put_blocks(256, 256);
  ASSERT_LT(count_middle_slots(), 256);
  restart_all();
  expect_stored_block_count(768);
  for (const NodeId node : {1, 2}) scrub_node(node);
  expect_snapshot(older, 0, BlockVersions(256, kept));
  expect_versions(0, BlockVersions(256, newest));
  expect_versions(256, BlockVersions(256, other));
  EXPECT_EQ(test_hooks.probe_counts["pool.read_corrupt_block"], 0);
}

TEST_F(PoolSnapshots, ChangesAreTheWritesAndTrimsBetweenTwoSnapshots) {
  start_snapshot_cluster({.base_slice_count = 2});
  for (uint64_t extent = 0; extent < 4; ++extent) put_blocks(extent * kBlocksPerExtent, 40);
  const MapVersion base = snapshots->create_snapshot();
  put_blocks(3, 2);
  trim_blocks(7, 1);
  put_blocks(kBlocksPerExtent + 50, 1);           // Leaves no history.
  put_blocks(uint64_t{5} * kBlocksPerExtent, 1);  // Has no page either.
  trim_blocks(uint64_t{2} * kBlocksPerExtent, 40);
  const MapVersion cut = snapshots->create_snapshot();
  put_blocks(20, 1);
  const auto list_all_extents = [&](MapVersion base_cut_version, MapVersion cut_version) {
    std::set<uint64_t> extents;
    for (uint64_t extent = 0; extent < 6; ++extent) {
      extents.merge(home->list_extents(1, extent, base_cut_version, cut_version).indexes);
    }
    return extents;
  };
  for (int count = 0; count < 3; ++count) {
    const uint64_t read_count = test_hooks.probe_counts["pool.read_page"];
    EXPECT_THAT(list_all_extents(base, cut), ElementsAre(0, 1, 2, 5));
    EXPECT_THAT(list_all_extents(0, base), testing::IsSupersetOf({0, 1, 2, 3}));
    EXPECT_THAT(list_all_extents(0, 0), ElementsAre(0, 1, 3, 5));
    EXPECT_EQ(test_hooks.probe_counts["pool.read_page"], read_count);
    EXPECT_THAT(home->list_changed_blocks(1, 0, base, cut).indexes, ElementsAre(3, 4, 7));
    EXPECT_THAT(home->list_changed_blocks(1, 1, base, cut).indexes, ElementsAre(50));
    EXPECT_EQ(home->list_changed_blocks(1, 2, base, cut).indexes.size(), 40);
    EXPECT_THAT(home->list_changed_blocks(1, 3, base, cut).indexes, IsEmpty());
    if (count == 1) scrub_node(1);
    restart_all();
    run_for(100ms);
  }
  snapshots->delete_snapshot(base);
  EXPECT_EQ(home->list_changed_blocks(1, 0, base, cut).status, PoolStatus::kStale);
  EXPECT_EQ(home->list_extents(1, 0, base, cut).status, PoolStatus::kStale);
}

TEST_F(PoolSnapshots, MalformedSnapshotReadClosesTheChannel) {
  const MapVersion older = snapshots->create_snapshot();
  const MapVersion newer = snapshots->create_snapshot();
  home->adopt_map();
  for (const PoolReadRequest& request :
       {PoolReadRequest{0, TestHome::kVolume, 0, 1, kPoolReadBitmapOnly, older, newer},
        PoolReadRequest{0, TestHome::kVolume, 0, 1, 0, newer, older}}) {
    ByteVector body;
    append_value(body, request);
    const Timestamp start_time = cluster->get_world().get_time();
    EXPECT_TRUE(
        home->wait_for_reply(home->send_request(1, MessageType::kPoolRead, body)).is_closed);
    EXPECT_LT(cluster->get_world().get_time() - start_time, 1s);
  }
}

TEST_F(PoolSnapshots, AcceptedPoolLossFailsOnlyTheOlderSnapshots) {
  check_rules({"pool.fail_lost_snapshot"}, [this] {
    put_blocks(0, 1);
    const MapVersion older = snapshots->create_snapshot();
    restart_all([this] {
      for (const NodeId node : {1, 2}) get_disk(node).erase();
    });
    ASSERT_TRUE(cluster->change_map([](MapEditor& editor) {
      return accept_loss(editor, std::vector<std::string>{"volume"}, editor.get_map().version - 1);
    }));
    const MapVersion newer = snapshots->create_snapshot();
    expect_snapshot(newer, 0, {0});
    EXPECT_EQ(read_snapshot(1, older, 0, 1).status, PoolStatus::kCorrupt);
    EXPECT_EQ(home->list_changed_blocks(1, 0, older, newer).status, PoolStatus::kCorrupt);
    EXPECT_TRUE(home->list_extents(1, 0, older, newer).indexes.contains(0));
  });
}

TEST_F(PoolSnapshots, FullPoolRefusesOverwritesOfSharedBlocksUntilTheDeletion) {
  const auto check_space = [this](uint64_t block) {
    PoolSpaceRequest request{.volume_id = TestHome::kVolume, .first_block = block};
    request.blocks.set(0);
    ByteVector body;
    append_value(body, request);
    home->adopt_map();
    return home->wait_for_reply(home->send_request(1, MessageType::kPoolCheckSpace, body)).status;
  };
  check_rules({"pool.count_shared_overwrite"}, [&] {
    constexpr uint32_t kSize = 32;
    BlockVersions versions;
    while (get_metrics(1).used_bytes <= get_metrics(1).capacity_bytes) {
      versions.push_back(put_blocks(versions.size() * kSize, kSize));
      run_for(5ms);
    }
    EXPECT_EQ(check_space(0), PoolStatus::kOk);
    const MapVersion cut = snapshots->create_snapshot();
    ASSERT_EQ(check_space(0), PoolStatus::kNoSpace);
    // These passed their checks before the cut.
    const auto overwrite = [this](uint64_t index) {
      return home->write_record(
          TestHome::make_put(index * kSize, kSize, snapshots->allocate_version()));
    };
    uint64_t count = 0;
    while (count < versions.size() && overwrite(count) == PoolStatus::kOk) ++count;
    ASSERT_GT(count, 0);
    EXPECT_EQ(overwrite(count), PoolStatus::kNoSpace);
    EXPECT_EQ(check_space(0), PoolStatus::kOk);
    EXPECT_EQ(overwrite(0), PoolStatus::kOk);
    for (uint64_t index = 0; index < versions.size(); ++index) {
      expect_snapshot(cut, index * kSize, BlockVersions(kSize, versions[index]));
    }
    snapshots->delete_snapshot(cut);
    EXPECT_EQ(overwrite(count), PoolStatus::kOk);
    expect_stored_block_count(versions.size() * kSize);
  });
}

}  // namespace
}  // namespace symblock
