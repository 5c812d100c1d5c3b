// Answers kPoolListExtents.
#pragma once

#include "pool/shard_context.hpp"

namespace symblock::pool {

// Returns false if the request is malformed.
bool handle_extent_listing(ShardContext& context, const RequestOrigin& origin, ByteSpan body);

}  // namespace symblock::pool
