// What `controller`, `pool` and `status` share: the table of nodes and the verbs of both roles.
#pragma once

#include "cli/command.hpp"
#include "management/cluster_status.hpp"
#include "management/output.hpp"

namespace symblock {

// Returns the nodes with `role`, in the natural order of their names.
std::vector<const Node*> list_nodes(const ClusterMap& map, NodeRole role);
// Returns one object for each of them. The metrics of a node that did not answer are 0.
Json describe_nodes(const ClusterStatus& status, NodeRole role);
std::vector<Column> get_node_columns(NodeRole role);

void add_node_commands(CLI::App& noun, NodeRole role, CommandOptions& client);

}  // namespace symblock
