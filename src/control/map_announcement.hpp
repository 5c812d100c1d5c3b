// Decides which node tells which of a new map version. Each node that is told fetches the delta
// from the node that told it, so the nodes are split into groups, each with a relay.
#pragma once

#include <vector>

#include "control/control_context.hpp"

namespace symblock {

// Returns the nodes to which `self`, which is up, announces `map`. They are up too.
std::vector<NodeId> list_announcement_targets(const ClusterMap& map, NodeId self, bool is_proposer);

// Announces the adopted map. `is_proposer` is whether this node has committed a new version.
void send_map_announcements(ControlContext& context, bool is_proposer);

}  // namespace symblock
