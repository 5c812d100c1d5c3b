// Decides which node tells which of a new map version. Each node that is told fetches the delta
// from the node that told it, so a large cluster is split into groups, each with a relay.
#pragma once

#include <vector>

#include "map/cluster_map.hpp"

namespace symblock {

// Returns the nodes to which `self`, which is up, announces `map`. They are up too.
std::vector<NodeId> list_announcement_targets(const ClusterMap& map, NodeId self, bool is_proposer,
                                              bool has_relays);

}  // namespace symblock
