#include "controller/durability/flush_predictor.hpp"

#include <gtest/gtest.h>

namespace symblock {
namespace {

// Returns whether the last of three flushes, each after a write, counts as a commit.
bool is_commit_interval(Duration flush_interval) {
  constexpr VolumeId kFlushedVolumeId = 1;
  FlushPredictor predictor;
  Timestamp time{};
  for (int count = 0; count < 3; ++count) {
    time += flush_interval;
    predictor.erase_idle_volumes(time);
    predictor.record_write(kFlushedVolumeId);
    predictor.record_flush(kFlushedVolumeId, time);
  }
  EXPECT_FALSE(predictor.has_recent_commit(time + std::chrono::milliseconds(51)));
  return predictor.has_recent_commit(time);
}

TEST(FlushPredictorTest, OnlyFrequentFlushesAreCommits) {
  EXPECT_TRUE(is_commit_interval(std::chrono::milliseconds(10)));
  EXPECT_FALSE(is_commit_interval(std::chrono::seconds(1)));
}

}  // namespace
}  // namespace symblock
