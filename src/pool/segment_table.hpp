// Which segments of the log are free, and how many live blocks the others hold.
#pragma once

#include <bitset>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "pool/log_format.hpp"
#include "pool/scheduler.hpp"

namespace symblock::pool {

// A segment becomes free when it has no live block and a replay would not read it. Live counts
// are not stored. After a restart no segment is freed or collected until all pages are counted.
class SegmentTable {
 public:
  explicit SegmentTable(Scheduler& scheduler) : scheduler_(scheduler) {}

  // No segment is free until the first release_log.
  void set_geometry(uint64_t file_size, uint32_t slots_per_segment);
  [[nodiscard]] uint32_t get_slots_per_segment() const { return slots_per_segment_; }
  [[nodiscard]] uint64_t get_slot_count() const { return segments_.size() * slots_per_segment_; }
  [[nodiscard]] uint64_t get_free_slot_count() const;
  [[nodiscard]] size_t get_segment_count() const { return segments_.size(); }
  [[nodiscard]] uint32_t get_live_count(uint32_t segment) const {
    return segments_[segment].live_count;
  }

  // During the replay, these name the segments that may have live slots. The others are free.
  void mark_used(uint32_t first_slot, uint32_t slot_count);
  bool decode_used_segments(uint32_t first_segment, ByteSpan bitmap);
  [[nodiscard]] ByteVector encode_used_segments(uint32_t first_segment, uint32_t max_count) const;
  // Call it once the live counts are complete.
  Task<> free_unused_segments();
  [[nodiscard]] bool is_counted() const { return is_counted_; }
  // While set, a segment that was written before the restart is freed only by its collection.
  void set_keeps_old_segments(bool keeps_old_segments);

  void add_live_slot(uint32_t slot);
  void remove_live_slot(uint32_t slot);
  void clear_live_count(uint32_t segment);
  // In ascending order. Returns nothing if a slot of the segment is counted more than once.
  [[nodiscard]] std::optional<std::vector<uint32_t>> list_live_slots(uint32_t segment) const;

  // Returns the first slot of a free segment, which must exist.
  uint32_t allocate_segment();
  [[nodiscard]] uint32_t get_allocation_count() const { return allocation_count_; }
  // Whether the segment of `slot` was allocated after get_allocation_count returned that count.
  [[nodiscard]] bool is_reused_since(uint32_t slot, uint32_t allocation_count) const {
    const uint32_t number = segments_[slot / slots_per_segment_].allocation_number;
    return number - allocation_count - 1 < allocation_count_ - allocation_count;
  }
  // Keeps the segment of `slot` until a checkpoint is at or after the group `sequence`.
  void pin_slot(uint32_t slot, uint64_t sequence);
  // Frees a segment that only abandoned groups have used.
  void abandon_segment(uint32_t first_slot);
  void release_log(uint64_t checkpoint_sequence);

  // Returns a segment of at most `max_live_count` blocks that is worth much to collect. It may
  // miss one, which a later call finds.
  std::optional<uint32_t> choose_victim(uint32_t max_live_count);
  // Whether choose_victim has rejected every segment since its last result and the last checkpoint.
  [[nodiscard]] bool has_no_victim() const { return rejected_count_ >= used_segment_end_; }
  // Of the free segments that hold disk space.
  [[nodiscard]] size_t get_allocated_free_count() const { return freed_segments_.size(); }
  // Removes and returns a segment that has been free, and has held disk space, since `time`.
  std::optional<uint32_t> take_idle_segment(Timestamp time);
  void return_deallocated_segment(uint32_t segment) { deallocated_segments_.push_back(segment); }
  // Removes and returns consecutive segments that were free at the start, and may hold disk space.
  std::vector<uint32_t> take_initial_segments(size_t max_count);
  void return_initial_segments(const std::vector<uint32_t>& segments);
  // Also one that was free at the start.
  std::optional<uint32_t> take_deallocated_segment();
  void return_allocated_segment(uint32_t segment) {
    freed_segments_.push_back({segment, scheduler_.get_time()});
  }
  // A segment is neither freed nor chosen while it is being collected.
  void begin_collection(uint32_t segment) { segments_[segment].is_collecting = true; }
  void end_collection(uint32_t segment, bool has_read_failed);

 private:
  struct Segment {
    uint64_t last_sequence = 0;
    uint32_t allocation_number = 0;  // 0 if it was written before the restart.
    uint32_t live_count : 24 = 0;
    uint32_t read_failure_count : 6 = 0;
    bool is_free : 1 = false;
    bool is_collecting : 1 = false;
  };
  struct FreedSegment {
    uint32_t segment;
    Timestamp time;
  };

  static constexpr uint32_t kSlotsPerBitmap = 1 << 18;
  using SlotBitmap = std::bitset<kSlotsPerBitmap>;

  void flip_parity(uint32_t slot);
  // Returns the slots that are counted an odd number of times.
  [[nodiscard]] std::vector<uint32_t> list_odd_slots(uint32_t segment) const;
  [[nodiscard]] bool is_collectable(const Segment& segment) const;
  [[nodiscard]] double rate_victim(const Segment& segment) const;
  void free_if_unused(uint32_t segment, bool is_collected = false);

  Scheduler& scheduler_;
  uint32_t slots_per_segment_ = 0;
  std::vector<Segment> segments_;
  // The lowest bit of each slot's count. An overwritten block is briefly counted twice, so the bits
  // are flipped instead of set and reset. A bitmap is null until one of its slots is counted.
  std::vector<std::unique_ptr<SlotBitmap>> parity_bitmaps_;
  bool is_counted_ = false;
  bool keeps_old_segments_ = false;
  uint32_t allocation_count_ = 0;
  uint32_t next_candidate_ = 0;
  uint64_t rejected_count_ = 0;
  uint32_t used_segment_end_ = 0;          // All segments from here on are free.
  std::vector<uint32_t> pinned_segments_;  // Includes all that the checkpoint has not passed.
  std::optional<uint64_t> checkpoint_sequence_;
  // Reused newest first, because overwriting allocated space needs no file system metadata.
  std::deque<FreedSegment> freed_segments_;
  std::deque<uint32_t> deallocated_segments_;  // The last is reused first.
  std::deque<uint32_t> initial_segments_;      // Free since the start, in ascending order.
};

}  // namespace symblock::pool
