// One window of a session's write request IDs, and its watermark.
#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "base/result.hpp"
#include "block/request_id.hpp"

namespace symblock {

class RequestIdWindow {
 public:
  RequestIdWindow(uint32_t index, uint64_t size)
      : size_(size), watermark_(get_first_request_id(index)), answered_(std::bit_ceil(size)) {
    SYMBLOCK_CHECK(size > 0 && size <= get_window_size(index));
  }

  // Returns the lowest unanswered ID, or the next ID if all are answered.
  [[nodiscard]] uint64_t get_watermark() const { return watermark_; }
  [[nodiscard]] bool is_empty() const { return next_id_ == watermark_; }
  [[nodiscard]] bool is_full() const { return next_id_ - watermark_ == size_; }

  uint64_t allocate_id() {
    SYMBLOCK_CHECK(!is_full());
    return next_id_++;
  }

  void mark_answered(uint64_t id) {
    const uint64_t mask = answered_.size() - 1;
    if (id != watermark_) {
      answered_[id & mask] = true;
      return;
    }
    ++watermark_;
    while (!is_empty() && answered_[watermark_ & mask]) answered_[watermark_++ & mask] = false;
  }

 private:
  uint64_t size_;
  uint64_t watermark_;
  uint64_t next_id_ = watermark_;
  std::vector<bool> answered_;  // The answered IDs above the watermark.
};

}  // namespace symblock
