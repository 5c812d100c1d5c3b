#include "cache/cache_file.hpp"

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstddef>

#include "base/types.hpp"
#include "cache/cache_check.hpp"
#include "cache/entry_tag.hpp"
#include "cache/header_copy.hpp"

namespace symblock {
namespace {

constexpr uint64_t kCacheMagic = 0x45484341'434d5953;  // "SYMCACHE"

struct CacheHeader {
  uint64_t magic = 0;
  uint32_t format_version = 0;
  uint32_t shard_count = 0;
  uint64_t cluster_id = 0;
  uint64_t cache_id = 0;
  uint64_t size = 0;
  uint64_t tag_marker = UINT64_MAX;  // 0 until all used entries have tags.
  uint64_t free_tag_marker = 0;      // Likewise for the free ones.
};
static_assert(sizeof(CacheHeader) == kIdentityPart.size);

// Returns no bytes for a header that a later release may have written without updating the copy.
ByteSpan get_identity_copy(ByteSpan first_block) {
  const auto header = load_value<CacheHeader>(first_block.data());
  const bool is_later = header.magic == kCacheMagic && header.format_version <= UINT8_MAX &&
                        header.format_version > kCacheFormatVersion &&
                        std::popcount(header.format_version ^ kCacheFormatVersion) > 2;
  return is_later ? ByteSpan() : get_header_copy(first_block, kIdentityPart);
}

CacheHeader load_header(ByteSpan first_block) {
  const ByteSpan copy = get_identity_copy(first_block);
  return load_value<CacheHeader>(copy.empty() ? first_block.data() : copy.data());
}

}  // namespace

bool repair_cache_header(MutableByteSpan first_block) {
  const ByteSpan copy = get_identity_copy(first_block);
  if (std::ranges::equal(copy, first_block.first(copy.size()))) return false;
  store_bytes(first_block.data(), copy);
  return true;
}

bool is_cache_formatted(ByteSpan first_block) { return load_header(first_block).magic != 0; }

Result<void> check_cache_format(ByteSpan first_block) {
  const CacheHeader header = load_header(first_block);
  if (!is_cache_formatted(first_block)) return {};
  if (header.magic != kCacheMagic) return make_error(EINVAL, "the file is not a symblock cache");
  if (header.format_version >= 1 && header.format_version <= kCacheFormatVersion) return {};
  return make_error(EINVAL, "the cache has format version {}, but this release reads only 1 to {}",
                    header.format_version, kCacheFormatVersion);
}

uint64_t get_cache_id(ByteSpan first_block) {
  const CacheHeader header = load_header(first_block);
  return header.magic == kCacheMagic ? header.cache_id : 0;
}

Result<CacheIdentity> open_cache_memory(MutableByteSpan memory, const CacheIdentity& identity) {
  if (identity.shard_count == 0 || memory.size() / identity.shard_count < 16 * size_t{kBlockSize}) {
    return make_error(EINVAL, "a cache of {} bytes is too small for {} shards", memory.size(),
                      identity.shard_count);
  }
  if (auto checked = check_cache_format(memory); !checked) return tl::unexpected(checked.error());
  if (!is_cache_formatted(memory)) {
    store_value(memory.data(), CacheHeader{0, kCacheFormatVersion, identity.shard_count,
                                           identity.cluster_id, identity.cache_id, memory.size()});
    order_stores();
    store_value(memory.data(), kCacheMagic);
  }
  repair_cache_header(memory);
  const auto header = load_value<CacheHeader>(memory.data());
  if (header.cluster_id != identity.cluster_id) {
    return make_error(EINVAL, "the cache belongs to cluster {:016x}, not to {:016x}",
                      header.cluster_id, identity.cluster_id);
  }
  if (header.shard_count != identity.shard_count || header.size != memory.size()) {
    return make_error(EINVAL,
                      "the cache has {} shards and {} bytes, but the configuration has {} shards "
                      "and {} bytes; drain the controller and delete its cache to change them",
                      header.shard_count, header.size, identity.shard_count, memory.size());
  }
  static_assert(kCacheFormatVersion == 4,
                "a start must not convert to a later format before the map's cluster_version "
                "allows it: see docs/stored-formats.md");
  if (header.format_version != kCacheFormatVersion) {
    store_value(memory.data() + offsetof(CacheHeader, format_version), kCacheFormatVersion);
    order_stores();
  }
  const auto convert_regions = [&](size_t marker_offset, void (*convert_region)(MutableByteSpan)) {
    // The majority of the bits decides, so that a flipped one changes nothing.
    if (std::popcount(load_value<uint64_t>(&memory[marker_offset])) >= 32) return;
    for (uint32_t index = 0; index < header.shard_count; ++index) {
      convert_region(get_shard_region(memory, header.shard_count, index));
    }
    store_value(&memory[marker_offset], UINT64_MAX);
    order_stores();
  };
  convert_regions(offsetof(CacheHeader, tag_marker), add_entry_tags);
  convert_regions(offsetof(CacheHeader, free_tag_marker), add_free_entry_tags);
  store_header_copy(memory, kIdentityPart);
  return CacheIdentity{header.cluster_id, header.cache_id, header.shard_count};
}

MutableByteSpan get_shard_region(MutableByteSpan memory, uint32_t shard_count,
                                 uint32_t shard_index) {
  const size_t region_size = (memory.size() / kBlockSize - 1) / shard_count * kBlockSize;
  return memory.subspan(kBlockSize + shard_index * region_size, region_size);
}

}  // namespace symblock
