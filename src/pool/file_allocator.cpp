#include "pool/file_allocator.hpp"

#include <utility>

#include "base/test_hooks.hpp"

namespace symblock::pool {
namespace {

constexpr size_t kPreallocatedSegmentCount = 2;
// With fewer, the segments might be returned before they are used.
constexpr uint64_t kMinGroupsPerTick = 3;
// Larger groups amortize the file system's work, and writing zeros would double their traffic.
constexpr uint64_t kMaxSmallGroupSlotCount = 8;
// Punching a hole blocks the file's other I/O, and a busy shard soon needs the space again.
constexpr int kBusyIdleTimeFactor = 12;

}  // namespace

void FileAllocator::handle_tick(uint64_t reserved_slot_count) {
  reserved_slot_count_ = reserved_slot_count;
  const uint64_t slot_count = log_.get_committed_slot_count() - committed_slot_count_;
  const uint64_t group_count = log_.get_durable_position().sequence - durable_sequence_;
  committed_slot_count_ += slot_count;
  durable_sequence_ += group_count;
  if (has_task_ || !can_take_segment()) return;
  const bool should_preallocate = host_activity_.has_urgent_writes() &&
                                  group_count >= kMinGroupsPerTick &&
                                  slot_count < group_count * kMaxSmallGroupSlotCount &&
                                  segments_.get_allocated_free_count() < kPreallocatedSegmentCount;
  scheduler_.add_task(should_preallocate ? preallocate_segment() : deallocate_idle_segments());
}

bool FileAllocator::can_take_segment() const {
  return log_.get_free_slot_count() >= reserved_slot_count_ + 2 * segments_.get_slots_per_segment();
}

// The sync of a block's first write also writes the file system's metadata, even after fallocate
// (journal/durable-latency.md).
Task<> FileAllocator::preallocate_segment() {
  const std::optional<uint32_t> segment = segments_.take_deallocated_segment();
  if (!segment) co_return;
  record_probe("pool.preallocate_segment");
  has_task_ = true;
  const AlignedBuffer zeros(kStripeSize);
  std::ranges::fill(zeros.get_bytes(), std::byte{0});
  const uint32_t segment_size = segments_.get_slots_per_segment();
  for (uint32_t index = 0; index < segment_size; index += kSlotsPerStripe) {
    // A failure only leaves a hole.
    co_await write_bytes(file_, get_slot_offset(*segment * segment_size + index),
                         zeros.get_bytes());
  }
  segments_.return_allocated_segment(*segment);
  has_task_ = false;
}

Task<> FileAllocator::deallocate_idle_segments() {
  has_task_ = true;
  const uint32_t segment_size = segments_.get_slots_per_segment();
  while (can_take_segment()) {
    const std::optional<uint32_t> segment = segments_.take_idle_segment(
        scheduler_.get_time() -
        idle_time_ * (host_activity_.has_requests() ? kBusyIdleTimeFactor : 1));
    if (!segment) break;
    Future<int> error;  // A failure only leaves the space allocated.
    file_.deallocate(get_slot_offset(*segment * segment_size), uint64_t{segment_size} * kSlotSize,
                     error.get_callback());
    co_await error;
    segments_.return_deallocated_segment(*segment);
  }
  has_task_ = false;
}

}  // namespace symblock::pool
