#include "base/bytes.hpp"

namespace symblock {

// Not inline: for a constant size GCC emits `rep movsq`, which is slower than the C library's copy
// (journal/request-path.md).
std::byte* store_bytes(std::byte* destination, ByteSpan bytes) {
  if (!bytes.empty() && bytes.data() != destination) {
    std::memcpy(destination, bytes.data(), bytes.size());
  }
  return destination + bytes.size();
}

}  // namespace symblock
