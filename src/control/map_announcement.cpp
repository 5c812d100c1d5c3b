#include "control/map_announcement.hpp"

#include <algorithm>
#include <span>

namespace symblock {
namespace {

constexpr size_t kGroupSize = 16;

}  // namespace

std::vector<NodeId> list_announcement_targets(const ClusterMap& map, NodeId self, bool is_proposer,
                                              bool has_relays) {
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : *map.nodes) {
    if (node.is_up) nodes.push_back(id);
  }
  const size_t group_size = has_relays ? kGroupSize : nodes.size();
  std::vector<NodeId> targets;
  for (size_t first = 0; first < nodes.size(); first += group_size) {
    const auto group = std::span(nodes).subspan(first, std::min(group_size, nodes.size() - first));
    // The role rotates. The group of a relay that has failed learns the version from heartbeats.
    const NodeId relay = group[map.version % group.size()];
    if (!std::ranges::binary_search(group, self)) {
      if (is_proposer) targets.push_back(relay);
    } else if (is_proposer || (has_relays && relay == self)) {
      std::ranges::remove_copy(group, std::back_inserter(targets), self);
    }
  }
  return targets;
}

}  // namespace symblock
