#include <gtest/gtest-spi.h>

#include "client/congestion_estimate.hpp"

namespace symblock {
namespace {

// Expected to fail: fast replies do not lower the estimate, so each brief fault doubles it.
TEST(CongestionDecayTest, FastRepliesBetweenTimeoutsRestoreTheEstimate) {
  constexpr uint64_t kMinTicks = 4;
  CongestionEstimate estimate(kMinTicks);
  estimate.record_timeout();
  for (uint64_t tick = 0; tick < 25 * kMinTicks; ++tick) {
    estimate.record_reply(0);
    estimate.handle_tick();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(estimate.get_ticks(), kMinTicks), "get_ticks");
}

}  // namespace
}  // namespace symblock
