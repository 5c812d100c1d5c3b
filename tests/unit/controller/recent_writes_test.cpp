#include "controller/request/recent_writes.hpp"

#include <gtest/gtest.h>

#include "simulation/engine/network.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

// Writer 1 wants to write blocks 31 and 32.
class RecentWritesTest : public testing::Test {
 protected:
  static constexpr VolumeId kVolumeId = 1;

  void SetUp() override {
    for (const WriterId id : {1, 2}) record_write(0, 1, id);
    evidence = writes.read_clock();
  }
  void record_write(uint64_t first_block, uint64_t block_count, WriterId writer_id = 2) {
    writes.record_write(writers, {kVolumeId, first_block, block_count}, writer_id);
  }
  bool has_conflict() { return writes.has_conflict(writers, {kVolumeId, 31, 2}, 1, evidence); }

  simulation::World world;
  simulation::Process process{world, "controller"};
  RecentWrites writes{process.add_reactor(), 0};
  VolumeWriters writers;
  ShardTime evidence = 0;
};

TEST_F(RecentWritesTest, OnlyAnotherWritersOverlapNeedsANewerTime) {
  record_write(0, 31);
  record_write(33, 100);
  record_write(31, 2, 1);
  EXPECT_FALSE(has_conflict());
  record_write(32, 1);
  record_write(32, 1, 1);
  EXPECT_TRUE(has_conflict());
  evidence = writes.read_clock();
  EXPECT_FALSE(has_conflict());
}

TEST_F(RecentWritesTest, WriteOfAVolumesSoleWriterIsAConflict) {
  writers = {};
  record_write(31, 1);
  EXPECT_TRUE(has_conflict());
}

TEST_F(RecentWritesTest, SoleWriterNeedsNoNewerTime) {
  writers = {};
  record_write(0, 1000000, 1);
  EXPECT_FALSE(has_conflict());
}

TEST_F(RecentWritesTest, ConflictOutlastsAnyOtherWritesAndAnyTime) {
  record_write(31, 1);
  EXPECT_TRUE(has_conflict());
  for (const WriterId id : {1, 2, 1}) {
    record_write(1000, 8000000, id);
    world.run_for(1h);
    EXPECT_TRUE(has_conflict());
  }
}

TEST_F(RecentWritesTest, LongTrimConflictsWithEveryOtherWriter) {
  writes.record_volume_write(writers, 1);
  EXPECT_FALSE(has_conflict());
  writes.record_volume_write(writers, 2);
  writes.record_volume_write(writers, 1);
  EXPECT_TRUE(has_conflict());
  evidence = writes.read_clock();
  record_write(33, 1);
  EXPECT_FALSE(has_conflict());
}

TEST_F(RecentWritesTest, ManyWritesOfAFewOtherBlocksAreNoConflict) {
  for (uint64_t count = 0; count < 1000000; ++count) record_write(33 + count % 200, 1);
  EXPECT_FALSE(has_conflict());
}

TEST_F(RecentWritesTest, TimeOfAnotherClockIsAConflict) {
  ++evidence;
  EXPECT_TRUE(has_conflict());
}

}  // namespace
}  // namespace symblock
