#include "pool/segment_table.hpp"

#include "base/result.hpp"

namespace symblock::pool {

void SegmentTable::set_geometry(uint64_t file_size, uint32_t slots_per_segment) {
  slots_per_segment_ = slots_per_segment;
  segments_.resize((file_size - kLogOffset) / kSlotSize / slots_per_segment);
}

uint64_t SegmentTable::get_free_slot_count() const {
  return (freed_segments_.size() + deallocated_segments_.size()) * slots_per_segment_;
}

void SegmentTable::add_live_slot(uint32_t slot) {
  ++live_slot_count_;
  ++segments_[slot / slots_per_segment_].live_count;
}

void SegmentTable::remove_live_slot(uint32_t slot) {
  --live_slot_count_;
  const uint32_t segment = slot / slots_per_segment_;
  if (--segments_[segment].live_count == 0) free_if_unused(segment);
}

uint32_t SegmentTable::allocate_segment() {
  SYMBLOCK_CHECK(get_free_slot_count() != 0);
  uint32_t segment = 0;
  if (freed_segments_.empty()) {
    segment = deallocated_segments_.back();
    deallocated_segments_.pop_back();
  } else {
    segment = freed_segments_.back().segment;
    freed_segments_.pop_back();
  }
  segments_[segment] = {};
  return segment * slots_per_segment_;
}

void SegmentTable::pin_slot(uint32_t slot, uint64_t sequence) {
  uint64_t& last_sequence = segments_[slot / slots_per_segment_].last_sequence;
  last_sequence = std::max(last_sequence, sequence);
}

void SegmentTable::abandon_segment(uint32_t first_slot) {
  segments_[first_slot / slots_per_segment_].last_sequence = 0;
  free_if_unused(first_slot / slots_per_segment_);
}

void SegmentTable::release_log(uint64_t checkpoint_sequence) {
  const bool is_opening = !checkpoint_sequence_;
  checkpoint_sequence_ = checkpoint_sequence;
  for (auto segment = static_cast<uint32_t>(segments_.size()); segment-- > 0;) {
    free_if_unused(segment);
  }
  if (!is_opening) return;
  // Those that still hold disk space have the lowest numbers, and are reused first.
  for (const FreedSegment& freed : freed_segments_) deallocated_segments_.push_back(freed.segment);
  freed_segments_ = {};
}

std::optional<uint32_t> SegmentTable::choose_victim(uint32_t max_live_count) const {
  std::optional<uint32_t> victim;
  uint64_t min_cost = UINT64_MAX;
  for (uint32_t index = 0; index < segments_.size(); ++index) {
    const Segment& segment = segments_[index];
    const uint64_t cost = segment.live_count + segment.read_failure_count * slots_per_segment_ / 4;
    if (cost < min_cost && segment.live_count <= max_live_count && is_collectable(segment)) {
      min_cost = cost;
      victim = index;
    }
  }
  return victim;
}

std::optional<uint32_t> SegmentTable::take_idle_segment(Timestamp time) {
  if (freed_segments_.empty() || freed_segments_.front().time > time) return std::nullopt;
  const uint32_t segment = freed_segments_.front().segment;
  freed_segments_.pop_front();
  return segment;
}

void SegmentTable::end_collection(uint32_t segment, bool has_read_failed) {
  segments_[segment].is_collecting = false;
  if (has_read_failed) ++segments_[segment].read_failure_count;
  free_if_unused(segment);
}

bool SegmentTable::is_collectable(const Segment& segment) const {
  return !segment.is_free && !segment.is_collecting && checkpoint_sequence_ &&
         segment.last_sequence <= *checkpoint_sequence_;
}

void SegmentTable::free_if_unused(uint32_t segment) {
  if (segments_[segment].live_count != 0 || !is_collectable(segments_[segment])) return;
  segments_[segment].is_free = true;
  freed_segments_.push_back({segment, scheduler_.get_time()});
}

}  // namespace symblock::pool
