#include <gtest/gtest.h>

#include "client/congestion_estimate.hpp"

namespace symblock {
namespace {

TEST(CongestionDecayTest, FastRepliesBetweenTimeoutsRestoreTheEstimate) {
  constexpr uint64_t kMinTicks = 4;
  CongestionEstimate estimate(kMinTicks);
  estimate.record_timeout();
  for (uint64_t tick = 0; tick < 25 * kMinTicks; ++tick) {
    estimate.record_reply(0);
    estimate.handle_tick();
  }
  EXPECT_EQ(estimate.get_ticks(), kMinTicks);
}

TEST(CongestionDecayTest, RepeatedTimeoutsRaiseTheEstimateBesideFastReplies) {
  CongestionEstimate estimate(4);
  for (uint64_t expected_ticks = 8; expected_ticks <= 64; expected_ticks *= 2) {
    estimate.record_timeout();
    for (uint64_t tick = 0; tick < 2 * expected_ticks + 2; ++tick) {
      estimate.record_reply(0);
      estimate.handle_tick();
    }
    EXPECT_EQ(estimate.get_ticks(), expected_ticks);
  }
}

}  // namespace
}  // namespace symblock
