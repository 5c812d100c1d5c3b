// Ties the blocks in a cache image to their slot headers. A disk can lose the write of one block
// and keep that of an older image, which may have the same checksum.
#pragma once

#include "base/bytes.hpp"

namespace symblock {

// Stores a hash in the header of each slot with a block. No shard may use `region` meanwhile.
void store_image_hashes(MutableByteSpan region);

// Overwrites each block that matches its checksum but not its hash, so that it is repaired like any
// damaged block. Returns their number.
size_t invalidate_replaced_blocks(MutableByteSpan region);

}  // namespace symblock
