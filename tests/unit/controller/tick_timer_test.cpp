#include "controller/tick_timer.hpp"

#include <gtest/gtest.h>

#include "simulation/engine/process.hpp"
#include "simulation/engine/world.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

class TickTimerTest : public testing::Test {
 protected:
  int count_ticks(Duration duration) {
    tick_count = 0;
    world.run_for(duration);
    return tick_count;
  }

  simulation::World world;
  simulation::Process process{world, "controller"};
  int tick_count = 0;
};

TEST_F(TickTimerTest, IntervalGrowsOnlyWithoutActivity) {
  TickTimer timer(process.add_reactor(), 500ms, [this] { ++tick_count; });
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(count_ticks(405ms), 40);
    timer.record_activity();
    EXPECT_EQ(count_ticks(500ms), 50);
    EXPECT_EQ(count_ticks(1s), 20);
    timer.record_activity();
  }
}

TEST_F(TickTimerTest, ShortFailureTimeoutLimitsTheIdleInterval) {
  TickTimer timer(process.add_reactor(), 100ms, [this] { ++tick_count; });
  timer.record_activity();
  EXPECT_EQ(count_ticks(505ms), 50);
  EXPECT_EQ(count_ticks(1s), 50);
}

}  // namespace
}  // namespace symblock
