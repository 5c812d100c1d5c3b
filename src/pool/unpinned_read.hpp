// Reads of slots whose segment may be reused meanwhile. Such a read can return the old header with
// the new data, which a slot without a hash does not reveal if both blocks have the same checksum.
#pragma once

#include "pool/pool_store.hpp"

namespace symblock::pool {

// As BlockReader::read_blocks, for slots that are live at the call. A reused one reads as corrupt.
Task<int> read_live_slots(PoolStore& store, File& file, std::span<const StoredBlock> blocks,
                          BlockReader& reader);

// Likewise, for slots that may have been reused before the call too. Their extents are resident.
Task<int> read_possibly_dead_slots(PoolStore& store, File& file,
                                   std::span<const StoredBlock> blocks, BlockReader& reader);

}  // namespace symblock::pool
