// Finds the extents of a range that may hold data, with one request per shard instead of one per
// extent. A listing that meets any fault or change lists every extent, so it never waits for one.
#pragma once

#include "cache/shard_cache.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

struct ShardContext;

// Answers a host's kListExtents, by asking every shard that has a home.
void list_volume_extents(ShardContext& context, const ReplyTarget& reply, const IoRequest& request);

// Answers kShardListExtents for the homes of this shard, from its cache and their pool replicas.
void list_shard_extents(ShardContext& context, const ReplyTarget& reply, const IoRequest& request);

}  // namespace symblock
