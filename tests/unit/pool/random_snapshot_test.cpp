// One home writes and trims in any order, while snapshots come and go and pool nodes fail. Every
// read must match a model that keeps all versions.
#include <gtest/gtest.h>

#include <ranges>

#include "base/test_hooks.hpp"
#include "pool_fault_injector.hpp"
#include "snapshot_driver.hpp"
#include "stored_slots.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

struct SnapshotWorkload {
  uint32_t extent_count = 0;
  uint32_t used_block_count = 0;  // Of each extent.
  size_t initial_snapshot_count = 0;
  size_t max_snapshot_count = 0;
};

PoolClusterOptions draw_snapshot_options(uint64_t seed) {
  PoolClusterOptions options = draw_fault_options(seed);
  options.capacity = 3 * kMinPoolShardCapacity;
  return options;
}

class RandomSnapshotRun {
 public:
  RandomSnapshotRun(uint64_t seed, const SnapshotWorkload& workload)
      : workload_(workload), cluster_(draw_snapshot_options(seed)) {}

  void run_operations() {
    while (snapshots_.list_cuts().size() < workload_.initial_snapshot_count) {
      for (uint64_t extent = 0; extent < workload_.extent_count; ++extent) {
        store_records({make_record(extent, 0, workload_.used_block_count, false)});
      }
      snapshots_.create_snapshot();
    }
    for (int step = 0; step < 400 && !testing::Test::HasFailure(); ++step) run_operation();
    while (!cached_records_.empty()) destage_record();
    ASSERT_TRUE(faults_.wait_until_recovered());
    for (uint64_t extent = 0; extent < workload_.extent_count; ++extent) {
      for (const NodeId node : home_.list_in_sync_nodes(extent * kBlocksPerExtent)) {
        check_read(extent, std::nullopt, node);
        for (const SnapshotCut cut : snapshots_.list_cuts()) check_read(extent, cut, node);
      }
    }
    check_returned_space();
  }

 private:
  using Entry = std::pair<WriteVersion, bool>;  // A version, and whether it has data.

  void run_operation() {
    const uint64_t extent = random_.draw_below(workload_.extent_count);
    const uint64_t choice = random_.draw_below(100);
    if (choice < 25) {
      store_records({draw_record(extent)});
    } else if (choice < 35) {
      cached_records_.push_back(draw_record(extent));
    } else if (choice < 45) {
      destage_record();
    } else if (choice < 47) {
      if (!stored_records_.empty()) store_records({random_.draw_element(stored_records_)});
    } else if (choice < 52) {
      interrupt_write(extent);
    } else if (choice < 68) {
      change_snapshots();
    } else if (choice < 72) {
      check_read(extent, std::nullopt);
    } else if (choice < 86) {
      check_snapshot(extent);
    } else if (choice < 89) {
      const auto node = random_.draw_between<NodeId>(1, cluster_.get_node_count());
      cluster_.get_node(node).saved_map = cluster_.get_map();
    } else if (choice < 91) {
      damage_and_scrub();
    } else {
      faults_.inject_fault();
    }
  }

  RecordHeader make_record(uint64_t extent, uint32_t first_index, uint32_t count, bool is_trim) {
    const uint64_t first_block = extent * kBlocksPerExtent + first_index;
    // A write from before the cut has held the locks of its blocks.
    bool is_backdated = snapshots_.get_open_cut_version() != 0 && random_.draw_chance(0.5);
    for (uint64_t block = first_block; block < first_block + count; ++block) {
      is_backdated &= is_in_snapshot(last_versions_[block], {snapshots_.get_open_cut_version()});
    }
    const WriteVersion version = snapshots_.allocate_version(is_backdated);
    for (uint64_t block = first_block; block < first_block + count; ++block) {
      last_versions_[block] = version;
    }
    return (is_trim ? TestHome::make_trim : TestHome::make_put)(first_block, count, version);
  }

  RecordHeader draw_record(uint64_t extent) {
    const uint32_t limit = workload_.used_block_count;
    const uint32_t count = random_.draw_chance(0.3) ? limit : random_.draw_logarithmic(1U, limit);
    const uint32_t first_index = random_.draw_between(0U, limit - count);
    return make_record(extent, first_index, count, random_.draw_chance(0.2));
  }

  WriteVersion draw_floor(const RecordHeader& sent_record) {
    WriteVersion floor = sent_record.version - 1;
    for (const RecordHeader& record : cached_records_) floor = std::min(floor, record.version - 1);
    return random_.draw_chance(0.3) ? floor : 0;
  }

  void add_to_model(const RecordHeader& record) {
    for (uint32_t offset = 0; offset < record.block_count; ++offset) {
      model_[record.first_block + offset].insert({record.version, !record.is_deletion()});
    }
    stored_records_.push_back(record);
  }

  void store_records(const std::vector<RecordHeader>& records) {
    const TestWrite write{records, draw_floor(records.front())};
    EXPECT_EQ(home_.write_all(records.front().first_block, write), PoolStatus::kOk);
    for (const RecordHeader& record : records) add_to_model(record);
  }

