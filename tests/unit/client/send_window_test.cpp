#include "client/send_window.hpp"

#include <gtest/gtest.h>

namespace symblock {
namespace {

constexpr uint64_t kTargetDelayTicks = 5;

// Fills `window`, and answers its ping with `ping_count`. Returns the number of blocks sent.
uint32_t run_round_trip(SendWindow& window, uint32_t ping_count,
                        uint64_t delay_ticks = 10 * kTargetDelayTicks) {
  uint32_t block_count = 0;
  for (; window.is_open(); ++block_count) window.record_request(kBlockSize);
  window.record_ping(0);
  window.record_ping_reply(ping_count, delay_ticks, kTargetDelayTicks);
  return block_count;
}

TEST(SendWindowTest, CompetitorsShareTheBudgetWhileTheCountWraps) {
  constexpr uint32_t kHostCount = 512;
  SendWindow window;
  uint32_t ping_count = UINT32_MAX - kHostCount;
  window.record_reply(0, ping_count);
  run_round_trip(window, ping_count += kHostCount);
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(run_round_trip(window, ping_count += kHostCount),
              kShardBudget / kHostCount / kBlockSize);
  }
}

TEST(SendWindowTest, FastShardHasFourTimesTheBudget) {
  constexpr uint32_t kHostCount = 512;
  SendWindow window;
  run_round_trip(window, kHostCount, 0);
  EXPECT_EQ(run_round_trip(window, 2 * kHostCount), 4 * kShardBudget / kHostCount / kBlockSize);
  EXPECT_EQ(run_round_trip(window, 3 * kHostCount), kShardBudget / kHostCount / kBlockSize);
}

TEST(SendWindowTest, AdmitsOneRequestWithAnyNumberOfCompetitors) {
  SendWindow window;
  run_round_trip(window, UINT32_MAX);
  EXPECT_EQ(run_round_trip(window, 0), 1U);
}

TEST(SendWindowTest, GrowsToTheBudgetAndDecaysOnlyWhileUnused) {
  SendWindow window;
  uint32_t ping_count = 0;
  while (ping_count < 4) run_round_trip(window, ++ping_count);
  window.decay(kMaxOutstandingBytes);
  EXPECT_EQ(run_round_trip(window, ++ping_count), kShardBudget / kBlockSize);
  for (int tick = 0; tick < 10; ++tick) window.decay(0);
  EXPECT_EQ(run_round_trip(window, ++ping_count), SendWindow::kInitialSize / kBlockSize);
}

}  // namespace
}  // namespace symblock
