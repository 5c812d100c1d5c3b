// The log of one replica: versions, recovery, garbage collection, space and corruption.
#include "base/checksum.hpp"
#include "block/storage_limits.hpp"
#include "map/catalog_transitions.hpp"
#include "pool/replica_messages.hpp"
#include "pool_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;
using PoolStorage = PoolFixture;

void edit_superblocks(PoolCluster& cluster, NodeId node,
                      const std::function<void(pool::Superblock&)>& edit) {
  simulation::Disk& disk = cluster.get_node(node).disk;
  simulation::Process process(cluster.get_world(), "editor");
  const std::unique_ptr<File> file = disk.open(process.add_reactor());
  const pool::AlignedBuffer buffer(kBlockSize);
  for (uint64_t offset = 0; offset < pool::kLogOffset; offset += kBlockSize) {
    store_bytes(buffer.get_bytes().data(), disk.get_block(offset));
    auto superblock = load_value<pool::Superblock>(buffer.get_bytes().data());
    edit(superblock);
    store_value(buffer.get_bytes().data(), superblock);
    store_value(buffer.get_bytes().data(), compute_checksum(buffer.get_bytes().subspan(4)));
    const pool::Task<int> write = pool::write_bytes(*file, offset, buffer.get_bytes());
    ASSERT_TRUE(cluster.get_world().run_until([&] { return write.await_ready(); }));
  }
}

std::string get_open_error(PoolCluster& cluster, NodeId node) {
  cluster.start_node(node);
  const std::optional<Error>& error = cluster.get_node(node).open_error;
  cluster.get_world().run_until([&] { return error.has_value(); }, 1s);
  return error ? error->message : "";
}

TEST_F(PoolStorage, KeepsTheHighestVersionInAnyOrder) {
  write_blocks(1, 2, 7);
  ASSERT_EQ(home->write_record(TestHome::make_trim(2, 2, 6)), PoolStatus::kOk);
  write_blocks(0, 5, 5);
  expect_versions(0, {5, 7, 7, 0, 5, 0});
  restart_all();
  write_blocks(0, 5, 4);
  expect_versions(0, {5, 7, 7, 0, 5, 0});
}

TEST_F(PoolStorage, FloorRejectsOldWritesAfterTombstonesAreCollected) {
  ASSERT_EQ(home->write_record(TestHome::make_trim(0, kBlocksPerExtent, 9)), PoolStatus::kOk);
  run_for(50ms);
  EXPECT_EQ(test_hooks.probe_counts["pool.collect_tombstones"], 0);
  ASSERT_EQ(home->write_all(0, {.version_floor = 9}), PoolStatus::kOk);
  run_for(50ms);
  EXPECT_EQ(test_hooks.probe_counts["pool.collect_tombstones"], 2);
  restart_all();
  write_blocks(0, 1, 5);
  write_blocks(1, 1, 10);
  expect_versions(0, {0, 10});
}

TEST_F(PoolStorage, WriteIsAtomicAcrossPowerLoss) {
  int applied_count = 0;
  BlockVersions expected(kBlocksPerExtent);
  for (WriteVersion version = 1; version <= 60; ++version) {
    const TestWrite write{
        {TestHome::make_put(0, 200, version), TestHome::make_put(200, 56, version)}};
    expect_versions(0, expected);
    home->send_write(1, 0, write);
    run_for(version * 50us);
    restart_all();
    if (home->read_from(1, 0, 1).versions.at(0) != version) continue;
    expected.assign(kBlocksPerExtent, version);
    ++applied_count;
  }
  EXPECT_GT(applied_count, 0);
  EXPECT_GT(test_hooks.probe_counts["pool.torn_group"], 0);
}

