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

}  // namespace
}  // namespace symblock
