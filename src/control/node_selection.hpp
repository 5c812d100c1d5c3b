// Lists the IDs of the nodes that are up, in ascending order.
#pragma once

#include <optional>
#include <vector>

#include "map/cluster_map.hpp"

namespace symblock {

inline std::vector<NodeId> list_up_node_ids(const ClusterMap& map,
                                            std::optional<NodeRole> role = {}) {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : *map.nodes) {
    if (node.is_up && (!role || node.role == *role)) ids.push_back(id);
  }
  return ids;
}

}  // namespace symblock
