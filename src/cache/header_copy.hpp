// The checksummed second copies of the parts of a cache's header.
#pragma once

#include "base/bytes.hpp"
#include "base/checksum.hpp"
#include "cache/entry_tag.hpp"

namespace symblock {

struct HeaderPart {
  size_t offset;
  size_t size;
  size_t copy_offset;  // The copy is followed by its checksum.
};

inline constexpr size_t kHeaderCopiesOffset = 512;
inline constexpr HeaderPart kIdentityPart{0, 56, kHeaderCopiesOffset};
inline constexpr HeaderPart kHistoryPart{64, 80, kHeaderCopiesOffset + 64};

// Returns no bytes if the copy is missing or damaged.
inline ByteSpan get_header_copy(ByteSpan header, HeaderPart part) {
  const ByteSpan copy = header.subspan(part.copy_offset, part.size);
  const auto checksum = load_value<uint32_t>(&header[part.copy_offset + part.size]);
  return compute_checksum(copy) == checksum ? copy : ByteSpan();
}

inline void store_header_copy(MutableByteSpan header, HeaderPart part) {
  const ByteSpan bytes = header.subspan(part.offset, part.size);
  order_stores();
  store_value(store_bytes(&header[part.copy_offset], bytes), compute_checksum(bytes));
  order_stores();
}

}  // namespace symblock