TEST_F(PoolStorage, FailedSyncIsNotAcknowledgedAndLaterWritesAreDurable) {
  write_blocks(0, 64, 1);
  cluster->get_node(1).disk.get_options().sync_error_probability = 1;
  EXPECT_EQ(home->write_to(1, {{TestHome::make_put(0, 64, 2)}}).status, PoolStatus::kUnavailable);
  expect_versions(0, BlockVersions(64, 1));
  run_for(300ms);
  const uint64_t wait_id = get_metrics(1).disk_wait.get_wait_id();
  EXPECT_NE(wait_id, 0);
  run_for(50ms);
  EXPECT_EQ(get_metrics(1).disk_wait.get_wait_id(), wait_id);

  cluster->get_node(1).disk.get_options().sync_error_probability = 0;
  write_blocks(0, 64, 2);
  restart_all([&] { cluster->get_node(2).disk.erase(); });
  expect_versions(0, BlockVersions(64, 2));
}

TEST_F(PoolStorage, FullFileSystemIsReportedAsNoSpace) {
  cluster->get_node(1).disk.get_options() = {.write_error_probability = 1, .error_code = ENOSPC};
  const TestReply reply = home->write_to(1, {{TestHome::make_put(0, 1, 1)}});
  EXPECT_EQ(reply.status, PoolStatus::kNoSpace);
  EXPECT_EQ(reply.flags, kPoolIsFull);
}

TEST_F(PoolStorage, FullPoolServesOverwritesTrimsAndVolumeDeletion) {
  constexpr uint32_t kCount = 32;
  WriteVersion version = 0;
  std::vector<BlockVersions> extents;
  uint64_t end_block = 0;
  const auto fill = [&](uint32_t flags) {
    TestReply reply;
    while (true) {
      reply = home->write_to(1, {{TestHome::make_put(end_block, kCount, ++version)}, 0, flags});
      if (reply.status != PoolStatus::kOk) break;
      extents.emplace_back(kCount, version);
      end_block += kCount;
    }
    EXPECT_EQ(reply.status, PoolStatus::kNoSpace);
    EXPECT_EQ(reply.flags, kPoolIsFull);
    return end_block;
  };
  const uint64_t destage_limit = fill(0);
  EXPECT_GT(fill(kPoolWriteIsUrgent), destage_limit);

  // Five times the capacity, in pieces that leave live blocks in every segment.
  simulation::Random random(1);
  for (int count = 0; count < 2500; ++count) {
    const uint64_t block = random.draw_below(end_block / 8) * 8;
    ASSERT_EQ(home->write_to(1, {{TestHome::make_put(block, 8, ++version)}}).status,
              PoolStatus::kOk);
    std::fill_n(extents[block / kCount].begin() + block % kCount, 8, version);
  }
  EXPECT_GT(get_metrics(1).pool_relocated_bytes, 0);
  for (size_t index = 0; index < extents.size(); ++index) {
    EXPECT_EQ(home->read_from(1, index * kCount, kCount).versions, extents[index]);
  }
  EXPECT_EQ(home->write_to(1, {{TestHome::make_trim(0, 64, ++version)}}).status, PoolStatus::kOk);

  const size_t allocated_count = cluster->get_node(1).disk.list_allocated_offsets().size();
  ASSERT_TRUE(cluster->change_map([](MapEditor& editor) {
    return delete_volumes(editor, std::vector<std::string>{"volume"});
  }));
  run_for(1s);
  EXPECT_EQ(get_metrics(1).used_bytes, 0);
  EXPECT_LT(cluster->get_node(1).disk.list_allocated_offsets().size(), allocated_count);
  const TestReply reply = home->write_to(1, {{TestHome::make_put(0, kCount, ++version)}});
  EXPECT_EQ(reply.status, PoolStatus::kOk);
  EXPECT_EQ(reply.flags, 0);
  restart_all();
  run_for(50ms);
  EXPECT_EQ(get_metrics(1).used_bytes, 0);
}

