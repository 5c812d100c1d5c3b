#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include "base/bytes.hpp"

namespace symblock {

// As store_bytes, but does not load `destination` into the CPU's cache. `destination` and the size
// are multiples of 16. Other running threads may see the bytes late.
inline void store_non_temporal(std::byte* destination, ByteSpan bytes) {
#ifdef __SSE2__
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(__m128i)) {
    _mm_stream_si128(reinterpret_cast<__m128i*>(destination + offset),
                     _mm_loadu_si128(reinterpret_cast<const __m128i*>(&bytes[offset])));
  }
#else
  store_bytes(destination, bytes);
#endif
}

}  // namespace symblock
