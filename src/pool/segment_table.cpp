#include "pool/segment_table.hpp"

#include "base/result.hpp"

namespace symblock::pool {

void SegmentTable::set_geometry(uint64_t file_size, uint32_t slots_per_segment) {
  slots_per_segment_ = slots_per_segment;
  segments_.resize((file_size - kLogOffset) / kSlotSize / slots_per_segment, {.is_free = true});
  parity_bitmaps_.resize(get_slot_count() / kSlotsPerBitmap + 1);
}

uint64_t SegmentTable::get_free_slot_count() const {
  return (freed_segments_.size() + deallocated_segments_.size() + initial_segments_.size()) *
         slots_per_segment_;
}

void SegmentTable::mark_used(uint32_t first_slot, uint32_t slot_count) {
  for (uint64_t slot = first_slot; slot < uint64_t{first_slot} + slot_count;
       slot += slots_per_segment_ - slot % slots_per_segment_) {
    segments_[slot / slots_per_segment_].is_free = false;
  }
}

bool SegmentTable::decode_used_segments(uint32_t first_segment, ByteSpan bitmap) {
  for (size_t index = 0; index < bitmap.size() * CHAR_BIT; ++index) {
    if ((bitmap[index / CHAR_BIT] >> index % CHAR_BIT & std::byte{1}) == std::byte{0}) continue;
    if (first_segment + index >= segments_.size()) return false;
    segments_[first_segment + index].is_free = false;
  }
  return true;
}

ByteVector SegmentTable::encode_used_segments(uint32_t first_segment, uint32_t max_count) const {
  const size_t count = std::min<size_t>(max_count, segments_.size() - first_segment);
  ByteVector bitmap((count + CHAR_BIT - 1) / CHAR_BIT);
  for (size_t index = 0; index < count; ++index) {
    if (segments_[first_segment + index].is_free) continue;
    bitmap[index / CHAR_BIT] |= std::byte{1} << index % CHAR_BIT;
  }
  return bitmap;
}

Task<> SegmentTable::free_unused_segments() {
  constexpr Duration kSegmentCost = std::chrono::nanoseconds(20);
  constexpr uint32_t kSegmentsPerStep = 4096;
  is_counted_ = true;
  for (uint32_t segment = 0; segment < used_segment_end_;) {
    free_if_unused(segment);
    if (++segment % kSegmentsPerStep != 0) continue;
    co_await scheduler_.acquire_cpu_time(kSegmentsPerStep * kSegmentCost);
  }
}

void SegmentTable::set_keeps_old_segments(bool keeps_old_segments) {
  if (std::exchange(keeps_old_segments_, keeps_old_segments) && !keeps_old_segments &&
      is_counted_) {
    scheduler_.add_task(free_unused_segments());
  }
}

void SegmentTable::flip_parity(uint32_t slot) {
  std::unique_ptr<SlotBitmap>& bitmap = parity_bitmaps_[slot / kSlotsPerBitmap];
  if (bitmap == nullptr) bitmap = std::make_unique<SlotBitmap>();
  (*bitmap)[slot % kSlotsPerBitmap].flip();
}

std::vector<uint32_t> SegmentTable::list_odd_slots(uint32_t segment) const {
  std::vector<uint32_t> slots;
  for (uint32_t offset = 0; offset < slots_per_segment_; ++offset) {
    const uint32_t slot = segment * slots_per_segment_ + offset;
    const SlotBitmap* bitmap = parity_bitmaps_[slot / kSlotsPerBitmap].get();
    if (bitmap != nullptr && (*bitmap)[slot % kSlotsPerBitmap]) slots.push_back(slot);
  }
  return slots;
}

std::optional<std::vector<uint32_t>> SegmentTable::list_live_slots(uint32_t segment) const {
  std::vector<uint32_t> slots = list_odd_slots(segment);
  if (slots.size() != segments_[segment].live_count) return std::nullopt;
  return slots;
}

void SegmentTable::clear_live_count(uint32_t segment) {
  for (const uint32_t slot : list_odd_slots(segment)) flip_parity(slot);
  segments_[segment].live_count = 0;
}

void SegmentTable::add_live_slot(uint32_t slot) {
  flip_parity(slot);
  ++segments_[slot / slots_per_segment_].live_count;
}

void SegmentTable::remove_live_slot(uint32_t slot) {
  flip_parity(slot);
  const uint32_t segment = slot / slots_per_segment_;
  if (--segments_[segment].live_count == 0) free_if_unused(segment);
}

uint32_t SegmentTable::allocate_segment() {
  SYMBLOCK_CHECK(get_free_slot_count() != 0);
  uint32_t segment = 0;
  if (freed_segments_.empty()) {
    segment = *take_deallocated_segment();
  } else {
    segment = freed_segments_.back().segment;
    freed_segments_.pop_back();
  }
  // A replay may restore a deleted volume's extent, whose slots count until it is swept again.
  segments_[segment] = {.allocation_number = ++allocation_count_,
                        .live_count = segments_[segment].live_count};
  used_segment_end_ = std::max(used_segment_end_, segment + 1);
  return segment * slots_per_segment_;
}

void SegmentTable::pin_slot(uint32_t slot, uint64_t sequence) {
  uint64_t& last_sequence = segments_[slot / slots_per_segment_].last_sequence;
  if (sequence > last_sequence && last_sequence <= checkpoint_sequence_.value_or(0)) {
    pinned_segments_.push_back(slot / slots_per_segment_);
  }
  last_sequence = std::max(last_sequence, sequence);
  mark_used(slot, 1);
}

void SegmentTable::abandon_segment(uint32_t first_slot) {
  segments_[first_slot / slots_per_segment_].last_sequence = 0;
  free_if_unused(first_slot / slots_per_segment_);
}

void SegmentTable::release_log(uint64_t checkpoint_sequence) {
  const bool is_opening = !checkpoint_sequence_;
  checkpoint_sequence_ = checkpoint_sequence;
  rejected_count_ = 0;
  if (!is_opening) {
    std::erase_if(pinned_segments_, [&](uint32_t segment) {
      free_if_unused(segment);
      return segments_[segment].last_sequence <= checkpoint_sequence;
    });
    return;
  }
  // Those that still hold disk space have the lowest numbers, and are reused first.
  for (auto segment = static_cast<uint32_t>(segments_.size()); segment-- > 0;) {
    if (segments_[segment].is_free) {
      initial_segments_.push_front(segment);
    } else {
      used_segment_end_ = std::max(used_segment_end_, segment + 1);
    }
  }
}

// The space gained per block read and written, times the square root of the age, all squared. An
// old segment is worth more, because its blocks will not die by themselves.
double SegmentTable::rate_victim(const Segment& segment) const {
  const double live_ratio = static_cast<double>(segment.live_count) / slots_per_segment_;
  const double gain = (1 - live_ratio) / (1 + live_ratio);
  const double age = allocation_count_ - segment.allocation_number + 1.0;
  return gain * gain * age / static_cast<double>(uint64_t{1} << segment.read_failure_count);
}

// In a large file, the best of the next few thousand is nearly as good as the best of all.
std::optional<uint32_t> SegmentTable::choose_victim(uint32_t max_live_count) {
  constexpr uint32_t kWindowSize = 4096;
  std::optional<uint32_t> victim;
  double max_rating = -1;
  for (uint32_t count = 0; count < std::min(used_segment_end_, kWindowSize); ++count) {
    if (++next_candidate_ == used_segment_end_) next_candidate_ = 0;
    const Segment& segment = segments_[next_candidate_];
    if (segment.live_count > max_live_count || !is_collectable(segment)) continue;
    if (const double rating = rate_victim(segment); rating > max_rating) {
      max_rating = rating;
      victim = next_candidate_;
    }
  }
  rejected_count_ = victim ? 0 : rejected_count_ + kWindowSize;
  return victim;
}

std::optional<uint32_t> SegmentTable::take_idle_segment(Timestamp time) {
  if (freed_segments_.empty() || freed_segments_.front().time > time) return std::nullopt;
  const uint32_t segment = freed_segments_.front().segment;
  freed_segments_.pop_front();
  return segment;
}

std::vector<uint32_t> SegmentTable::take_initial_segments(size_t max_count) {
  std::vector<uint32_t> segments;
  while (segments.size() < max_count && !initial_segments_.empty() &&
         (segments.empty() || initial_segments_.front() == segments.back() + 1)) {
    segments.push_back(initial_segments_.front());
    initial_segments_.pop_front();
  }
  return segments;
}

// The lowest are still reused first, which keeps the search for victims short.
void SegmentTable::return_initial_segments(const std::vector<uint32_t>& segments) {
  std::ranges::copy(segments, std::front_inserter(deallocated_segments_));
}

std::optional<uint32_t> SegmentTable::take_deallocated_segment() {
  if (deallocated_segments_.empty()) return_initial_segments(take_initial_segments(1));
  if (deallocated_segments_.empty()) return std::nullopt;
  const uint32_t segment = deallocated_segments_.back();
  deallocated_segments_.pop_back();
  return segment;
}

void SegmentTable::end_collection(uint32_t segment, bool has_read_failed) {
  segments_[segment].is_collecting = false;
  constexpr uint32_t kMaxReadFailureCount = 63;
  if (has_read_failed && segments_[segment].read_failure_count < kMaxReadFailureCount) {
    ++segments_[segment].read_failure_count;
  }
  free_if_unused(segment, !has_read_failed);
}

bool SegmentTable::is_collectable(const Segment& segment) const {
  return !segment.is_free && !segment.is_collecting && is_counted_ && checkpoint_sequence_ &&
         segment.last_sequence <= *checkpoint_sequence_;
}

void SegmentTable::free_if_unused(uint32_t segment, bool is_collected) {
  if (keeps_old_segments_ && segments_[segment].allocation_number == 0 && !is_collected) return;
  if (segments_[segment].live_count != 0 || !is_collectable(segments_[segment])) return;
  segments_[segment].is_free = true;
  return_allocated_segment(segment);
}

}  // namespace symblock::pool
