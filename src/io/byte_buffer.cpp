#include "io/byte_buffer.hpp"

#include <algorithm>
#include <cstdlib>

#include "base/result.hpp"

namespace symblock {

ByteBuffer::~ByteBuffer() { std::free(data_); }

void ByteBuffer::grow(size_t min_capacity) {
  capacity_ = std::max(min_capacity, 2 * capacity_);
  // realloc moves a large buffer by remapping its pages instead of copying them.
  void* memory = std::realloc(data_, capacity_);
  SYMBLOCK_CHECK(memory != nullptr);
  data_ = static_cast<std::byte*>(memory);
}

}  // namespace symblock
