// The buffers from which the kernel chooses for each receive. It cycles through all that it has, so
// it gets only as many as the load needs, and those stay in the processor's cache.
#pragma once

#include <liburing.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "io/buffer_mapping.hpp"

namespace symblock {

class ReceiveBuffers {
 public:
  static Result<std::unique_ptr<ReceiveBuffers>> create(uint32_t max_count, uint32_t size);

  [[nodiscard]] io_uring_buf_reg get_registration() const;
  [[nodiscard]] uint32_t get_max_count() const { return max_count_; }
  [[nodiscard]] MutableByteSpan get_bytes(uint16_t buffer_id, size_t size) const {
    return {mapping_.get_buffer(buffer_id), size};
  }

  // The kernel has filled the buffer, and its contents are no longer needed.
  void release_buffer(uint16_t buffer_id);
  // `is_starved` tells whether a receive of the batch has found no buffer.
  void finish_batch(bool is_starved);

 private:
  ReceiveBuffers(BufferMapping mapping, uint32_t max_count, uint32_t size);
  void provide_buffers();

  BufferMapping mapping_;  // The kernel's ring, and then the buffers.
  uint32_t max_count_;
  uint32_t size_;
  std::vector<uint16_t> spare_ids_;  // The last one was used most recently.
  uint32_t target_count_;            // The number of buffers that are not spare.
  uint32_t released_count_ = 0;      // In this batch.
  uint32_t small_batch_count_ = 0;
  uint16_t ring_tail_ = 0;
};

}  // namespace symblock
