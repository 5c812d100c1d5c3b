// A slice that floods its home in a large cluster. All times are simulated.
#include <gtest/gtest.h>

#include "block/routing.hpp"
#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

constexpr uint32_t kSliceCount = 256;
constexpr uint32_t kControllerCount = 32;
constexpr Duration kStepTime = 10ms;
constexpr uint32_t kRequestsPerSliceStep = 8;  // A share is then 6,400 requests per second.

class FloodTest : public testing::Test, public ControlCluster {
 protected:
  void SetUp() override {
    options.base_slice_count = kSliceCount;
    start_cluster(kControllerCount);
    run_load(5s, 0, false);
  }

  void add_sample(const RequestSample& sample) {
    const NodeId home = get_map().get_slice(sample.key).home->shard.node;
    RequestSampler& sampler = nodes[get_map().find_node(home)->name]->metrics.sampler;
    if (sampler.count_request()) sampler.push_sample(sample);
  }

  void run_load(Duration duration, uint32_t log_writes_per_step, bool has_backlog) {
    for (Duration time{}; time < duration; time += kStepTime) {
      for (uint32_t count = 0; count < kRequestsPerSliceStep; ++count) {
        for (const auto& base : get_map().base_slices) {
          add_sample({.key = base->slices.front().first_key, .length = kBlockSize});
        }
      }
      for (uint32_t count = 0; count < log_writes_per_step; ++count) {
        add_sample({.key = get_routing_key(1, log_position_++ % kBlocksPerExtent),
                    .length = kBlockSize,
                    .is_write = true,
                    .has_backlog = has_backlog});
      }
      world.run_for(kStepTime);
    }
  }

  [[nodiscard]] size_t count_log_pieces() const {
    size_t count = 0;
    for (const Slice& slice : get_map().get_base_slice(get_routing_key(1, 0)).slices) {
      count += 1 + slice.split_keys.size();
    }
    return count;
  }

 private:
  uint64_t log_position_ = 0;
};

// The home serves half a share of the log, which is about 10 pieces.
TEST_F(FloodTest, SliceWithABacklogIsSplitAtOnceForItsAssumedDemand) {
  run_load(1500ms, 32, true);
  EXPECT_GT(count_log_pieces(), 20);
}

TEST_F(FloodTest, SliceWithoutABacklogWaitsForThreeRounds) {
  run_load(1500ms, 32, false);
  EXPECT_EQ(count_log_pieces(), 1);
  run_load(3s, 32, false);
  EXPECT_NEAR(count_log_pieces(), 10, 4);
}

}  // namespace
}  // namespace symblock
