#include <gmock/gmock.h>

#include "unit/control/control_cluster.hpp"

namespace symblock {
namespace {

// All times are simulated.
TEST(BusyShard, LongBatchOnASaturatedCoreEvictsNoNodeButAnEndlessOneDoes) {
  ControlCluster cluster;
  cluster.start_cluster();
  TestNode& node = *cluster.nodes["p1"];
  const auto run_batch = [&](Duration duration) {
    node.is_shard_hung = true;
    for (Duration time{0}; time < duration; time += 50ms) {
      node.shard_cpu_time += 3ms;
      cluster.world.run_for(50ms);
    }
    node.is_shard_hung = false;
    cluster.world.run_for(1s);
  };
  run_batch(1500ms);
  ASSERT_THAT(cluster.evicted_names, testing::IsEmpty());
  run_batch(2200ms);
  EXPECT_THAT(cluster.evicted_names, testing::ElementsAre("p1"));
}

}  // namespace
}  // namespace symblock
