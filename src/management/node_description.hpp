// The controllers and pool nodes, with their copies and counters.
#pragma once

#include <vector>

#include "management/cluster_status.hpp"
#include "management/description.hpp"

namespace symblock {

// Returns the nodes with `role`, in the natural order of their names.
std::vector<const Node*> list_nodes(const ClusterMap& map, NodeRole role);
// Returns one object for each of them. The metrics of a node that did not answer are 0.
Json describe_nodes(const ClusterStatus& status, NodeRole role);

}  // namespace symblock