TEST_F(PoolStorage, RecoverReturnsControlBlocksAndUnprunedCompletions) {
  const auto make_request = [&](uint64_t request_id, uint64_t watermark) {
    RecordHeader record = TestHome::make_put(0, 1, request_id);
    record.session_id = home->get_session();
    record.request_id = request_id;
    record.watermark = watermark;
    return record;
  };
  const uint64_t lock_block = make_auxiliary_block(3, kLockIndex);
  ASSERT_EQ(home->write_all(0, {{make_request(1, 1), make_request(2, 1), make_request(3, 2),
                                 TestHome::make_put(lock_block, 1, 4),
                                 TestHome::make_put(lock_block + kFirstPayloadIndex, 1, 4)}}),
            PoolStatus::kOk);
  for (WriteVersion version = 5; version < 40; ++version) write_blocks(0, 200, version);
  ASSERT_GT(test_hooks.probe_counts["pool.checkpoint"], 0);
  restart_all([&] { cluster->get_node(1).disk.erase(); });
  restart_all([&] { cluster->get_node(2).disk.erase(); });

  using Summary = std::tuple<uint64_t, uint64_t, uint64_t>;
  const Summary payload{lock_block + kFirstPayloadIndex, 0, 0};
  const auto summarize_recovery = [&] {
    std::set<Summary> summaries;
    for (const RecordHeader& record : home->recover_all(0)) {
      summaries.emplace(record.first_block, record.request_id, record.watermark);
    }
    return summaries;
  };
  EXPECT_EQ(summarize_recovery(),
            (std::set<Summary>{{lock_block, 0, 0}, payload, {0, 2, 2}, {0, 3, 2}}));
  ASSERT_TRUE(cluster->change_map([](MapEditor& editor) {
    close_sessions(editor, [](const Session&) { return true; });
    return Result<void>();
  }));
  EXPECT_EQ(summarize_recovery(), (std::set<Summary>{{lock_block, 0, 0}, payload}));
}

TEST_F(PoolStorage, ShutdownMarkerSurvivesCheckpointsAndAPowerLoss) {
  ASSERT_EQ(home->write_all(0, {.marker_version = 1}), PoolStatus::kOk);
  for (WriteVersion version = 2; version < 40; ++version) write_blocks(0, 200, version);
  ASSERT_GT(test_hooks.probe_counts["pool.checkpoint"], 0);
  restart_all();
  const RoutingKey key = get_routing_key(TestHome::kVolume, 0);
  ASSERT_TRUE(cluster->change_map([key](MapEditor& editor) {
    Slice& slice = editor.edit_slice(key);
    slice.home.reset();
    slice.may_be_dirty = true;
    return Result<void>();
  }));
  run_for(1s);
  EXPECT_FALSE(cluster->get_map()->get_slice(key).may_be_dirty);
  EXPECT_EQ(cluster->get_map()->get_slice(key).loss_version, 0);
}

TEST_F(PoolStorage, CollectionReadsOnlyLiveSlots) {
  for (WriteVersion version = 1; version < 60; ++version) {
    write_blocks(256, 100, version);
    write_blocks(512 + 4 * version, 4, version);
  }
  EXPECT_GT(get_metrics(1).pool_relocated_bytes, 0);
  EXPECT_EQ(test_hooks.probe_counts["pool.read_whole_segment"], 0);
  restart_all();
  for (WriteVersion version = 1; version < 60; ++version) {
    expect_versions(512 + 4 * version, BlockVersions(4, version));
  }
}

TEST_F(PoolStorage, CorruptBlockSurvivesCollectionAsAnError) {
  write_blocks(77, 1, 1);
  write_blocks(78, 1, 2);
  run_for(50ms);
  for (const NodeId node : {1, 2}) {
    // Destroys the whole slot, header included.
    simulation::Disk& disk = cluster->get_node(node).disk;
    for (const uint64_t offset : disk.list_allocated_offsets()) {
      if (load_value<uint64_t>(&disk.get_block(offset)[kBlockSize / 2]) != 77) continue;
      for (int flip = 0; flip < 5000; ++flip) disk.corrupt_block(offset);
    }
  }
  for (WriteVersion version = 3; version < 60; ++version) {
    write_blocks(256, 100, version);
    write_blocks(512 + 4 * version, 4, version);
  }
  EXPECT_EQ(test_hooks.probe_counts["pool.collect_corrupt_header"], 2);
  restart_all();
  EXPECT_EQ(home->read_from(1, 77, 1).status, PoolStatus::kCorrupt);
  expect_versions(78, {2});
}

