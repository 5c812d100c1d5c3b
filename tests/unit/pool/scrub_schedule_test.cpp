// The scrub's schedule and progress through restarts.
#include "block/storage_limits.hpp"
#include "pool_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kScrubbedExtentCount = 8;

class PoolScrubSchedule : public PoolFixture {
 public:
  // A scrub verifies one extent in 250 ms.
  void start_with_data(Duration scrub_interval) {
    start_cluster({.capacity = 2 * kMinPoolShardCapacity,
                   .pool = {.failure_timeout = 50ms,
                            .disk_probe_interval = 50ms,
                            .scrub_bytes_per_second = 4 * kExtentSize,
                            .scrub_interval = scrub_interval}});
    for (uint64_t extent = 0; extent < kScrubbedExtentCount; ++extent)
      write_blocks(extent * kBlocksPerExtent, kBlocksPerExtent, 1);
  }

  // Cuts the power once per second, `restart_count` times.
  void run_with_restarts(int restart_count) {
    for (; restart_count > 0; --restart_count) {
      run_for(1s);
      scrub_count += get_metrics(1).pool_scrub_count;
      scrubbed_bytes += get_metrics(1).pool_scrubbed_bytes;
      restart_all();
    }
  }

  uint64_t scrub_count = 0;
  uint64_t scrubbed_bytes = 0;
};

TEST_F(PoolScrubSchedule, ScrubStartsAndCompletesOncePerIntervalThroughRestarts) {
  start_with_data(10s);
  run_with_restarts(7);
  EXPECT_EQ(scrubbed_bytes, 0);
  run_with_restarts(8);
  EXPECT_EQ(scrub_count, 1);
  EXPECT_GE(scrubbed_bytes, kScrubbedExtentCount * kExtentSize);
  EXPECT_LE(scrubbed_bytes, (kScrubbedExtentCount + 3) * kExtentSize);
}

TEST_F(PoolScrubSchedule, RequestedScrubResumesAfterARestart) {
  start_with_data(1h);
  cluster->get_node(1).shard->start_scrub();
  run_with_restarts(5);
  EXPECT_EQ(scrub_count, 1);
  EXPECT_GE(scrubbed_bytes, kScrubbedExtentCount * kExtentSize);
}

TEST_F(PoolScrubSchedule, RequestDuringAScrubCompletesOnlyAfterAWholePass) {
  start_with_data(1h);
  cluster->get_node(1).shard->start_scrub();
  run_for(1s);
  const uint64_t earlier_bytes = get_metrics(1).pool_scrubbed_bytes;
  cluster->get_node(1).shard->start_scrub();
  ASSERT_TRUE(cluster->get_world().run_until([&] { return get_metrics(1).pool_scrub_count != 0; }));
  EXPECT_GE(get_metrics(1).pool_scrubbed_bytes - earlier_bytes, kScrubbedExtentCount * kExtentSize);
}

}  // namespace
}  // namespace symblock
