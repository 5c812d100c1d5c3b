// The cyclic order of the controllers' shards, in which neighbors share slices.
#pragma once

#include <vector>

#include "map/cluster_map.hpp"

namespace symblock {

// Half of them are in each direction. They divide a failed shard's load, and fewer would let more
// records share a message (journal/takeover-overload.md).
inline constexpr size_t kPartnerCount = 4;

// Returns the shards of all controllers in `map`, whether or not they are up, so a failure or a
// drain does not change the order. A new controller only adds its shards. As far as possible,
// neighbors are in different failure domains, so are the two neighbors of a shard, and the shards
// of one controller have their neighbors on different controllers.
std::vector<ShardId> build_partner_ring(const ClusterMap& map);

}  // namespace symblock
