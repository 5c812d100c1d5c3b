// A session's write request IDs and its watermark.
#pragma once

#include <bitset>
#include <cstdint>

#include "base/result.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

class RequestIdWindow {
 public:
  explicit RequestIdWindow(uint64_t size) : size_(size) {
    SYMBLOCK_CHECK(size > 0 && size <= kMaxRequestIdWindow);
  }

  // Returns the lowest unanswered ID, or the next ID if all are answered.
  [[nodiscard]] uint64_t get_watermark() const { return watermark_; }
  [[nodiscard]] bool is_full() const { return next_id_ - watermark_ == size_; }

  uint64_t allocate_id() {
    SYMBLOCK_CHECK(!is_full());
    return next_id_++;
  }

  void mark_answered(uint64_t id) {
    if (id != watermark_) {
      answered_[id % kMaxRequestIdWindow] = true;
      return;
    }
    ++watermark_;
    while (watermark_ != next_id_ && answered_[watermark_ % kMaxRequestIdWindow]) {
      answered_[watermark_++ % kMaxRequestIdWindow] = false;
    }
  }

 private:
  uint64_t size_;
  uint64_t watermark_ = 1;
  uint64_t next_id_ = 1;
  std::bitset<kMaxRequestIdWindow> answered_;  // The answered IDs above the watermark.
};

}  // namespace symblock
