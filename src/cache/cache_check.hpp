#pragma once

#include <functional>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "base/types.hpp"
#include "cache/entry_tag.hpp"

namespace symblock {

// Tags the slots and cells of a region of format version 1. It may be repeated after a kill.
void add_entry_tags(MutableByteSpan region);
// Likewise, for the free entries of a new region or of one of format version 2.
void add_free_entry_tags(MutableByteSpan region);

// Fails, without modifying it, if a shard's region holds what no killed process leaves behind,
// other than one flipped bit per entry. Recovery requires a region that passes. Returns the newest
// map version in which one of its unstored blocks was written.
Result<MapVersion> check_cache_region(MutableByteSpan region);

// Makes a region pass check_cache_region, unless it has an intact entry of an unknown kind.
// Corrects two flipped bits in a slot header, and frees each entry that it cannot correct. Calls
// `record_loss` before it frees the first, because the cache then lacks acknowledged writes.
DamageCounts salvage_cache_region(MutableByteSpan region, const std::function<void()>& record_loss);

// Whether `bytes`, which start at a block of a cache file, have the header of a slot with cells.
// Every cache with data has one.
bool has_cell_page_header(ByteSpan bytes);

}  // namespace symblock
