// Drains, resumes and removes nodes.
#pragma once

#include <string>
#include <vector>

#include "management/cluster_status.hpp"

namespace symblock {

struct NodeSelection {
  NodeRole role = NodeRole::kController;  // A node of the other role counts as missing.
  std::vector<std::string> names;
};

struct NodeDrain {
  NodeSelection nodes;
  bool returns_at_once = false;
};

// start_drains, and then wait_for_drains.
void drain_nodes(ClusterConnection& connection, const NodeDrain& drain);
void resume_nodes(ClusterConnection& connection, const NodeSelection& nodes);

// Removes a node that is drained or down, and returns its last entry. Throws GuardError if it may
// have the only copy of some data, unless `accept_data_loss`, or if it may still serve hosts,
// unless `is_powered_off`.
Node remove_node(ClusterConnection& connection, NodeRole role, const std::string& name,
                 bool accept_data_loss, bool is_powered_off);

// Marks the nodes as draining, in order. Throws CommandError at the first that is refused, or
// beforehand if the remaining pool nodes lack the space.
void start_drains(ClusterConnection& connection, const std::vector<std::string>& names);

// Returns once the nodes have no copies, and reports the progress. Throws CommandError if one of
// them is resumed, or after a minute without progress.
void wait_for_drains(ClusterConnection& connection, const std::vector<std::string>& names);

// Throws CommandError if the replicas would nearly fill the pool nodes other than `names`, which
// would make hosts' writes fail.
void check_pool_space(const ClusterStatus& status, const std::vector<std::string>& names);

}  // namespace symblock
