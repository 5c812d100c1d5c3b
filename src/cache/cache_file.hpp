// The layout of a controller's cache memory: a header, then one equal region per shard.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace symblock {

// Version 1 has only one watermark per session, and no entry tags. Version 2 has none in free
// entries.
inline constexpr uint32_t kCacheFormatVersion = 4;

struct CacheIdentity {
  uint64_t cluster_id = 0;
  uint64_t cache_id = 0;
  uint32_t shard_count = 0;
};

// Restores the header's constant fields from their copy. Returns whether they were damaged. The
// functions below use that copy too.
bool repair_cache_header(MutableByteSpan first_block);

bool is_cache_formatted(ByteSpan first_block);
// Fails unless the cache is unformatted or has a format version that this release reads.
Result<void> check_cache_format(ByteSpan first_block);

// Returns 0 unless the cache is formatted.
uint64_t get_cache_id(ByteSpan first_block);

// Formats `memory` with `identity` if it is unformatted, in which case it must be all zeros, and
// returns the stored identity. Converts an older format version. Fails for an unknown one, and for
// another cluster, size or shard count.
Result<CacheIdentity> open_cache_memory(MutableByteSpan memory, const CacheIdentity& identity);

MutableByteSpan get_shard_region(MutableByteSpan memory, uint32_t shard_count,
                                 uint32_t shard_index);

}  // namespace symblock
