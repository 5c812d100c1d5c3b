#include "io/byte_buffer.hpp"

#include <algorithm>
#include <cstdlib>
#include <new>

namespace symblock {

ByteBuffer::~ByteBuffer() { std::free(data_); }

void ByteBuffer::grow(size_t min_capacity) {
  const size_t capacity = std::max(min_capacity, 2 * capacity_);
  // realloc moves a large buffer by remapping its pages instead of copying them.
  void* memory = std::realloc(data_, capacity);
  if (memory == nullptr) {
    if (const std::new_handler handler = std::get_new_handler()) handler();
    throw std::bad_alloc();
  }
  capacity_ = capacity;
  data_ = static_cast<std::byte*>(memory);
}

}  // namespace symblock
