#include "client/request_id_allocator.hpp"

#include <gtest/gtest.h>

namespace symblock {
namespace {

TEST(RequestIdAllocatorTest, VolumesReuseTheLowestFreeWindow) {
  RequestIdAllocator allocator(kMaxRequestIdWindow);
  for (VolumeId volume_id = 1; volume_id <= 100; ++volume_id) {
    const uint64_t id = allocator.try_allocate_id(volume_id);
    EXPECT_EQ(id, volume_id);
    EXPECT_TRUE(allocator.mark_answered(id));
  }
}

TEST(RequestIdAllocatorTest, FullWindowIsReplacedOnlyByALowerOne) {
  RequestIdAllocator allocator(1);
  const uint64_t first_id = allocator.try_allocate_id(1);
  const uint64_t second_id = allocator.try_allocate_id(2);
  EXPECT_EQ(allocator.try_allocate_id(2), 0U);
  allocator.mark_answered(first_id);
  EXPECT_EQ(allocator.try_allocate_id(2), first_id + 1);
  EXPECT_EQ(allocator.get_watermark(second_id), second_id);
  allocator.mark_answered(second_id);
  EXPECT_EQ(allocator.try_allocate_id(2), 0U);
}

TEST(RequestIdAllocatorTest, VolumesLeaveTheSharedWindowOnlyWhileItIsFull) {
  RequestIdAllocator allocator(/*max_window_size=*/1, /*shared_window_size=*/2);
  EXPECT_EQ(allocator.try_allocate_id(1), 1U);
  EXPECT_EQ(allocator.try_allocate_id(2), 2U);
  EXPECT_FALSE(allocator.mark_answered(2));
  EXPECT_EQ(allocator.try_allocate_id(1), get_first_request_id(1));
  EXPECT_EQ(allocator.try_allocate_id(1), 0U);
  EXPECT_EQ(allocator.try_allocate_id(2), get_first_request_id(2));
  EXPECT_TRUE(allocator.mark_answered(1));
  EXPECT_EQ(allocator.try_allocate_id(1), 3U);
  EXPECT_EQ(allocator.get_watermark(3), 3U);
}

TEST(RequestIdAllocatorTest, UnansweredIdsAreValidAndBounded) {
  RequestIdAllocator allocator(kMaxRequestIdWindow);
  uint64_t id_count = 0;
  for (VolumeId volume_id = 1; volume_id <= kMaxRequestIdWindow + 1; ++volume_id) {
    const uint64_t previous_count = id_count;
    for (; const uint64_t id = allocator.try_allocate_id(volume_id); ++id_count) {
      ASSERT_TRUE(is_within_window(id, allocator.get_watermark(id)));
    }
    ASSERT_EQ(id_count - previous_count, kMaxRequestIdWindow / volume_id);
  }
  EXPECT_LT(id_count, 10 * kMaxRequestIdWindow);
}

TEST(RequestIdAllocatorTest, IdOutsideItsWatermarksWindowIsInvalid) {
  const uint64_t id = get_first_request_id(1);
  EXPECT_FALSE(is_within_window(1, 0));
  EXPECT_FALSE(is_within_window(id, id - 2));
  EXPECT_FALSE(is_within_window(id, id + 1));
  EXPECT_FALSE(is_within_window(id + get_window_size(1), id));
  EXPECT_FALSE(is_within_window(UINT64_MAX, UINT64_MAX));
}

}  // namespace
}  // namespace symblock