  void destage_record() {
    if (cached_records_.empty()) return;
    std::swap(random_.draw_element(cached_records_), cached_records_.back());
    store_records({cached_records_.back()});
    cached_records_.pop_back();
  }

  // The home sends a write to some replicas and fails. Its successor must see all of it or none.
  void interrupt_write(uint64_t extent) {
    const uint64_t block = extent * kBlocksPerExtent;
    const RecordHeader record = draw_record(extent);
    TestWrite write{{record}, draw_floor(record)};
    write.records[0].session_id = home_.get_session();
    write.records[0].request_id = write.records[0].watermark = ++request_id_;
    home_.adopt_map();
    std::vector<NodeId> nodes = home_.list_active_nodes(block);
    std::erase_if(nodes, [this](NodeId /*node*/) { return random_.draw_chance(0.5); });
    for (const NodeId node : nodes) home_.send_write(node, block, write);
    world_.run_for(random_.draw_duration(10us, 20ms));
    if (nodes.size() == 1 && faults_.is_healthy()) {
      faults_.isolate_and_evict(nodes[0]);  // So that it has to undo the write.
    } else if (random_.draw_chance(0.5)) {
      faults_.inject_fault();
    }
    if (random_.draw_chance(0.3)) change_snapshots();
    world_.run_for(random_.draw_duration(10us, 20ms));
    home_.take_over();
    const std::vector<RecordHeader> records = home_.recover_all(block);
    if (std::ranges::count(records, request_id_, &RecordHeader::request_id) != 0) {
      add_to_model(record);
    }
    check_read(extent, std::nullopt);
  }

  void change_snapshots() {
    const std::vector<SnapshotCut> cuts = snapshots_.list_cuts();
    if (snapshots_.get_open_cut_version() != 0 && random_.draw_chance(0.7)) {
      snapshots_.close_cut();
    } else if (snapshots_.get_open_cut_version() == 0 &&
               cuts.size() < workload_.max_snapshot_count && random_.draw_chance(0.7)) {
      random_.draw_chance(0.5) ? snapshots_.open_cut() : snapshots_.create_snapshot();
    } else if (!cuts.empty()) {
      snapshots_.delete_snapshot(random_.draw_element(cuts).cut_version, random_.draw_chance(0.5));
    }
  }

  // No other fault overlaps the damage, so each block and each page keeps an intact copy.
  void damage_and_scrub() {
    if (!faults_.is_healthy()) return;
    const auto id = random_.draw_between<NodeId>(1, cluster_.get_node_count());
    PoolCluster::PoolNode& node = cluster_.get_node(id);
    if (node.disk.list_allocated_offsets().empty()) return;  // It is still being formatted.
    const std::vector<StoredSlot> slots = list_stored_slots(node.disk);
    bool has_damaged_page = false;
    for (int count = 0; count < 30 && !slots.empty(); ++count) {
      const StoredSlot& slot = random_.draw_element(slots);
      if (!slot.is_page() || !std::exchange(has_damaged_page, true)) {
        corrupt_slot(node.disk, slot.slot);
      }
    }
    check_snapshot(random_.draw_below(workload_.extent_count));
    const uint64_t scrub_count = node.metrics->pool_scrub_count;
    node.shard->start_scrub();
    EXPECT_TRUE(world_.run_until([&] { return node.metrics->pool_scrub_count > scrub_count; }));
    EXPECT_EQ(node.metrics->pool_unrepairable_block_count, 0);
  }

  Entry find_entry(uint64_t block, std::optional<SnapshotCut> cut) {
    for (const Entry& entry : std::views::reverse(model_[block])) {
      if (!cut || is_in_snapshot(entry.first, *cut)) return entry;
    }
    return {};
  }

  BlockVersions get_expected_versions(uint64_t extent, std::optional<SnapshotCut> cut) {
    BlockVersions versions;
    for (uint32_t index = 0; index < workload_.used_block_count; ++index) {
      const auto [version, has_data] = find_entry(extent * kBlocksPerExtent + index, cut);
      versions.push_back(has_data ? version : 0);
    }
    return versions;
  }

  // Repeats `request(NodeId)` on `node`, or else on any in-sync replica, until it succeeds.
  auto call_replica(uint64_t extent, NodeId node, const auto& request) {
    for (int attempt = 0; attempt < 5000; ++attempt, world_.run_for(2ms)) {
      const std::vector<NodeId> nodes = home_.list_in_sync_nodes(extent * kBlocksPerExtent);
      if (nodes.empty()) continue;
      const bool has_node = std::ranges::count(nodes, node) != 0;
      auto result = request(has_node ? node : random_.draw_element(nodes));
      EXPECT_NE(result.status, PoolStatus::kCorrupt);
      if (result.status == PoolStatus::kOk || result.status == PoolStatus::kCorrupt) return result;
    }
    ADD_FAILURE() << "no replica answers for extent " << extent;
    return decltype(request(node))();
  }