TEST_F(PoolStorage, WriteWithAChecksumMismatchIsRefusedWhole) {
  write_blocks(0, 3, 1);
  TestWrite write{.records = {TestHome::make_put(0, 1, 2), TestHome::make_put(1, 2, 2)},
                  .damaged_block = 2};
  ASSERT_EQ(home->write_to(1, write).status, PoolStatus::kChecksumMismatch);
  EXPECT_EQ(get_metrics(1).damaged_message_count, 1);
  expect_versions(0, {1, 1, 1});
  write.damaged_block = UINT64_MAX;
  ASSERT_EQ(home->write_all(0, write), PoolStatus::kOk);
  expect_versions(0, {2, 2, 2});
  EXPECT_EQ(test_hooks.probe_counts["pool.read_corrupt_block"], 0);
}

TEST_F(PoolStorage, BlockThatIsMarkedDamagedDoesNotMakeItsGroupLookTorn) {
  write_blocks(0, 3, 1);
  ASSERT_EQ(home->write_all(0, {.records = {TestHome::make_put(0, 3, 2)}, .marked_block = 2}),
            PoolStatus::kOk);
  restart_all();
  expect_versions(0, {2, 2});
  EXPECT_EQ(home->read_from(1, 2, 1).status, PoolStatus::kCorrupt);
}

TEST_F(PoolStorage, CorruptionAnywhereNeverGivesOldDataOrZeros) {
  start_cluster({.pool = {.failure_timeout = 50ms, .checkpoint_interval_bytes = 64 << 10}});
  for (WriteVersion version = 1; version <= 16; ++version) write_blocks(version % 4, 1, version);
  run_for(100ms);
  const simulation::Disk original = cluster->copy_disk(1);
  std::map<std::string, int> outcomes;
  for (const uint64_t offset : original.list_allocated_offsets()) {
    // The same seed formats the same disk ID, and the other replica is destroyed.
    start_cluster({.pool = {.failure_timeout = 50ms, .checkpoint_interval_bytes = 64 << 10}});
    for (WriteVersion version = 1; version <= 16; ++version) write_blocks(version % 4, 1, version);
    run_for(100ms);
    cluster->cut_power(1);
    cluster->cut_power(2);
    cluster->get_node(1).disk.corrupt_block(offset);
    cluster->get_node(2).disk.erase();
    cluster->start_node(2);
    if (get_open_error(*cluster, 1).starts_with("the pool log is corrupt")) {
      ++outcomes["refused"];
      continue;
    }
    ASSERT_TRUE(cluster->wait_until_healthy());
    const TestRead read = home->read_from(2, 0, 4);
    ++outcomes[read.status == PoolStatus::kCorrupt ? "error" : "intact"];
    if (read.status != PoolStatus::kCorrupt) expect_versions(0, {16, 13, 14, 15});
  }
  EXPECT_EQ(outcomes.size(), 3);
}

