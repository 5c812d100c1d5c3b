#include "io/turn_queue.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

namespace symblock {
namespace {

struct BusyMember final : TurnQueue::Member {
  void handle_turn() override {}

  size_t turn_count = 0;
};

// Each of 600 members always has `input_size` bytes. Returns the most that one batch receives.
size_t measure_batch_size(size_t input_size) {
  constexpr int kWarmupBatchCount = 1;  // The first finds no member waiting.
  TurnQueue queue;
  std::array<BusyMember, 600> members;
  size_t max_size = 0;
  for (int batch_index = 0; batch_index < 1000; ++batch_index) {
    size_t size = 0;
    for (BusyMember& member : members) {
      if (member.is_waiting()) continue;
      queue.record_input(member, input_size / 2, /*has_more_input=*/true, {});
      queue.record_input(member, input_size / 2, /*has_more_input=*/false, {});
      size += input_size;
      ++member.turn_count;
    }
    queue.finish_batch({});
    if (batch_index > kWarmupBatchCount) max_size = std::max(max_size, size);
  }
  const auto [min_member, max_member] =
      std::ranges::minmax_element(members, {}, &BusyMember::turn_count);
  EXPECT_LE(max_member->turn_count, min_member->turn_count * 11 / 10 + 2);
  return max_size;
}

TEST(TurnQueueTest, BatchSizeDoesNotGrowWithTheBacklog) {
  EXPECT_EQ(measure_batch_size(4096), 48 * 4096);
  for (const size_t input_size : {8 << 10, 32 << 10, 64 << 10}) {
    EXPECT_EQ(measure_batch_size(input_size), 256 << 10) << input_size;
  }
}

}  // namespace
}  // namespace symblock
