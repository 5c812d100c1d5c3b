// Recovers from damage that no copy of a block repairs. The map marks the replica as rolled back,
// so it keeps its blocks, and catches up from the other replicas.
#pragma once

#include "pool/shard_context.hpp"

namespace symblock::pool {

// `markers` are those of the replica of `shard`. Returns false, and proposes nothing, if that
// replica may have the only copy of a write.
bool propose_distrust(ShardContext& context, uint32_t base_index, ShardId shard,
                      const ShutdownMarkers& markers);

void distrust_replicas_with_lost_pages(ShardContext& context);

}  // namespace symblock::pool
