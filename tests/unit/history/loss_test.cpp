// Flushes, FUA and accepted losses.
#include <gmock/gmock.h>

#include <array>
#include <cerrno>
#include <random>
#include <set>

#include "checker_fixture.hpp"

namespace symblock::history {
namespace {

using enum OperationKind;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

constexpr EventTime kLossTime = 100;

class LossTest : public CheckerTest {
 protected:
  void add_flush(Interval interval) {
    RecordedOperation flush = make_operation(kFlush, interval);
    flush.session_id = kSessionId + 1;
    history.mark_durable(history.add_operation(flush));
  }
  void add_loss(OperationKind kind = kCacheLoss, EventTime time = kLossTime) {
    history.add_operation(make_operation(kind, {time, time}, 0, 8));
  }
  // Returns the values up to 9 that the checker accepts from a read after all other operations.
  [[nodiscard]] std::vector<WriteId> list_accepted_values(uint64_t first_sector = 0) const {
    EXPECT_THAT(list_violations(history, options), IsEmpty());
    std::vector<WriteId> values;
    for (WriteId id = 0; id <= 9; ++id) {
      History extended = history;
      const SectorRun run{id, 8};
      extended.add_operation(make_operation(kRead, {1000, 1001}, first_sector, 8), {&run, 1});
      if (list_violations(extended, options).empty()) values.push_back(id);
    }
    return values;
  }