  void check_read(uint64_t extent, std::optional<SnapshotCut> cut, NodeId node = 0) {
    const TestRead read = call_replica(extent, node, [&](NodeId replica) {
      return home_.read_from(replica, extent * kBlocksPerExtent, workload_.used_block_count,
                             TestHome::kVolume, cut ? cut->cut_version : 0);
    });
    EXPECT_EQ(read.versions, get_expected_versions(extent, cut))
        << "extent " << extent << ", cut " << (cut ? cut->cut_version : 0);
  }

  void check_snapshot(uint64_t extent) {
    const std::vector<SnapshotCut> cuts = snapshots_.list_cuts();
    if (cuts.empty()) return;
    const SnapshotCut first = random_.draw_element(cuts);
    const SnapshotCut second = random_.draw_element(cuts);
    check_read(extent, first);
    check_changes(extent, std::min(first, second), std::max(first, second));
  }

  // The trim of a block that the base lacks may be missing, once its tombstone is collected.
  void check_changes(uint64_t extent, SnapshotCut base, SnapshotCut cut) {
    const TestListing blocks = call_replica(extent, 0, [&](NodeId node) {
      return home_.list_changed_blocks(node, extent, base.cut_version, cut.cut_version);
    });
    for (uint32_t index = 0; index < workload_.used_block_count; ++index) {
      const Entry previous = find_entry(extent * kBlocksPerExtent + index, base);
      const Entry next = find_entry(extent * kBlocksPerExtent + index, cut);
      if (previous != next && !previous.second && !next.second) continue;
      EXPECT_EQ(blocks.indexes.contains(index), previous != next) << "block " << index;
    }
    const TestListing extents = call_replica(extent, 0, [&](NodeId node) {
      return home_.list_extents(node, extent, base.cut_version, cut.cut_version);
    });
    EXPECT_TRUE(blocks.indexes.empty() || extents.indexes.contains(extent) ||
                get_expected_versions(extent, base) == get_expected_versions(extent, cut));
  }

  void check_returned_space() {
    for (const SnapshotCut cut : snapshots_.list_cuts()) {
      snapshots_.delete_snapshot(cut.cut_version, false);
    }
    snapshots_.raise_prune_version();
    uint64_t expected_size = 0;
    for (uint64_t extent = 0; extent < workload_.extent_count; ++extent) {
      for (const WriteVersion version : get_expected_versions(extent, std::nullopt)) {
        expected_size += version != 0 ? kMinPoolReplicaCount * kBlockSize : 0;
      }
    }
    const auto get_used_size = [this] {
      uint64_t size = 0;
      for (NodeId id = 1; id <= cluster_.get_node_count(); ++id) {
        size += cluster_.get_node(id).metrics->used_bytes;
      }
      return size;
    };
    EXPECT_TRUE(world_.run_until([&] { return get_used_size() == expected_size; }))
        << get_used_size() << " bytes are used, expected " << expected_size;
    for (uint64_t extent = 0; extent < workload_.extent_count; ++extent) {
      check_read(extent, std::nullopt);
    }
  }

  SnapshotWorkload workload_;
  PoolCluster cluster_;
  simulation::World& world_ = cluster_.get_world();
  simulation::Random& random_ = world_.get_random();
  TestHome home_{cluster_};
  SnapshotDriver snapshots_{cluster_};
  PoolFaultInjector faults_{cluster_};
  std::map<uint64_t, std::set<Entry>> model_;       // By block. What the pool has acknowledged.
  std::map<uint64_t, WriteVersion> last_versions_;  // By block. Also of the other writes.
  std::vector<RecordHeader> cached_records_;
  std::vector<RecordHeader> stored_records_;
  uint64_t request_id_ = 0;
};

void expect_probes(std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) EXPECT_GT(test_hooks.probe_counts[name], 0) << name;
}

TEST(PoolRandomSnapshots, ReadsMatchTheModel) {
  test_hooks = {};
  for_each_pool_seed(12, [](uint64_t seed) {
    const SnapshotWorkload workload =
        seed % 3 == 0 ? SnapshotWorkload{6, 6, 0, 3} : SnapshotWorkload{2, 120, seed % 2 * 6, 12};
    RandomSnapshotRun(seed, workload).run_operations();
  });
  expect_probes({"pool.write_history_page", "pool.reuse_history_page", "pool.collect_segment",
                 "pool.write_page_delta", "pool.list_page_delta", "pool.open_page_segment",
                 "pool.read_corrupt_block", "pool.revert_block", "pool.erase_missing_history",
                 "pool.collect_tombstones"});
}

TEST(PoolRandomSnapshots, ReadsOf256SnapshotsMatchTheModel) {
  for_each_pool_seed(3, [](uint64_t seed) {
    RandomSnapshotRun(seed, {2, 6, kMaxVolumeSnapshotCount, kMaxVolumeSnapshotCount})
        .run_operations();
  });
}

}  // namespace
}  // namespace symblock
