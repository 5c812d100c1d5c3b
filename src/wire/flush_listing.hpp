// The optional payload of a kFlush, with which a volume's sole writer needs only some of the homes.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/types.hpp"

namespace symblock {

inline constexpr size_t kMaxFlushedExtentCount = 32;

// Blocks of one extent. The balancer spreads a hot extent, such as a log's, over many homes.
struct FlushedRange {
  uint64_t first_block = 0;
  uint64_t last_block = 0;

  friend bool operator==(const FlushedRange&, const FlushedRange&) = default;
};
static_assert(sizeof(FlushedRange) == 16);

// Followed by up to kMaxFlushedExtentCount FlushedRanges. Those hold all writes and trims that have
// completed in the session, and that none of its completed flushes has covered.
struct FlushListingHeader {
  // The map version with which the session sent the newest of those flushes.
  MapVersion base_version = 0;
  uint32_t is_candidate = 0;  // The session asks to become the sole writer, unless it is.
};
static_assert(sizeof(FlushListingHeader) == 8);

}  // namespace symblock
