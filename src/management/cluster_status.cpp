#include "management/cluster_status.hpp"

#include <algorithm>

#include "management/cluster_risks.hpp"
#include "map/drain_transitions.hpp"
#include "map/failure_domains.hpp"
#include "map/pool_replicas.hpp"
#include "map/pool_space.hpp"

namespace symblock {

const NodeMetrics* ClusterStatus::find_metrics(NodeId id) const {
  const auto found = std::ranges::find(metrics, id, &NodeMetrics::node);
  return found == metrics.end() ? nullptr : &*found;
}

const NodeMetrics* ClusterStatus::find_balancer() const {
  const auto found = std::ranges::find_if(
      metrics, [](const NodeMetrics& node) { return node.balancer.has_value(); });
  return found == metrics.end() ? nullptr : &*found;
}

std::string_view ClusterStatus::get_node_state(const Node& node) const {
  if (!node.is_up) return "down";
  if (find_metrics(node.id) == nullptr) return "unresponsive";
  if (!node.is_draining) return "up";
  return count_node_copies(*map, node) == 0 ? "drained" : "draining";
}

std::vector<std::string> ClusterStatus::list_nodes_in_state(std::string_view state) const {
  std::vector<std::string> names;
  for (const auto& [id, node] : *map->nodes) {
    if (get_node_state(node) == state) names.push_back(node.name);
  }
  return names;
}

Health ClusterStatus::get_health() const {
  return std::max(summary.health, find_risks(*this).get_health());
}

uint64_t ClusterStatus::sum_metric(NodeRole role, uint64_t ShardSample::* field) const {
  uint64_t sum = 0;
  for (const NodeMetrics& node : metrics) {
    if (map->find_node(node.node)->role == role) sum += node.total.*field;
  }
  return sum;
}

uint64_t ClusterStatus::compute_capacity_bytes(
    const std::vector<std::string>& excluded_names) const {
  DomainCapacities domain_bytes;
  for (const NodeMetrics& entry : metrics) {
    const Node* node = map->find_node(entry.node);
    if (node == nullptr || node->role != NodeRole::kPool || node->is_draining ||
        std::ranges::count(excluded_names, node->name) != 0) {
      continue;
    }
    domain_bytes[node->failure_domain] += entry.total.capacity_bytes;
  }
  return compute_replicated_capacity(domain_bytes,
                                     count_storable_replicas(*map, domain_bytes.size()));
}

uint64_t ClusterStatus::estimate_storable_bytes() const {
  uint64_t shard_count = 0;
  for (const Node* node : map->list_up_nodes(NodeRole::kPool)) shard_count += node->shard_count;
  return subtract_index_pages(
      *map, compute_capacity_bytes(),
      sum_metric(NodeRole::kPool, &ShardSample::used_bytes) / map->settings.pool_replica_count,
      shard_count);
}

// Hashing spreads the data evenly, so the replicas that have been counted stand for the others.
std::optional<uint64_t> ClusterStatus::estimate_used_bytes() const {
  uint64_t replica_count = 0;
  for (const auto& base : map->base_slices) {
    replica_count += std::ranges::count_if(base->pool_replicas, [&](const PoolReplica& replica) {
      return !is_partial(replica) && find_metrics(replica.shard.node) != nullptr;
    });
  }
  if (replica_count == 0) return std::nullopt;
  const auto used_bytes =
      static_cast<double>(sum_metric(NodeRole::kPool, &ShardSample::used_bytes));
  return static_cast<uint64_t>(used_bytes * static_cast<double>(map->base_slices.size()) /
                               static_cast<double>(replica_count));
}

uint64_t ClusterStatus::get_copy_rate(NodeRole role) const {
  uint64_t rate = 0;
  for (const NodeMetrics& node : metrics) {
    if (map->find_node(node.node)->role == role) rate += node.copy_bytes_per_second;
  }
  return rate;
}

std::vector<std::string> ClusterStatus::list_risks() const {
  return find_risks(*this).format_entries(true);
}

Result<ClusterStatus> fetch_status(ClusterConnection& connection, Duration timeout) {
  auto reply = connection.send_request({.operation = AdminOperation::kGetMetrics}, timeout);
  if (!reply) return tl::unexpected(reply.error());
  const MapPointer map = connection.get_map();
  std::vector<NodeId> stalled_disk_nodes;
  for (const NodeMetrics& node : reply->metrics) {
    // A node may have been removed since it answered.
    if (node.is_disk_stalled && map->find_node(node.node) != nullptr)
      stalled_disk_nodes.push_back(node.node);
  }
  std::erase_if(reply->metrics,
                [&map](const NodeMetrics& node) { return !map->is_node_up(node.node); });
  return ClusterStatus{map, summarize_health(*map), std::move(reply->metrics),
                       std::move(stalled_disk_nodes)};
}

}  // namespace symblock
