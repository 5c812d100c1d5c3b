// The cyclic order of the controllers' shards, in which neighbors share slices.
#pragma once

#include <vector>

#include "map/cluster_map.hpp"

namespace symblock {

// Returns the partners per shard, half of which are in each direction. With fewer, more records
// share a message, but at least four shards should divide a failed controller's load
// (journal/partner-ring.md).
size_t choose_partner_count(const ClusterMap& map);

// Returns the shards of all controllers in `map`, whether or not they are up, so a failure or a
// drain does not change the order. A new controller only adds its shards. As far as possible,
// neighbors are in different failure domains, so are the two neighbors of a shard, and the shards
// of one controller have their neighbors on different controllers.
std::vector<ShardId> build_partner_ring(const ClusterMap& map);

}  // namespace symblock
