// Selects the blocks that a kPoolRead returns: those of a volume, of a snapshot, or their changes.
#pragma once

#include "pool/shard_context.hpp"

namespace symblock::pool {

bool is_valid_read_request(const PoolReadRequest& request);
// Loads as much of the extent `id` as list_read_blocks needs.
Task<bool> load_read_extent(PageLoader& loader, const ExtentId& id, const PoolReadRequest& request);
// The replica is in sync. With a base_cut_version, `blocks` also gets tombstones.
PoolStatus list_read_blocks(const ShardContext& context, const ExtentId& id,
                            const PoolReadRequest& request, std::vector<StoredBlock>& blocks);
// Returns the extent's blocks with neither data nor a tombstone, in the volume or in its snapshot
// with `cut_version`. Requires kOk from list_read_blocks.
BlockBitmap list_absent_blocks(const ShardContext& context, const ExtentId& id,
                               MapVersion cut_version);

}  // namespace symblock::pool
