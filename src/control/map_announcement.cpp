#include "control/map_announcement.hpp"

#include <algorithm>
#include <cmath>
#include <span>

namespace symblock {
namespace {

constexpr size_t kMinGroupSize = 16;

}  // namespace

std::vector<NodeId> list_announcement_targets(const ClusterMap& map, NodeId self,
                                              bool is_proposer) {
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : *map.nodes) {
    if (node.is_up) nodes.push_back(id);
  }
  // The square root minimizes the targets of the proposer, who is in one group and tells all
  // others.
  const size_t group_size = std::max(kMinGroupSize, static_cast<size_t>(std::sqrt(nodes.size())));
  std::vector<NodeId> targets;
  for (size_t first = 0; first < nodes.size(); first += group_size) {
    const auto group = std::span(nodes).subspan(first, std::min(group_size, nodes.size() - first));
    // The role rotates. The group of a relay that has failed learns the version from heartbeats.
    const NodeId relay = group[map.version % group.size()];
    if (!std::ranges::binary_search(group, self)) {
      if (is_proposer) targets.push_back(relay);
    } else if (is_proposer || (relay == self && group.size() != nodes.size())) {
      std::ranges::remove_copy(group, std::back_inserter(targets), self);
    }
  }
  return targets;
}

void send_map_announcements(ControlContext& context, bool is_proposer) {
  const ClusterMap& map = *context.get_map();
  const NodeId self = context.get_admitted_id(map);
  if (self != 0) {
    for (const NodeId id : list_announcement_targets(map, self, is_proposer)) {
      context.messenger.announce_map(context.get_channel(id));
    }
  }
  if (!is_proposer) return;
  // An evicted node is told too if it is connected, and an evicted proposer cannot connect.
  for (const auto& [id, node] : *map.nodes) {
    Channel* channel = node.is_up && self != 0 ? nullptr : context.find_channel(id);
    if (channel != nullptr) context.messenger.announce_map(*channel);
  }
}

}  // namespace symblock
