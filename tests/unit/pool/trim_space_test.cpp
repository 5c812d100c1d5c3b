// The index pages of trims between snapshots count as data, and sparse data is limited by memory.
#include "map/pool_space.hpp"
#include "snapshot_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

class TrimSpace : public SnapshotFixture {
 public:
  static constexpr uint64_t kExtentCount = 4;

  void write_extents() {
    for (uint64_t extent = 0; extent < kExtentCount; ++extent) {
      put_blocks(extent * kBlocksPerExtent, kBlocksPerExtent);
    }
    run_for(100ms);
  }

  // Returns the snapshot's cut version.
  MapVersion trim_after_snapshot() {
    const MapVersion cut = snapshots->create_snapshot();
    for (uint64_t extent = 0; extent < kExtentCount; ++extent) {
      trim_blocks(extent * kBlocksPerExtent, kBlocksPerExtent);
    }
    run_for(100ms);
    return cut;
  }

  uint64_t get_free_bytes() { return get_metrics(1).capacity_bytes - get_metrics(1).used_bytes; }
  bool is_full() { return get_metrics(1).pool_full_shard_count != 0; }
};

// The control plane refuses snapshots once a shard is full.
TEST_F(TrimSpace, ShardBecomesFullWhileItHasAMargin) {
  check_rules({"pool.count_trim_index", "pool.expect_history_splits"}, [this] {
    write_extents();
    const uint64_t capacity = get_metrics(1).capacity_bytes;
    std::vector<MapVersion> cuts;
    while (!is_full()) {
      const uint64_t used_bytes = get_metrics(1).used_bytes;
      cuts.push_back(trim_after_snapshot());
      ASSERT_LE(get_metrics(1).used_bytes - used_bytes, kExtentCount * 4 * 7 * kBlockSize);
      ASSERT_GT(get_metrics(1).capacity_bytes, capacity * 9 / 10);
    }
    EXPECT_GT(get_metrics(1).pool_snapshot_bytes, kExtentCount * kExtentSize);
    // The space returns without any write that would cause a checkpoint.
    for (const MapVersion cut : cuts | std::views::drop(1)) snapshots->delete_snapshot(cut);
    expect_stored_block_count(kExtentCount * kBlocksPerExtent);
    EXPECT_FALSE(is_full());
    overwrite_log();
  });
}

TEST_F(TrimSpace, ReportedReplicasIncludeTheirIndex) {
  check_rules({"pool.count_trim_index"},
              [this] {
                write_extents();
                for (int round = 0; round < 16; ++round) trim_after_snapshot();
                run_for(300ms);
                const PoolUsage usage = get_shard_usage(*cluster->get_map()->find_node(1), 0);
                EXPECT_GT(usage.used_bytes, kExtentCount * kExtentSize * 5 / 4);
              },
              {.reports_capacity = true});
}

TEST_F(TrimSpace, SparseDataFillsTheShardBeforeItsMemory) {
  constexpr uint64_t kMemoryLimit = 100'000;
  PoolClusterOptions options;
  options.pool.max_index_memory_bytes = kMemoryLimit;
  const auto check_space = [this](uint64_t block) {
    PoolSpaceRequest request{.volume_id = TestHome::kVolume, .first_block = block};
    request.blocks.set(0);
    ByteVector body;
    append_value(body, request);
    home->adopt_map();
    return home->wait_for_reply(home->send_request(1, MessageType::kPoolCheckSpace, body)).status;
  };
  const auto fill_shard = [&] {
    uint64_t extent = 0;
    for (; !is_full(); ++extent) {
      ASSERT_LT(extent, kMemoryLimit / 250);
      put_blocks(extent * kBlocksPerExtent, 1);
      run_for(20ms);
    }
    restart_all();
    EXPECT_EQ(check_space(extent * kBlocksPerExtent), PoolStatus::kNoSpace);
    EXPECT_EQ(check_space(0), PoolStatus::kOk);
    expect_versions(0, {put_blocks(0, 1)});
  };
  check_rules({"pool.limit_index_memory"}, fill_shard, options);
}

}  // namespace
}  // namespace symblock
