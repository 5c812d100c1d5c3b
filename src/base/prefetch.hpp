#pragma once

#include <cstddef>

namespace symblock {

// Starts loading all of `*object` into the CPU's cache. `object` may be null.
template <typename Object>
void prefetch_object(const Object* object) {
  constexpr size_t kCacheLineSize = 64;
  if (object == nullptr) return;
  for (size_t offset = 0; offset < sizeof(Object); offset += kCacheLineSize) {
    __builtin_prefetch(reinterpret_cast<const std::byte*>(object) + offset);
  }
}

}  // namespace symblock
