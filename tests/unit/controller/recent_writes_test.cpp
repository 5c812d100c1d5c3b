#include "controller/request/recent_writes.hpp"

#include <gtest/gtest-spi.h>

#include "simulation/engine/network.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

class RecentWritesTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const WriterId id : {1, 2}) record_write(0, 1, id);
    header.shard_time = writes.read_clock();
  }
  void record_write(uint64_t first_block, uint64_t block_count, WriterId writer_id = 2) {
    writes.record_write(writers, {header.volume_id, first_block, block_count},
                        {.writer_id = writer_id});
  }
  bool is_confirmed() { return writes.is_sender_confirmed(writers, header, 0); }

  simulation::World world;
  simulation::Process process{world, "controller"};
  RecentWrites writes{process.add_reactor(), 0};
  VolumeWriters writers;
  IoRequest header{.volume_id = 1,
                   .offset = uint64_t{31} * kBlockSize,
                   .length = 2 * kBlockSize,
                   .writer_id = 1};
};

TEST_F(RecentWritesTest, OnlyAnotherWritersOverlapNeedsANewerTime) {
  record_write(0, 31);
  record_write(33, 100);
  record_write(31, 2, header.writer_id);
  EXPECT_TRUE(is_confirmed());
  record_write(32, 1);
  record_write(32, 1, header.writer_id);
  EXPECT_FALSE(is_confirmed());
  header.shard_time = writes.read_clock();
  EXPECT_TRUE(is_confirmed());
}

TEST_F(RecentWritesTest, WriteOfAVolumesSoleWriterIsAConflict) {
  writers = {};
  record_write(31, 1);
  EXPECT_FALSE(is_confirmed());
}

TEST_F(RecentWritesTest, ForgottenWriteIsAConflict) {
  record_write(31, 1);
  record_write(1000, 8000000);
  EXPECT_FALSE(is_confirmed());
}

TEST_F(RecentWritesTest, LongTrimConflictsOnlyWithItsRangeUntilItIsForgotten) {
  const auto record_trim = [this](uint64_t first_block, WriterId writer_id) {
    writes.record_long_trim(writers, {header.volume_id, first_block, uint64_t{1} << 40},
                            {.writer_id = writer_id});
  };
  record_trim(33, 2);
  record_trim(0, header.writer_id);
  EXPECT_TRUE(is_confirmed());
  record_trim(32, 2);
  EXPECT_FALSE(is_confirmed());
  for (int count = 0; count < 10000; ++count) record_trim(33, 2);
  EXPECT_FALSE(is_confirmed());
  header.shard_time = writes.read_clock();
  record_trim(33, 2);
  EXPECT_TRUE(is_confirmed());
}

TEST_F(RecentWritesTest, WriteBehindALongQueueOfOtherBlocksIsConfirmed) {
  for (uint64_t block = 1000; block < 100000; ++block) record_write(block, 1);
  EXPECT_TRUE(is_confirmed());
}

TEST_F(RecentWritesTest, RacingWriteNeedsARecentTime) {
  header.refusal_count = kRacingRefusalCount;
  record_write(31, 1);
  world.run_for(60ms);
  EXPECT_FALSE(is_confirmed());
  ++header.refusal_count;
  EXPECT_TRUE(is_confirmed());
}

TEST_F(RecentWritesTest, RacingWriteOfAnyAgeReplacesNoWriteOfANewSession) {
  header.refusal_count = kMaxRefusalCount - 1;
  writes.record_session_change();
  record_write(31, 1);
  world.run_for(1h);
  EXPECT_TRUE(is_confirmed());
  writes.record_write(writers, {header.volume_id, 31, 1}, {.session_id = SessionId{1} << 32});
  EXPECT_FALSE(is_confirmed());
}

TEST_F(RecentWritesTest, RacingLeaderNeedsATimeAfterTheLastSessionChange) {
  header.refusal_count = kRacingRefusalCount;
  header.flags = kIoLeader | kIoHasOtherWriters;
  EXPECT_TRUE(is_confirmed());
  writes.record_session_change();
  EXPECT_FALSE(is_confirmed());
}

// `header` is the second attempt of a write of block 31.
class RefusedWritesTest : public RecentWritesTest {
 protected:
  void SetUp() override {
    RecentWritesTest::SetUp();
    earlier_write = make_second_attempt(3);
    header = make_second_attempt(1);
    later_write = make_second_attempt(2);
  }
  IoRequest make_second_attempt(WriterId writer_id) {
    IoRequest write{.volume_id = 1,
                    .offset = uint64_t{31} * kBlockSize,
                    .length = kBlockSize,
                    .operation = IoOperation::kWrite,
                    .writer_id = writer_id};
    EXPECT_FALSE(writes.is_sender_confirmed(writers, write, 0));
    write.refusal_time = write.shard_time = writes.read_clock();
    write.refusal_count = 1;
    return write;
  }
  void apply_write(const IoRequest& write) {
    writes.record_write(
        writers, {1, write.offset / kBlockSize, count_touched_blocks(write.offset, write.length)},
        write);
  }
  bool is_covered(ShardTime min_time = 0) {
    return writes.is_write_covered(writers, header, min_time);
  }

  IoRequest earlier_write;
  IoRequest later_write;
};

TEST_F(RefusedWritesTest, WriteReplacesAnEarlierOneAndIsCoveredByALaterOne) {
  apply_write(earlier_write);
  EXPECT_TRUE(is_confirmed());
  EXPECT_FALSE(is_covered());
  apply_write(later_write);
  EXPECT_FALSE(is_confirmed());
  EXPECT_TRUE(is_covered());
  EXPECT_FALSE(is_covered(writes.read_clock()));
}

TEST_F(RefusedWritesTest, EarlierWriteHidesNoConflictAndCoversNothing) {
  apply_write(later_write);
  apply_write(earlier_write);
  EXPECT_FALSE(is_confirmed());
  EXPECT_FALSE(is_covered());
}

TEST_F(RefusedWritesTest, CoveredWriteIsAConflict) {
  earlier_write.shard_time = writes.read_clock() + 1;
  record_write(0, 1);
  apply_write(earlier_write);
  EXPECT_TRUE(is_confirmed());
  writes.record_covered_write(writers, later_write);
  EXPECT_FALSE(is_confirmed());
}

TEST_F(RefusedWritesTest, OnlyAWriteOfAllOfItsWholeBlocksCovers) {
  IoRequest write = later_write;
  write.length = kSectorSize;
  apply_write(write);
  EXPECT_FALSE(is_covered());
  write = later_write;
  write.operation = IoOperation::kTrim;
  apply_write(write);
  EXPECT_FALSE(is_covered());
  apply_write(later_write);
  header.length = kSectorSize;
  EXPECT_TRUE(is_covered());
  header.length = 2 * kBlockSize;
  EXPECT_FALSE(is_covered());
  header.offset -= kBlockSize;
  EXPECT_FALSE(is_covered());
}

// Expected to fail: the exact rule would starve such a write.
TEST_F(RecentWritesTest, RacingWriteReplacesNoWriteAfterItsTime) {
  header.refusal_count = kRacingRefusalCount;
  record_write(31, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_confirmed()), "is_confirmed");
}

}  // namespace
}  // namespace symblock
