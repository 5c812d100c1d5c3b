#include "control/cluster_clock.hpp"

#include <algorithm>

namespace symblock {
namespace {

MedianTimes get_medians(std::vector<uint64_t> times) {
  std::ranges::sort(times);
  return {times[(times.size() - 1) / 2], times[times.size() / 2]};
}

}  // namespace

std::optional<MedianTimes> find_median_times(const ClusterMap& map,
                                             std::span<const NodeId> asked_ids,
                                             std::span<const NodeMetrics> reports) {
  std::map<std::string_view, std::vector<uint64_t>> machine_times;
  for (const NodeId id : asked_ids) {
    if (const Node* node = map.find_node(id)) machine_times[node->control_endpoint.host];
  }
  for (const NodeMetrics& report : reports) {
    const Node* node = map.find_node(report.node);
    if (node == nullptr || report.wall_time == 0) continue;
    machine_times[node->control_endpoint.host].push_back(report.wall_time);
  }
  std::vector<uint64_t> times;
  for (const auto& [address, node_times] : machine_times) {
    if (!node_times.empty()) times.push_back(get_medians(node_times).lower);
  }
  if (2 * times.size() <= machine_times.size()) return std::nullopt;
  return get_medians(std::move(times));
}

}  // namespace symblock
