// The rules of ClusterSettings::cluster_version: every node in the map supports it.
#pragma once

#include <string>
#include <vector>

#include "map/map_editor.hpp"

namespace symblock {

// Fails with EPROTO unless the process `node` supports `cluster_version`.
Result<void> check_node_version(const Node& node, uint32_t cluster_version);

// Returns the nodes, up or down, whose last admitted process does not support `cluster_version`.
std::vector<std::string> list_older_nodes(const ClusterMap& map, uint32_t cluster_version);

// Changes nothing if the map has reached `cluster_version`. Fails with EBUSY if a node lacks it.
Result<void> raise_cluster_version(MapEditor& editor, uint32_t cluster_version);

}  // namespace symblock
