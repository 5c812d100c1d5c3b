#pragma once

#include <cstddef>
#include <cstdint>

namespace symblock {

// A batch runs each stage on all of its messages in turn, so that their cache misses overlap.
enum class PrefetchStage : uint8_t {
  kEntries,  // Loads what the message's fields address directly.
  kObjects,  // Loads what those entries point to.
};

// Starts loading the bytes from `begin` to `end`, at least one, into the CPU's cache. A
// `kLocality` of 2 loads them only into its second level, which allows more concurrent misses.
template <int kLocality = 3>
void prefetch_range(const void* begin, const void* end) {
  constexpr ptrdiff_t kCacheLineSize = 64;
  const auto* bytes = static_cast<const std::byte*>(begin);
  const ptrdiff_t size = static_cast<const std::byte*>(end) - bytes;
  for (ptrdiff_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(bytes + offset, 0, kLocality);
    // GCC may otherwise delete a loop or a function that only prefetches.
    asm volatile("");
  }
  __builtin_prefetch(bytes + size - 1, 0, kLocality);
}

// Starts loading all of `*object`, which may be null.
template <typename Object>
void prefetch_object(const Object* object) {
  if (object != nullptr) prefetch_range(object, object + 1);  // NOLINT(*-multi-level-*)
}

}  // namespace symblock
