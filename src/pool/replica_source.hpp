// Answers the requests of other replicas. Each handler returns false for a malformed request.
#pragma once

#include "pool/shard_context.hpp"

namespace symblock::pool {

bool handle_compare_request(ShardContext& context, const RequestOrigin& origin, ByteSpan body);
bool handle_fetch_request(ShardContext& context, const RequestOrigin& origin, ByteSpan body);

// Returns the blocks that follow a FetchRequest or a ConfirmRequest, or nothing if one is invalid.
std::optional<std::vector<StoredBlock>> load_requested_blocks(const ShardContext& context,
                                                              ByteSpan input);

}  // namespace symblock::pool
