// Expected to fail: skews that leave a controller more than 25% above the mean after 30 s. Every
// block's rate is below hot_range_rate, so no requests would be combined.
#include <gtest/gtest-spi.h>

#include "unit/balancer/traffic_simulation.hpp"

namespace symblock {
namespace {

constexpr VolumeId kHotVolumeId = TrafficSimulation::kHotVolumeId;

void expect_known_imbalance(const TrafficSimulation& simulation) {
  const double operations_ratio = simulation.compute_balance().operations_ratio;
  testing::Test::RecordProperty("operations_ratio", std::to_string(operations_ratio));
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(operations_ratio, 1.25), "operations_ratio");
}

// One of the 8 controllers is the home of the block that gets `block_fraction` of the requests.
void expect_optimal_placement(const TrafficSimulation& simulation, double block_fraction) {
  EXPECT_NEAR(simulation.compute_balance().operations_ratio, 8 * block_fraction, 0.05);
}

TEST(KnownImbalance, ZipfDistributionOverBlocksIsBalanced) {
  // With the exponent 1.2, the first of 65,536 blocks gets this fraction of the requests.
  constexpr double kFirstFraction = 0.198;
  TrafficSimulation simulation(8, 1, 256);
  std::vector<TrafficSource> sources;
  for (VolumeId rank = 1; rank <= 64; ++rank) {
    sources.push_back({kHotVolumeId + rank, kFirstFraction * std::pow(rank, -1.2), 1});
  }
  simulation.set_traffic(sources);
  simulation.run_rounds(30);
  expect_optimal_placement(simulation, kFirstFraction);
  expect_known_imbalance(simulation);
}

TEST(KnownImbalance, FourHotBlocksAreBalanced) {
  TrafficSimulation simulation(8, 1, 256);
  simulation.set_traffic({{.volume_id = kHotVolumeId, .fraction = 0.9, .region_block_count = 4}});
  simulation.run_rounds(30);
  expect_optimal_placement(simulation, 0.9 / 4);
  expect_known_imbalance(simulation);
}

// 1,000 appends of 512 bytes per second leave an extent after 2 s, which is too early for a split.
TEST(KnownImbalance, SmallAppendsAreBalanced) {
  TrafficSimulation simulation(8, 1, 256);
  simulation.rate = 4000;
  for (VolumeId step = 0; step < 16; ++step) {
    simulation.set_traffic(
        {{.volume_id = kHotVolumeId + step, .fraction = 0.25, .write_fraction = 1}});
    simulation.run_rounds(2);
  }
  expect_known_imbalance(simulation);
}

}  // namespace
}  // namespace symblock
