#include "pool_fixture.hpp"

namespace symblock {
namespace {

class PoolFileAllocation : public PoolFixture {
 protected:
  // Writes one extent to a new pool, in requests of `block_count` blocks. Returns the number of
  // preallocated segments.
  uint64_t write_extent(uint32_t block_count, uint32_t flags) {
    start_cluster({});
    test_hooks = {};
    for (uint32_t block = 0; block < kBlocksPerExtent; block += block_count) {
      std::fill_n(expected.begin() + block, block_count, ++version);
      const TestWrite write{.records = {TestHome::make_put(block, block_count, version)},
                            .flags = flags};
      EXPECT_EQ(home->write_all(block, write), PoolStatus::kOk);
    }
    return test_hooks.probe_counts["pool.preallocate_segment"];
  }

  BlockVersions expected = BlockVersions(kBlocksPerExtent);
  WriteVersion version = 0;
};

TEST_F(PoolFileAllocation, DestageAndLargeWritesDoNotPreallocate) {
  EXPECT_EQ(write_extent(1, 0), 0);
  EXPECT_EQ(write_extent(32, kPoolWriteIsUrgent), 0);
}

TEST_F(PoolFileAllocation, SmallUrgentWritesPreallocateOnlyFreeSegments) {
  EXPECT_GT(write_extent(1, kPoolWriteIsUrgent), 2);
  restart_all();
  expect_versions(0, expected);
}

TEST_F(PoolFileAllocation, SegmentsThatAreFreeAtARestartAreDeallocated) {
  start_cluster({.capacity = 4 * kMinPoolShardCapacity});
  cluster->get_node(1).disk.get_options().is_deallocation_reliable = true;
  const auto count_allocated_blocks = [&] {
    return cluster->get_node(1).disk.list_allocated_offsets().size();
  };
  constexpr uint32_t kBlockCount = 24 * kBlocksPerExtent;
  for (uint32_t block = 0; block < kBlockCount; block += kBlocksPerExtent) {
    write_blocks(block, kBlocksPerExtent, ++version);
  }
  for (uint32_t block = 0; block < kBlockCount; block += kBlocksPerExtent) {
    ASSERT_EQ(home->write_record(TestHome::make_trim(block, kBlocksPerExtent, ++version)),
              PoolStatus::kOk);
  }
  // Checkpoints record the segments as free, and the requests keep them allocated.
  for (int count = 0; count < 256; ++count) write_blocks(0, 8, ++version);
  restart_all();
  ASSERT_GT(count_allocated_blocks(), kBlockCount);
  run_for(std::chrono::seconds(10));
  EXPECT_LT(count_allocated_blocks(), kBlockCount / 2);
  expect_versions(0, BlockVersions(8, version));
}

}  // namespace
}  // namespace symblock
