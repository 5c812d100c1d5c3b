#pragma once

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "base/types.hpp"

namespace symblock {

// Tags the slots and cells of a region of format version 1. It may be repeated after a kill.
void add_entry_tags(MutableByteSpan region);
// Likewise, for the free entries of a new region or of one of format version 2.
void add_free_entry_tags(MutableByteSpan region);

// Fails, without modifying it, if a shard's region holds what no killed process leaves behind,
// other than one flipped bit per entry. Recovery requires a region that passes. Returns the newest
// map version in which one of its unstored blocks was written.
Result<MapVersion> check_cache_region(MutableByteSpan region);

}  // namespace symblock
