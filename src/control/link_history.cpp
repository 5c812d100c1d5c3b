#include "control/link_history.hpp"

#include <algorithm>
#include <set>
#include <string_view>

namespace symblock {
namespace {

using MachineKey = std::pair<std::string_view, std::string_view>;

// In a local cluster all nodes share an address, and each stands for a machine of its own.
MachineKey get_machine_key(const Node& node) {
  return {node.failure_domain, node.control_endpoint.host};
}

std::set<MachineKey> list_machines(const ClusterMap& map,
                                   const std::map<NodeId, Timestamp>& times) {
  std::set<MachineKey> machines;
  for (const auto& [id, time] : times) {
    if (const Node* node = map.find_node(id)) machines.insert(get_machine_key(*node));
  }
  return machines;
}

}  // namespace

void LinkHistory::record_evictions(const ClusterMap& previous, const ClusterMap& map, NodeId self,
                                   Timestamp now) {
  for (const auto& [id, node] : *map.nodes) {
    if (node.is_up || !previous.is_node_up(id)) continue;
    eviction_times_.emplace(id, now);
    // The peer's failure explains its link, unless it was evicted because of that link.
    if (node.unreachable_peer != self) late_link_times_.erase(id);
  }
}

void LinkHistory::erase_before(Timestamp time) {
  const auto is_expired = [time](const auto& entry) { return entry.second < time; };
  std::erase_if(late_link_times_, is_expired);
  std::erase_if(eviction_times_, is_expired);
}

uint32_t LinkHistory::count_late_machines(const ClusterMap& map) const {
  return list_machines(map, late_link_times_).size();
}

uint32_t LinkHistory::count_evictions_on_machine(const ClusterMap& map, NodeId node) const {
  return std::ranges::count_if(eviction_times_, [&](const auto& entry) {
    const Node* evicted = map.find_node(entry.first);
    return evicted != nullptr && get_machine_key(*evicted) == get_machine_key(*map.find_node(node));
  });
}

}  // namespace symblock
