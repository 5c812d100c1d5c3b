// Cuts a byte stream into segments, keeps them until they are acknowledged, detects their loss, and
// limits how many are in flight.
#pragma once

#include <chrono>
#include <deque>
#include <vector>

#include "base/types.hpp"
#include "io/byte_buffer.hpp"
#include "wire/segment_packet.hpp"

namespace symblock {

class SegmentSender {
 public:
  struct Segment {
    uint64_t number = 0;
    uint64_t stamp = 0;  // Of its last transmission.
    ByteSpan payload;    // Valid until the next append_bytes.
    SegmentBlockBytes block_bytes;
  };

  enum class AckResult : uint8_t {
    kInvalid,  // It covers something that was never sent.
    kNoProgress,
    kProgress,  // A segment has arrived, or the peer has answered and lacks no datagram.
  };

  // Returns `size` uninitialized bytes at the end of the stream.
  std::byte* append_bytes(size_t size);
  // Lets the segments' checksums omit `bytes`, which have checksums of their own. Has no effect
  // unless they are unsent and end the stream.
  void mark_block_bytes(ByteSpan bytes);
  [[nodiscard]] size_t get_unsent_size() const { return get_end_offset() - unsent_offset_; }
  [[nodiscard]] bool has_segments_in_flight() const { return !in_flight_.empty(); }
  [[nodiscard]] bool has_arrived(uint64_t number) const { return last_ack_.has_segment(number); }
  [[nodiscard]] bool is_idle() const { return in_flight_.empty() && get_unsent_size() == 0; }
  [[nodiscard]] Duration get_round_trip_time() const { return round_trip_time_; }
  uint64_t allocate_stamp(Timestamp now);

  AckResult handle_ack(const SegmentAck& ack, Timestamp now);
  // Returns the next segment that counts as lost, because a later packet has arrived.
  std::optional<Segment> take_lost_segment(Timestamp now);
  // Returns nothing if there are no unsent bytes, or if the window is full.
  std::optional<Segment> take_new_segment(size_t max_size, Timestamp now);
  // For a reliable carrier. Returns, and forgets, the next segment that the peer may lack.
  std::optional<Segment> take_remaining_segment();
  // For an empty segment on a reliable carrier. Requires is_idle.
  uint64_t allocate_number();

 private:
  static constexpr size_t kMinWindow = 16;
  static constexpr size_t kInitialWindow = 64;
  // The window grows by one segment per this many that arrive, and shrinks by one per lost segment.
  static constexpr size_t kWindowScale = 16;

  struct SentSegment {
    uint64_t number = 0;
    uint64_t stamp = 0;
    uint64_t offset = 0;
    size_t size = 0;
    SegmentBlockBytes block_bytes;
  };

  struct StreamRange {
    uint64_t offset = 0;
    uint64_t end_offset = 0;
  };

  [[nodiscard]] uint64_t get_end_offset() const { return buffer_offset_ + buffer_.size(); }
  [[nodiscard]] Segment describe_segment(const SentSegment& segment) const;
  SentSegment cut_segment(size_t max_size);

  ByteBuffer buffer_;
  ByteBuffer spare_buffer_;
  uint64_t buffer_offset_ = 0;  // Offsets count from the start of the stream.
  uint64_t unsent_offset_ = 0;
  std::deque<StreamRange> block_ranges_;  // Those of mark_block_bytes that are not wholly sent.
  std::vector<SentSegment> in_flight_;    // In ascending order.
  uint64_t next_number_ = 0;
  uint64_t last_stamp_ = 0;
  SegmentAck last_ack_;
  Duration round_trip_time_{};  // Smoothed. It includes the peer's delay of acknowledgements.
  size_t scaled_window_ = kInitialWindow * kWindowScale;
};

}  // namespace symblock
