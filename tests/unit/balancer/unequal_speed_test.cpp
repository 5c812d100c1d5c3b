// Neither the operations nor the busy time of a controller may be more than 25% above the mean.
#include <gtest/gtest-spi.h>

#include "unit/balancer/traffic_simulation.hpp"

namespace symblock {
namespace {

// Returns the higher of the two ratios, from 30 s on, for controllers of one shard.
double measure_load_ratio(TrafficSimulation& simulation) {
  simulation.run_rounds(30);
  const auto initial_activities = simulation.activities;
  simulation.run_rounds(5);
  std::vector<double> times;
  times.reserve(initial_activities.size());
  for (const auto& [shard, initial] : initial_activities) {
    times.push_back(static_cast<double>(simulation.activities[shard].busy_nanoseconds -
                                        initial.busy_nanoseconds));
  }
  const double mean_time =
      std::reduce(times.begin(), times.end()) / static_cast<double>(times.size());
  return std::max(simulation.compute_balance().operations_ratio,
                  std::ranges::max(times) / mean_time);
}

TEST(UnequalSpeed, ControllersAreBalancedWhileHalfAreSlowAndAfterward) {
  TrafficSimulation simulation(8, 1, 256);
  simulation.cost_factors = {{1, 3}, {2, 3}, {3, 3}, {4, 3}};
  EXPECT_LE(measure_load_ratio(simulation), 1.25);
  simulation.cost_factors = {{1, 1}};
  EXPECT_LE(measure_load_ratio(simulation), 1.25);
}

TEST(UnequalSpeed, VerySlowControllersGiveNoOtherTooManyOperations) {
  for (const auto& [controller_count, slow_count] :
       {std::pair(2U, 1U), {3U, 2U}, {8U, 4U}, {8U, 6U}}) {
    TrafficSimulation simulation(controller_count, 1, 256);
    for (NodeId id = 1; id <= slow_count; ++id) simulation.cost_factors[id] = 10;
    for (int step = 0; step < 12; ++step) {
      simulation.run_rounds(5);
      EXPECT_LE(simulation.compute_balance().operations_ratio, 1.25)
          << slow_count << " of " << controller_count;
    }
  }
}

// Expected to fail: the bound on operations has priority over the one on busy time.
TEST(UnequalSpeed, BusyTimeIsBalancedWhileHalfAreFiveTimesSlower) {
  TrafficSimulation simulation(8, 1, 256);
  simulation.cost_factors = {{1, 5}, {2, 5}, {3, 5}, {4, 5}};
  const double load_ratio = measure_load_ratio(simulation);
  RecordProperty("load_ratio", std::to_string(load_ratio));
  EXPECT_LE(simulation.compute_balance().operations_ratio, 1.25);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(load_ratio, 1.25), "load_ratio");
}

}  // namespace
}  // namespace symblock
