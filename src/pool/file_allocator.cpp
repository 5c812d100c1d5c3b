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
// Bounds the duration of one hole punch.
constexpr size_t kMaxPunchedSegmentCount = 64;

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
  if (should_preallocate) {
    scheduler_.add_task(preallocate_segment());
  } else if (idle_time_) {
    scheduler_.add_task(deallocate_idle_segments());
  }
}

bool FileAllocator::can_take_segment() const {
  return log_.get_free_slot_count() >= reserved_slot_count_ + 2 * segments_.get_slots_per_segment();
}

Task<int> FileAllocator::write_zeros(uint32_t segment) {
  const AlignedBuffer zeros(kStripeSize);
  std::ranges::fill(zeros.get_bytes(), std::byte{0});
  const uint32_t segment_size = segments_.get_slots_per_segment();
  int error = 0;
  for (uint32_t index = 0; index < segment_size && error == 0; index += kSlotsPerStripe) {
    error = co_await write_bytes(file_, get_slot_offset(segment * segment_size + index),
                                 zeros.get_bytes());
  }
  co_return error;
}

Task<> FileAllocator::deallocate_segments(uint32_t first_segment, size_t segment_count) {
  const uint32_t segment_size = segments_.get_slots_per_segment();
  Future<int> error;  // A failure only leaves the space allocated.
  file_.deallocate(get_slot_offset(first_segment * segment_size),
                   segment_count * segment_size * kSlotSize, error.get_callback());
  co_await error;
}

// The sync of a block's first write also writes the file system's metadata, even after fallocate
// (journal/durable-latency.md).
Task<> FileAllocator::preallocate_segment() {
  const std::optional<uint32_t> segment = segments_.take_deallocated_segment();
  if (!segment) co_return;
  record_probe("pool.preallocate_segment");
  has_task_ = true;
  co_await write_zeros(*segment);  // A failure only leaves a hole.
  segments_.return_allocated_segment(*segment);
  has_task_ = false;
}

Task<> FileAllocator::deallocate_idle_segments() {
  has_task_ = true;
  const auto get_idle_cutoff = [this] {
    return scheduler_.get_time() -
           *idle_time_ * (host_activity_.has_requests() ? kBusyIdleTimeFactor : 1);
  };
  while (can_take_segment()) {
    const std::optional<uint32_t> segment = segments_.take_idle_segment(get_idle_cutoff());
    if (!segment) break;
    co_await deallocate_segments(*segment, 1);
    segments_.return_deallocated_segment(*segment);
  }
  // One range per tick, because most of a large file has never been allocated.
  if (can_take_segment() && segments_.is_counted() && start_time_ <= get_idle_cutoff()) {
    const size_t spare_count =
        (log_.get_free_slot_count() - reserved_slot_count_) / segments_.get_slots_per_segment();
    const std::vector<uint32_t> segments =
        segments_.take_initial_segments(std::min(spare_count / 2, kMaxPunchedSegmentCount));
    if (!segments.empty()) co_await deallocate_segments(segments.front(), segments.size());
    segments_.return_initial_segments(segments);
  }
  has_task_ = false;
}

}  // namespace symblock::pool
