#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/bytes.hpp"

namespace symblock {

inline bool is_within(const std::byte* position, ByteSpan bytes) {
  return reinterpret_cast<uintptr_t>(position) - reinterpret_cast<uintptr_t>(bytes.data()) <
         bytes.size();
}

// A growable array of bytes that, unlike ByteVector, does not initialize them.
class ByteBuffer {
 public:
  ByteBuffer() = default;
  ByteBuffer(ByteBuffer&& other) noexcept { swap(other); }
  ByteBuffer& operator=(ByteBuffer&& other) noexcept {
    ByteBuffer(std::move(other)).swap(*this);
    return *this;
  }
  ~ByteBuffer();

  [[nodiscard]] ByteSpan get_bytes() const { return {data_, size_}; }
  [[nodiscard]] MutableByteSpan get_spare_bytes() { return {data_ + size_, capacity_ - size_}; }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] size_t capacity() const { return capacity_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

  // Returns `size` new, uninitialized bytes. Earlier pointers into the buffer become invalid.
  std::byte* append(size_t size) {
    reserve(size_ + size);
    return data_ + std::exchange(size_, size_ + size);
  }
  // `bytes` may be a prefix of get_spare_bytes.
  void append(ByteSpan bytes) { store_bytes(append(bytes.size()), bytes); }
  void reserve(size_t capacity) {
    if (capacity > capacity_) [[unlikely]] {
      grow(capacity);
    }
  }
  // Keeps the memory.
  void clear() { size_ = 0; }

  void swap(ByteBuffer& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
  }

 private:
  void grow(size_t min_capacity);

  std::byte* data_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

}  // namespace symblock