TEST_F(PoolStorage, RefusesALogThatHasLostADurableGroup) {
  for (const std::string_view disabled_rule : {"pool.detect_truncation", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    write_blocks(0, 1, 1);
    simulation::Disk& disk = cluster->get_node(1).disk;
    const uint64_t end_offset = disk.list_allocated_offsets().back();
    write_blocks(0, 1, 2);
    run_for(200ms);
    cluster->cut_power(1);
    cluster->cut_power(2);
    for (const uint64_t offset : disk.list_allocated_offsets()) {
      if (offset > end_offset) disk.corrupt_block(offset);
    }
    cluster->get_node(2).disk.erase();
    cluster->start_node(2);
    const std::string error = get_open_error(*cluster, 1);
    if (disabled_rule.empty()) {
      EXPECT_TRUE(error.starts_with("the pool log is corrupt: it ends with group")) << error;
    } else {
      ASSERT_TRUE(cluster->wait_until_healthy());
      expect_versions(0, {1});
    }
  }
}

TEST_F(PoolStorage, WritesThatFillTheFileDuringACheckpointStartAnother) {
  for (const std::string_view disabled_rule : {"pool.repeat_checkpoint", ""}) {
    test_hooks.disabled_rule = disabled_rule;
    start_cluster({});
    write_blocks(0, 200, 1);
    // Each step of a checkpoint shares its group with all the writes that have queued up.
    cluster->get_node(1).disk.get_options() = {.min_delay = 20ms, .max_delay = 20ms};
    uint64_t tag = 0;
    for (WriteVersion version = 2; version <= 47; ++version) {
      tag = home->send_write(1, 0, {{TestHome::make_put(0, 256, version)}});
    }
    const bool has_timed_out = home->wait_for_reply(tag).is_closed;
    EXPECT_EQ(has_timed_out, !disabled_rule.empty());
  }
  EXPECT_EQ(home->read_from(1, 0, 256).versions, BlockVersions(256, 47));
}

TEST_F(PoolStorage, RefusesAnotherFormatVersionClusterOrShard) {
  cluster->kill_node(1);
  edit_superblocks(*cluster, 1, [](pool::Superblock& superblock) { superblock.shard_index = 3; });
  EXPECT_EQ(get_open_error(*cluster, 1), "the pool file belongs to shard 3, expected 0");
  cluster->kill_node(1);
  edit_superblocks(*cluster, 1, [](pool::Superblock& superblock) { superblock.cluster_id = 8; });
  EXPECT_EQ(get_open_error(*cluster, 1),
            "the pool file belongs to cluster 0000000000000008, expected 0000000000000007");
  cluster->kill_node(1);
  edit_superblocks(*cluster, 1,
                   [](pool::Superblock& superblock) { superblock.format_version = 6; });
  EXPECT_EQ(get_open_error(*cluster, 1),
            "the pool file has format version 6; this release reads only versions 1 to 5");
}

TEST_F(PoolStorage, OpensAFileWithAnotherSegmentSize) {
  start_cluster({.capacity = 4 * kMinPoolShardCapacity});
  write_blocks(0, 8, 1);
  restart_all([&] {
    edit_superblocks(*cluster, 1,
                     [](pool::Superblock& superblock) { superblock.slots_per_segment *= 2; });
  });
  for (WriteVersion version = 2; version < 100; ++version) write_blocks(8, 200, version);
  restart_all();
  expect_versions(6, {1, 1, 99, 99});
}

TEST_F(PoolStorage, MalformedRequestsCloseTheChannelAndChangeNothing) {
  write_blocks(0, 1, 1);
  const RecordHeader valid = TestHome::make_put(0, 1, 2);
  EXPECT_TRUE(home->write_to(1, {{valid, TestHome::make_put(255, 2, 2)}}).is_closed);
  EXPECT_TRUE(home->write_to(1, {{valid, TestHome::make_put(1, 1, 0)}}).is_closed);
  for (const MessageType type :
       {MessageType::kPoolWrite, MessageType::kPoolRead, MessageType::kPoolRecover,
        MessageType::kReplicaCompare, MessageType::kReplicaFetch, MessageType::kReplicaConfirm,
        MessageType::kIoRequest}) {
    EXPECT_TRUE(home->wait_for_reply(home->send_request(1, type, ByteVector(9))).is_closed);
  }
  expect_versions(0, {1, 0});
}

}  // namespace
}  // namespace symblock
