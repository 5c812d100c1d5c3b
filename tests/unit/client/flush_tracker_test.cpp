#include "client/flush_tracker.hpp"

#include <gtest/gtest.h>

#include "wire/flush_listing.hpp"

namespace symblock {
namespace {

class FlushTrackerTest : public testing::Test {
 protected:
  static constexpr VolumeId kVolumeId = 7;

  FlushScope start_flush() { return tracker.start_flush(kVolumeId, time, /*is_full=*/false); }
  void write_extent(uint64_t index) {
    tracker.record_write(kVolumeId, index * kExtentSize, kBlockSize);
  }
  void finish_first_flushes() {
    for (int count = 0; count < 4; ++count) tracker.finish_flush(start_flush(), 1);
  }
  static std::vector<uint64_t> list_extents(const FlushScope& scope) {
    ByteSpan payload = scope.payload;
    EXPECT_TRUE(consume_value<FlushListingHeader>(payload));
    std::vector<uint64_t> extents;
    while (const auto range = consume_value<FlushedRange>(payload)) {
      extents.push_back(range->first_block / kBlocksPerExtent);
    }
    return extents;
  }

  FlushTracker tracker{4, std::chrono::seconds(1)};
  Timestamp time{};
};

TEST_F(FlushTrackerTest, FirstFlushesAreFull) {
  for (int count = 0; count < 4; ++count) {
    write_extent(3);
    const FlushScope scope = start_flush();
    EXPECT_TRUE(scope.payload.empty());
    tracker.finish_flush(scope, 1);
  }
  EXPECT_FALSE(start_flush().payload.empty());
}

TEST_F(FlushTrackerTest, ExtentsStayListedUntilAFlushSucceeds) {
  finish_first_flushes();
  write_extent(5);
  tracker.record_write(kVolumeId, 2 * kExtentSize - kSectorSize, 2 * kSectorSize);
  write_extent(5);
  EXPECT_EQ(list_extents(start_flush()), (std::vector<uint64_t>{1, 2, 5}));
  const FlushScope scope = start_flush();
  write_extent(2);
  tracker.finish_flush(scope, 1);
  EXPECT_EQ(list_extents(start_flush()), std::vector<uint64_t>{2});
}

TEST_F(FlushTrackerTest, RangeSpansTheWrittenBlocksOfItsExtent) {
  finish_first_flushes();
  tracker.record_write(kVolumeId, 9 * kBlockSize, kBlockSize + kSectorSize);
  tracker.record_write(kVolumeId, 4 * kBlockSize + kSectorSize, kSectorSize);
  tracker.record_write(kVolumeId, 6 * kBlockSize, kBlockSize);
  const ByteVector payload = start_flush().payload;
  ASSERT_EQ(payload.size(), sizeof(FlushListingHeader) + sizeof(FlushedRange));
  EXPECT_EQ(load_value<FlushedRange>(&payload[sizeof(FlushListingHeader)]), (FlushedRange{4, 10}));
}

TEST_F(FlushTrackerTest, FlushesAreFullUntilOneCoversTheUnlistedExtents) {
  finish_first_flushes();
  const FlushScope earlier_scope = start_flush();
  for (uint64_t index = 0; index <= kMaxFlushedExtentCount; ++index) write_extent(index);
  tracker.finish_flush(earlier_scope, 1);
  const FlushScope scope = start_flush();
  EXPECT_TRUE(scope.payload.empty());
  write_extent(9);
  tracker.finish_flush(scope, 1);
  EXPECT_EQ(list_extents(start_flush()), std::vector<uint64_t>{9});
}

TEST_F(FlushTrackerTest, OneFlushWithWritesPerIntervalIsACandidate) {
  const auto is_candidate = [this] {
    return load_value<FlushListingHeader>(start_flush().payload.data()).is_candidate != 0;
  };
  finish_first_flushes();
  for (int count = 0; count < 10; ++count) EXPECT_FALSE(is_candidate());
  write_extent(1);
  EXPECT_TRUE(is_candidate());
  EXPECT_FALSE(is_candidate());
  time += std::chrono::seconds(1);
  for (int count = 0; count < 8; ++count) EXPECT_FALSE(is_candidate());
  EXPECT_TRUE(is_candidate());
}

TEST_F(FlushTrackerTest, InfrequentFlushesAreNeverCandidates) {
  finish_first_flushes();
  write_extent(1);
  for (int count = 0; count < 100; ++count) {
    time += std::chrono::milliseconds(200);
    EXPECT_EQ(load_value<FlushListingHeader>(start_flush().payload.data()).is_candidate, 0U);
  }
}

TEST_F(FlushTrackerTest, OneFlushPerSecondIsACandidateFrom72Controllers) {
  finish_first_flushes();
  write_extent(1);
  for (const size_t controller_count : {1, 8, 71, 72, 128}) {
    tracker.set_controller_count(controller_count);
    time += std::chrono::seconds(1);
    EXPECT_EQ(load_value<FlushListingHeader>(start_flush().payload.data()).is_candidate != 0,
              controller_count >= 72);
  }
}

TEST_F(FlushTrackerTest, BaseVersionIsThatOfTheFlushThatCoveredTheLastWrite) {
  finish_first_flushes();
  const FlushScope earlier_scope = start_flush();
  write_extent(1);
  tracker.finish_flush(start_flush(), 2);
  tracker.finish_flush(earlier_scope, 3);
  EXPECT_EQ(load_value<FlushListingHeader>(start_flush().payload.data()).base_version, 2);
}

}  // namespace
}  // namespace symblock
