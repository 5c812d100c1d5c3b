// Memory for receive buffers of equal size, which is allocated in advance and in huge pages.
#pragma once

#include <cstdint>
#include <utility>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace symblock {

class BufferMapping {
 public:
  // The buffers follow `header_size` bytes, which start at a page boundary.
  static Result<BufferMapping> create(size_t header_size, uint32_t count, uint32_t buffer_size);
  BufferMapping(BufferMapping&& other) noexcept
      : bytes_(std::exchange(other.bytes_, {})),
        header_size_(other.header_size_),
        stride_(other.stride_) {}
  ~BufferMapping();

  [[nodiscard]] std::byte* get_header() const { return bytes_.data(); }
  [[nodiscard]] std::byte* get_buffer(size_t index) const {
    return bytes_.data() + header_size_ + index * stride_;
  }

 private:
  BufferMapping(MutableByteSpan bytes, size_t header_size, size_t stride)
      : bytes_(bytes), header_size_(header_size), stride_(stride) {}

  MutableByteSpan bytes_;
  size_t header_size_;
  size_t stride_;
};

}  // namespace symblock
