#include "history/checker.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <cerrno>
#include <random>

#include "checker_fixture.hpp"

namespace symblock::history {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST_F(CheckerTest, AcceptsEitherValueDuringWrite) {
  add_write(1, {10, 50});
  add_read(1, {11, 40});
  add_read(kZeroSector, {20, 30});
  EXPECT_THAT(list_violations(history), IsEmpty());
}

TEST_F(CheckerTest, AcceptsUnknownWriteThatAppearsLateOrNever) {
  add_write(1, {10});
  add_write(2, {11});
  add_write(3, {20, 30});
  add_read(3, {40, 50});
  add_read(1, {60, 70});
  EXPECT_THAT(list_violations(history), IsEmpty());
}

TEST_F(CheckerTest, ReportsStaleReadWithItsOperations) {
  add_write(1, {10, 20});
  add_write(2, {30, 40});
  add_read(1, {50, 60});
  const auto violations = check_history(history);
  ASSERT_EQ(violations.size(), 1);
  EXPECT_EQ(violations[0].kind, ViolationKind::kStaleRead);
  EXPECT_THAT(violations[0].operation_indexes, ElementsAre(0, 1, 2));
  EXPECT_THAT(violations[0].message, HasSubstr("#2 saw write 1 at offset 0 after write 2"));
}

TEST_F(CheckerTest, ReportsLostWrite) {
  add_write(1, {10, 20});
  add_read(kZeroSector, {30, 40});
  EXPECT_THAT(list_violations(history), ElementsAre("stale_read"));
}

TEST_F(CheckerTest, ReportsWriteAppliedTwice) {
  add_write(1, {10, 100});
  add_read(1, {20, 30});
  add_write(2, {40, 50});
  add_read(2, {60, 70});
  add_read(1, {80, 90});
  EXPECT_THAT(list_violations(history), ElementsAre("repeated_write"));
}

TEST_F(CheckerTest, ReportsCorruptAndMisplacedData) {
  add_read(kCorruptSector, {10, 20});
  add_read(kMisplacedSector, {10, 20});
  EXPECT_THAT(list_violations(history), ElementsAre("corrupt_data", "corrupt_data"));
}

TEST_F(CheckerTest, ReportsInventedData) {
  add_read(9, {10, 20});
  add_write(1, {30, 40});
  add_read(1, {10, 20});
  add_read(1, {50, 60}, 8);
  history.complete_operation(add_write(2, {70}), 80, Outcome::kRejected, 0);
  add_read(2, {90, 95});
  EXPECT_THAT(list_violations(history),
              testing::AllOf(testing::SizeIs(4), testing::Each("invented_data")));
}

TEST_F(CheckerTest, ReportsDuplicateWriteId) {
  add_write(1, {10, 20});
  add_write(1, {30, 40});
  EXPECT_THAT(list_violations(history), ElementsAre("invalid_history"));
}

TEST_F(CheckerTest, AcceptsReadThatIsNoSnapshotAcrossBlocks) {
  add_write(1, {10, 50}, 0, 16);
  add_mixed_read({{1, 8}, {kZeroSector, 8}}, {20, 30});
  EXPECT_THAT(list_violations(history), IsEmpty());
}

TEST_F(CheckerTest, ReportsPartialWrite) {
  add_write(1, {10}, 0, 16);
  add_read(1, {20, 30});
  add_read(kZeroSector, {40, 50}, 8);
  EXPECT_THAT(list_violations(history), ElementsAre("partial_write"));
}

TEST_F(CheckerTest, ReportsPartialTrim) {
  add_write(1, {10, 20}, 0, 16);
  add_trim({30}, 0, 16);
  add_read(kZeroSector, {40, 50}, 8);
  add_read(1, {60, 70});
  EXPECT_THAT(list_violations(history), ElementsAre("partial_write"));
}

TEST_F(CheckerTest, ReportsBlockTornOverZerosOrOlderWrite) {
  add_write(1, {10, 40});
  add_mixed_read({{1, 4}, {kZeroSector, 4}}, {20, 30});
  add_write(2, {50, 80});
  add_mixed_read({{1, 4}, {2, 4}}, {60, 70});
  EXPECT_THAT(list_violations(history), ElementsAre("torn_block", "torn_block"));
}

TEST_F(CheckerTest, ReportsBlockTornBetweenConcurrentWrites) {
  add_write(1, {10, 40});
  add_write(2, {10, 40});
  add_mixed_read({{1, 4}, {2, 4}}, {20, 30});
  EXPECT_THAT(list_violations(history), ElementsAre("torn_block"));
}

TEST_F(CheckerTest, ReportsBlockThatSkipsEarlierPartialWrite) {
  add_write(1, {20, 30}, 0, 4);
  add_write(2, {40, 50}, 4, 4);
  add_mixed_read({{kZeroSector, 4}, {2, 4}}, {10, 60});
  EXPECT_THAT(list_violations(history), ElementsAre("torn_block"));
}

TEST_F(CheckerTest, ReportsOppositeOrdersOfTwoWrites) {
  add_write(1, {10, 20}, 0, 16);
  add_write(2, {10, 20}, 0, 16);
  add_read(1, {30, 40});
  add_read(2, {30, 40}, 8);
  EXPECT_THAT(list_violations(history), ElementsAre("write_order"));
}

TEST_F(CheckerTest, ReportsOppositeOrdersOfWriteAndTrim) {
  add_write(1, {10, 20}, 0, 16);
  add_trim({10, 20}, 0, 16);
  add_mixed_read({{1, 8}, {kZeroSector, 8}}, {30, 40});
  EXPECT_THAT(list_violations(history), ElementsAre("write_order"));
}

TEST_F(CheckerTest, ReportsDataThatSurvivesTrim) {
  add_write(1, {10, 20});
  add_trim({30, 40});
  add_read(1, {50, 60});
  EXPECT_THAT(list_violations(history), ElementsAre("stale_read"));
}

TEST_F(CheckerTest, ReportsTrimAppliedTwice) {
  add_trim({10, 100});
  add_write(1, {1, 5});
  add_read(kZeroSector, {20, 30});
  add_write(2, {40, 50});
  add_read(kZeroSector, {60, 70});
  EXPECT_THAT(list_violations(history), ElementsAre("stale_read"));
}

TEST_F(CheckerTest, ReportsDataThatReturnsAfterAmbiguousZeros) {
  add_write(1, {10, 20});
  add_trim({30});
  add_trim({30});
  add_read(kZeroSector, {40, 50});
  add_read(1, {60, 70});
  EXPECT_THAT(list_violations(history), ElementsAre("repeated_write"));
}

TEST_F(CheckerTest, ReportsWriteThatAppearsAfterClose) {
  add_write(1, {10});
  add_close({20, 30});
  add_read(kZeroSector, {40, 50});
  EXPECT_THAT(list_violations(history), IsEmpty());
  add_read(1, {60, 70});
  EXPECT_THAT(list_violations(history), ElementsAre("write_after_close"));
}

TEST_F(CheckerTest, ReportsWriteAcceptedAfterClose) {
  add_close({10, 20});
  add_write(1, {30, 40});
  EXPECT_THAT(list_violations(history), ElementsAre("write_after_close"));
}

TEST_F(CheckerTest, AllowsErrorsAndMissingResponsesByOption) {
  history.complete_operation(add_write(1, {10}), 20, Outcome::kUnknown, EIO);
  add_write(2, {30});
  EXPECT_THAT(list_violations(history), ElementsAre("unexpected_error"));
  const CheckOptions options{
      .is_error_allowed =
          [](const RecordedOperation& operation) { return operation.error_code == EIO; },
      .is_missing_response_allowed = [](const RecordedOperation&) { return false; }};
  EXPECT_THAT(list_violations(history, options), ElementsAre("no_response"));
}

// Runs random overlapping operations on an in-memory volume. Writes and trims are atomic, and each
// block of a read is read at its own time. If `is_faulty`, a few writes lose their last sector.
History simulate_volume(uint64_t seed, bool is_faulty) {
  constexpr uint64_t kSectorCount = 48;
  struct PendingOperation {
    size_t index = 0;
    uint64_t executed_size = 0;
    ByteVector data;
  };
  std::mt19937_64 random(seed);
  History history;
  ByteVector volume(kSectorCount * kSectorSize);
  std::vector<PendingOperation> pending;
  for (EventTime time = 1; time < 2000; ++time) {
    if (random() % 6 >= pending.size()) {
      const uint64_t first = random() % kSectorCount;
      const auto kind = static_cast<OperationKind>(1 + (random() % 5 / 2));
      const RecordedOperation operation =
          make_operation(kind, {time}, first, 1 + (random() % (kSectorCount - first)),
                         kind == OperationKind::kRead ? 0 : static_cast<WriteId>(time));
      pending.push_back({history.add_operation(operation), 0, ByteVector(operation.length)});
      if (kind == OperationKind::kWrite) {
        generate_payload(operation.write_id, 1, operation.offset, pending.back().data);
      }
      continue;
    }
    std::swap(pending[random() % pending.size()], pending.back());
    auto& [index, executed_size, data] = pending.back();
    const RecordedOperation& operation = history.get_operations()[index];
    const uint64_t offset = operation.offset + executed_size;
    if (random() % 40 == 0) {
      pending.pop_back();
    } else if (executed_size == data.size()) {
      history.complete_operation(index, time, Outcome::kOk, 0, data);
      pending.pop_back();
    } else if (operation.kind == OperationKind::kRead) {
      const uint64_t size = std::min(data.size() - executed_size, kBlockSize - offset % kBlockSize);
      std::copy_n(&volume[offset], size, &data[executed_size]);
      executed_size += size;
    } else {
      const bool is_truncated = is_faulty && random() % 4 == 0;
      std::copy_n(data.begin(), data.size() - (is_truncated ? kSectorSize : 0), &volume[offset]);
      executed_size = data.size();
    }
  }
  return history;
}

TEST(RandomHistoryTest, AcceptsCorrectVolume) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    const auto violations = check_history(simulate_volume(seed, false));
    ASSERT_TRUE(violations.empty()) << "seed " << seed << ": " << violations[0].message;
  }
}

TEST(RandomHistoryTest, RejectsVolumeThatLosesSectors) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    EXPECT_THAT(list_violations(simulate_volume(seed, true)), Contains("torn_block")) << seed;
  }
}

}  // namespace
}  // namespace symblock::history
