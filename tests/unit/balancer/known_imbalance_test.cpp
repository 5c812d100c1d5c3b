// Expected to fail: skews that leave a controller more than 25% above the mean after 30 s. Every
// block's rate is below hot_range_rate, so no requests would be combined.
#include <gtest/gtest-spi.h>

#include "unit/balancer/traffic_simulation.hpp"

namespace symblock {
namespace {

constexpr VolumeId kHot = TrafficSimulation::kHotVolumeId;

void expect_known_imbalance(const TrafficSimulation& simulation) {
  const double operations_ratio = simulation.compute_balance().operations_ratio;
  testing::Test::RecordProperty("operations_ratio", std::to_string(operations_ratio));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(operations_ratio, 1.25), "operations_ratio");
}

TEST(KnownImbalance, ZipfDistributionOverBlocksIsBalanced) {
  // With the exponent 1.2, the first of 65,536 blocks gets this fraction of the requests.
  constexpr double kFirstFraction = 0.198;
  TrafficSimulation simulation(8, 1, 256);
  std::vector<TrafficSource> sources;
  for (VolumeId rank = 1; rank <= 64; ++rank) {
    sources.push_back({kHot + rank, kFirstFraction * std::pow(rank, -1.2), 1});
  }
  simulation.set_traffic(sources);
  simulation.run_rounds(30);
  expect_known_imbalance(simulation);
}

TEST(KnownImbalance, FourHotBlocksAreBalanced) {
  TrafficSimulation simulation(8, 1, 256);
  simulation.set_traffic({{.volume_id = kHot, .fraction = 0.9, .region_block_count = 4}});
  simulation.run_rounds(30);
  expect_known_imbalance(simulation);
}

// 1,000 appends of 512 bytes per second leave an extent after 2 s, which is too early for a split.
TEST(KnownImbalance, SmallAppendsAreBalanced) {
  TrafficSimulation simulation(8, 1, 256);
  simulation.rate = 4000;
  for (VolumeId step = 0; step < 16; ++step) {
    simulation.set_traffic({{.volume_id = kHot + step, .fraction = 0.25, .write_fraction = 1}});
    simulation.run_rounds(2);
  }
  expect_known_imbalance(simulation);
}

// Either the operations or the busy time exceed the bound.
TEST(KnownImbalance, ControllersOfUnequalSpeedAreBalanced) {
  TrafficSimulation simulation(8, 1, 256);
  simulation.cost_factors = {{1, 3}, {2, 3}, {3, 3}, {4, 3}};
  simulation.run_rounds(30);
  const auto initial_activities = simulation.activities;
  simulation.run_rounds(5);
  std::vector<double> times;
  times.reserve(initial_activities.size());
  for (const auto& [shard, initial] : initial_activities) {
    times.push_back(static_cast<double>(simulation.activities[shard].busy_nanoseconds -
                                        initial.busy_nanoseconds));
  }
  const double load_ratio =
      std::max(simulation.compute_balance().operations_ratio,
               std::ranges::max(times) * 8 / std::reduce(times.begin(), times.end()));
  RecordProperty("load_ratio", std::to_string(load_ratio));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(load_ratio, 1.25), "load_ratio");
}

}  // namespace
}  // namespace symblock
