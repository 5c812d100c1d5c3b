#include "wire/segment_sender.hpp"

#include <algorithm>

#include "base/result.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxReliableSegmentSize = size_t{1} << 20;
constexpr size_t kMaxRetainedCapacity = size_t{1} << 20;
// Unneeded bytes are removed once they are this many times the rest, which is then copied.
constexpr size_t kCompactionFactor = 8;

}  // namespace

std::byte* SegmentSender::append_bytes(size_t size) {
  const uint64_t first_offset = in_flight_.empty() ? unsent_offset_ : in_flight_.front().offset;
  const size_t unneeded_size = first_offset - buffer_offset_;
  if (unneeded_size > kCompactionFactor * (buffer_.size() - unneeded_size)) {
    spare_buffer_.append(buffer_.get_bytes().subspan(unneeded_size));
    buffer_.swap(spare_buffer_);
    buffer_offset_ = first_offset;
    spare_buffer_.clear();
    if (spare_buffer_.capacity() > kMaxRetainedCapacity) spare_buffer_ = {};
  }
  return buffer_.append(size);
}

void SegmentSender::mark_block_bytes(ByteSpan bytes) {
  if (bytes.size() > get_unsent_size() ||
      buffer_.get_bytes().last(bytes.size()).data() != bytes.data()) {
    return;
  }
  block_ranges_.push_back({get_end_offset() - bytes.size(), get_end_offset()});
}

uint64_t SegmentSender::allocate_stamp(Timestamp now) {
  last_stamp_ = std::max<uint64_t>(last_stamp_ + 1, now.count());
  return last_stamp_;
}

SegmentSender::AckResult SegmentSender::handle_ack(const SegmentAck& ack, Timestamp now) {
  if (ack.next_number > next_number_ || ack.echoed_stamp > last_stamp_) return AckResult::kInvalid;
  if (ack == last_ack_) return AckResult::kNoProgress;
  const size_t arrived_count = std::erase_if(
      in_flight_, [&](const SentSegment& segment) { return ack.has_segment(segment.number); });
  scaled_window_ = std::min(scaled_window_ + arrived_count, kMaxSegmentWindow * kWindowScale);
  const bool is_answer = ack.echoed_stamp > last_ack_.echoed_stamp;
  if (is_answer) {
    const Duration sample = std::max(now - Timestamp(ack.echoed_stamp), Duration::zero());
    round_trip_time_ += (sample - round_trip_time_) / (last_ack_.echoed_stamp == 0 ? 1 : 8);
  }
  last_ack_ = ack;
  return arrived_count != 0 || (is_answer && in_flight_.empty()) ? AckResult::kProgress
                                                                 : AckResult::kNoProgress;
}

std::optional<SegmentSender::Segment> SegmentSender::take_lost_segment(Timestamp now) {
  const auto segment = std::ranges::find_if(in_flight_, [this](const SentSegment& entry) {
    return entry.stamp < last_ack_.echoed_stamp;
  });
  if (segment == in_flight_.end()) return std::nullopt;
  scaled_window_ = std::max(scaled_window_ - kWindowScale, kMinWindow * kWindowScale);
  segment->stamp = allocate_stamp(now);
  return describe_segment(*segment);
}

std::optional<SegmentSender::Segment> SegmentSender::take_new_segment(size_t max_size,
                                                                      Timestamp now) {
  if (get_unsent_size() == 0 || in_flight_.size() >= scaled_window_ / kWindowScale ||
      next_number_ >= last_ack_.next_number + kMaxSegmentWindow) {
    return std::nullopt;
  }
  SentSegment& segment = in_flight_.emplace_back(cut_segment(max_size));
  segment.stamp = allocate_stamp(now);
  return describe_segment(segment);
}

std::optional<SegmentSender::Segment> SegmentSender::take_remaining_segment() {
  if (is_idle()) return std::nullopt;
  if (in_flight_.empty()) return describe_segment(cut_segment(kMaxReliableSegmentSize));
  const Segment segment = describe_segment(in_flight_.front());
  in_flight_.erase(in_flight_.begin());
  return segment;
}

uint64_t SegmentSender::allocate_number() {
  SYMBLOCK_CHECK(is_idle());
  return next_number_++;
}

SegmentSender::Segment SegmentSender::describe_segment(const SentSegment& segment) const {
  return {segment.number, segment.stamp,
          buffer_.get_bytes().subspan(segment.offset - buffer_offset_, segment.size),
          segment.block_bytes};
}

SegmentSender::SentSegment SegmentSender::cut_segment(size_t max_size) {
  SentSegment segment{.number = next_number_++,
                      .offset = unsent_offset_,
                      .size = std::min(max_size, get_unsent_size())};
  unsent_offset_ += segment.size;
  while (!block_ranges_.empty() && block_ranges_.front().offset < unsent_offset_) {
    const auto [offset, end_offset] = block_ranges_.front();
    if (offset <= segment.offset) {
      segment.block_bytes.head_count = std::min(end_offset, unsent_offset_) - segment.offset;
    } else if (end_offset >= unsent_offset_) {
      segment.block_bytes.tail_count = unsent_offset_ - offset;
    }
    if (end_offset > unsent_offset_) break;
    block_ranges_.pop_front();
  }
  return segment;
}

}  // namespace symblock
