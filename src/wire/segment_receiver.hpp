// Puts segments in order, and passes each on exactly once.
#pragma once

#include <map>

#include "base/test_hooks.hpp"
#include "wire/segment_packet.hpp"

namespace symblock {

class SegmentReceiver {
 public:
  [[nodiscard]] uint64_t get_next_number() const { return next_number_; }
  [[nodiscard]] bool has_gap() const { return !early_segments_.empty(); }
  [[nodiscard]] SegmentAck make_ack(uint64_t echoed_stamp) const {
    SegmentAck ack{next_number_, echoed_stamp};
    for (const auto& [number, payload] : early_segments_) ack.add_segment(number);
    return ack;
  }

  // Calls `deliver(ByteSpan)` for each payload that is now in order. Returns false, without any
  // effect, if the segment has arrived before or is beyond the window.
  bool add_segment(uint64_t number, ByteSpan payload, const auto& deliver) {
    if (number < next_number_ || number - next_number_ >= kMaxSegmentWindow) return false;
    if (number != next_number_) {
      record_probe("segment.out_of_order");
      return early_segments_.try_emplace(number, payload.begin(), payload.end()).second;
    }
    ++next_number_;
    deliver(payload);
    while (const auto entry = early_segments_.extract(next_number_)) {
      ++next_number_;
      deliver(entry.mapped());
    }
    return true;
  }

 private:
  uint64_t next_number_ = 0;
  std::map<uint64_t, ByteVector> early_segments_;
};

}  // namespace symblock
