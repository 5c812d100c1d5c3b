// Selects nodes of a map.
#pragma once

#include <optional>
#include <vector>

#include "map/cluster_map.hpp"

namespace symblock {

// In ascending order.
inline std::vector<NodeId> list_up_node_ids(const ClusterMap& map,
                                            std::optional<NodeRole> role = {}) {
  std::vector<NodeId> ids;
  for (const auto& [id, node] : *map.nodes) {
    if (node.is_up && (!role || node.role == *role)) ids.push_back(id);
  }
  return ids;
}

inline bool is_same_machine(const Node& first, const Node& second) {
  return first.failure_domain == second.failure_domain &&
         first.control_endpoint.host == second.control_endpoint.host;
}

}  // namespace symblock