  CheckOptions options{.is_error_allowed = [](const RecordedOperation&) { return true; }};
};

TEST_F(LossTest, UnflushedBlockMayHaveAnyOfItsValues) {
  add_write(1, {10, 11});
  add_write(2, {20, 21});
  add_read(2, {30, 31});
  add_loss();
  EXPECT_THAT(list_accepted_values(), ElementsAre(0, 1, 2));
}

TEST_F(LossTest, FlushCoversOnlyWritesThatCompletedBeforeIt) {
  add_write(1, {10, 11});
  add_write(2, {20, 21});
  add_write(3, {30, 41});
  add_flush({40, 50});
  add_write(4, {60});
  add_loss();
  EXPECT_THAT(list_accepted_values(), ElementsAre(2, 3, 4));
  add_read(1, {110, 111});
  add_read(kZeroSector, {110, 111});
  EXPECT_THAT(list_violations(history), ElementsAre("lost_write", "lost_write"));
}

TEST_F(LossTest, FlushWithoutADurableResponseCoversNothing) {
  add_write(1, {10, 11});
  history.add_operation(make_operation(kFlush, {20, 21}));
  history.add_operation(make_operation(kFlush, {20}));
  add_loss();
  EXPECT_THAT(list_accepted_values(), ElementsAre(0, 1));
}

TEST_F(LossTest, FuaWriteSurvivesUnlessALaterTrimDoes) {
  add_write(1, {10, 11});
  history.mark_durable(add_write(2, {20, 21}));
  add_loss();
  EXPECT_THAT(list_accepted_values(), ElementsAre(2));
  add_trim({30, 31});
  EXPECT_THAT(list_accepted_values(), ElementsAre(0, 2));
  add_flush({40, 41});
  EXPECT_THAT(list_accepted_values(), ElementsAre(0));
}

TEST_F(LossTest, ReadsOrderConcurrentWritesBeforeTheDurableOne) {
  add_write(1, {10, 45});
  add_write(2, {10, 20});
  history.mark_durable(add_write(3, {30, 90}));
  add_loss();
  EXPECT_THAT(list_accepted_values(), ElementsAre(1, 3));
  add_read(2, {50, 51});
  EXPECT_THAT(list_accepted_values(), ElementsAre(3));
}

TEST_F(LossTest, FlushThatIsPendingAtTheLossDoesNotSucceedForALostWrite) {
  add_write(1, {10, 11});
  add_loss();
  add_flush({110, 111});
  EXPECT_THAT(list_accepted_values(), ElementsAre(0, 1));
  add_flush({90, 111});
  EXPECT_THAT(list_accepted_values(), ElementsAre(1));
}

TEST_F(LossTest, BlocksOutsideTheLossKeepTheirWrites) {
  add_write(1, {10, 11}, 0, 16);
  add_loss();
  add_read(kZeroSector, {110, 111});
  EXPECT_THAT(list_accepted_values(8), ElementsAre(1));
}

TEST_F(LossTest, RollbackBeforeTheAcceptanceIsAStaleRead) {
  add_write(1, {10, 11});
  add_read(kZeroSector, {90, 91});
  add_loss();
  EXPECT_THAT(list_violations(history), ElementsAre("stale_read"));
}

TEST_F(LossTest, InterruptedWriteMayBeMissingOnlyInTheLostRangeAndIsNotTorn) {
  history.complete_operation(add_write(1, {10}, 0, 24), 20, Outcome::kUnknown, EIO);
  add_loss();
  add_read(1, {110, 111}, 8);
  EXPECT_THAT(list_accepted_values(8), ElementsAre(1));
  EXPECT_THAT(list_accepted_values(16), ElementsAre(1));
  EXPECT_THAT(list_accepted_values(0), ElementsAre(0, 1));
  add_mixed_read({{1, 4}, {kZeroSector, 4}}, {120, 121});
  EXPECT_THAT(list_violations(history, options), ElementsAre("torn_block"));
}

TEST_F(LossTest, InterruptedWriteThatSurvivesInTheLostRangeIsCompleteOutsideIt) {
  add_write(1, {10}, 0, 24);
  add_loss();
  EXPECT_THAT(list_accepted_values(16), ElementsAre(0, 1));
  add_read(1, {110, 111});
  EXPECT_THAT(list_accepted_values(16), ElementsAre(1));
}

TEST_F(LossTest, InterruptedWriteMayBeMissingInEachLostRange) {
  add_write(1, {10}, 0, 32);
  add_loss();
  history.add_operation(make_operation(kCacheLoss, {105, 105}, 16, 8));
  add_read(1, {110, 111}, 8);
  EXPECT_THAT(list_accepted_values(16), ElementsAre(0, 1));
  add_read(kZeroSector, {120, 121}, 24);
  EXPECT_THAT(list_violations(history), ElementsAre("partial_write"));
}

TEST_F(LossTest, InterruptedTrimIsAtomicOutsideTheLostRange) {
  add_write(1, {10, 11}, 0, 24);
  add_trim({20}, 0, 24);
  add_loss();
  add_read(kZeroSector, {110, 111}, 8);
  EXPECT_THAT(list_accepted_values(0), ElementsAre(0, 1));
  EXPECT_THAT(list_accepted_values(16), ElementsAre(0));
}

TEST_F(LossTest, InterruptedWritesHaveOneOrderOutsideTheLostRange) {
  add_write(1, {10}, 0, 24);
  add_write(2, {10}, 0, 24);
  add_loss();
  add_mixed_read({{1, 8}, {2, 8}}, {110, 111}, 8);
  EXPECT_THAT(list_violations(history), IsEmpty());
  add_mixed_read({{1, 8}, {2, 8}}, {120, 121}, 8);
  EXPECT_THAT(list_violations(history), ElementsAre("write_order"));
}

TEST_F(LossTest, InterruptedWriteOutsideTheLossIsAtomic) {
  history.complete_operation(add_write(1, {10}, 8, 16), 20, Outcome::kUnknown, EIO);
  add_loss();
  add_read(1, {110, 111}, 8);
  EXPECT_THAT(list_accepted_values(16), ElementsAre(1));
}

TEST_F(LossTest, WriteThatSucceedsAfterALossIsKeptOutsideItsRange) {
  add_write(1, {10, kLossTime + 1}, 0, 16);
  add_loss();
  EXPECT_THAT(list_accepted_values(0), ElementsAre(0, 1));
  EXPECT_THAT(list_accepted_values(8), ElementsAre(1));
}

TEST_F(LossTest, WriteThatFailedForLackOfSpaceCannotReplaceALaterOne) {
  history.complete_operation(add_write(1, {10}), 20, Outcome::kUnknown, ENOSPC);
  EXPECT_THAT(list_accepted_values(), ElementsAre(0, 1));
  add_write(2, {30, 31});
  EXPECT_THAT(list_accepted_values(), ElementsAre(2));
}

TEST_F(LossTest, OnlyAPendingWriteMayTakeEffectAfterTheLoss) {
  history.complete_operation(add_write(1, {10}), 20, Outcome::kUnknown, EIO);
  add_write(2, {10});
  add_loss();
  add_write(3, {110, 111});
  EXPECT_THAT(list_accepted_values(), ElementsAre(2, 3));
}

TEST_F(LossTest, WritesAfterTheLossAreAtomicAgain) {
  add_loss();
  add_write(1, {110}, 0, 16);
  add_read(1, {120, 121});
  EXPECT_THAT(list_accepted_values(8), ElementsAre(1));
}

TEST_F(LossTest, PoolLossMayLoseFlushedWritesButThenKeepsOneValue) {
  add_write(1, {10, 11});
  history.mark_durable(add_write(2, {20, 21}));
  add_loss(kPoolLoss);
  EXPECT_THAT(list_accepted_values(), ElementsAre(0, 1, 2));
  add_read(1, {110, 111});
  EXPECT_THAT(list_accepted_values(), ElementsAre(1));
}

// The model enumerates every pair of a block's cached and stored value.
TEST_F(LossTest, AcceptsExactlyTheValuesOfAnExhaustiveModel) {
  using State = std::array<WriteId, 2>;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    history = {};
    std::set<State> states{State{}};
    for (WriteId id = 1; id <= 9; ++id) {
      const auto time = static_cast<EventTime>(10 * id);
      const OperationKind kind =
          std::array{kWrite, kWrite, kRead, kFlush, kCacheLoss}.at(random() % 5);
      const WriteId read_value =
          std::next(states.begin(), static_cast<int>(random() % states.size()))->front();
      if (kind == kWrite) add_write(id, {time, time + 1});
      if (kind == kRead) add_read(read_value, {time, time + 1});
      if (kind == kFlush) add_flush({time, time + 1});
      if (kind == kCacheLoss) add_loss(kind, time);
      std::set<State> next_states;
      for (const auto& [cached, stored] : states) {
        if (kind == kWrite) next_states.insert({State{id, stored}, State{id, id}});
        if (kind == kRead && cached == read_value) next_states.insert(State{cached, stored});
        if (kind == kFlush) next_states.insert(State{cached, cached});
        if (kind == kCacheLoss) next_states.insert(State{stored, stored});
      }
      states = std::move(next_states);
    }
    std::set<WriteId> expected_values;
    for (const State& state : states) expected_values.insert(state.front());
    ASSERT_THAT(expected_values, Not(IsEmpty()));
    ASSERT_THAT(list_accepted_values(), testing::ElementsAreArray(expected_values)) << seed;
  }
}

}  // namespace
}  // namespace symblock::history
