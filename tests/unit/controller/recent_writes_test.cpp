#include "controller/recent_writes.hpp"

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

// Expected to fail: the exact rule would starve such a write.
TEST_F(RecentWritesTest, RacingWriteReplacesNoWriteAfterItsTime) {
  header.refusal_count = kRacingRefusalCount;
  record_write(31, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_confirmed()), "is_confirmed");
}

}  // namespace
}  // namespace symblock
