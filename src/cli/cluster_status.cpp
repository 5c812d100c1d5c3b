#include "cli/cluster_status.hpp"

#include <algorithm>

#include "base/units.hpp"
#include "cli/balancer_description.hpp"
#include "cli/output.hpp"
#include "cli/redundancy_estimate.hpp"
#include "map/drain_transitions.hpp"

namespace symblock {
namespace {

constexpr uint64_t kPoolWarningPercent = 80;

using Names = std::vector<std::string>;

void append_offline_risks(const ClusterStatus& status, std::vector<std::string>& risks) {
  const HealthSummary& summary = status.summary;
  Names volume_names;
  for (const VolumeId id : summary.lost_volumes) {
    volume_names.push_back(status.map->find_volume(id)->name);
  }
  if (!volume_names.empty()) {
    risks.push_back(
        fmt::format("{} slices lost every copy of some data, and return I/O errors in {}. Run "
                    "'symblock recover'.",
                    summary.lost_count, format_name_list(volume_names)));
  }
  Names node_names;
  for (const NodeId id : summary.awaited_nodes) {
    node_names.push_back(status.map->find_node(id)->name);
  }
  if (summary.without_home_count > 0) {
    risks.push_back(fmt::format("{} slices are offline until a controller has recovered them.",
                                summary.without_home_count));
  }
  if (summary.pool_offline_count > 0) {
    risks.push_back(fmt::format("{} slices are offline without a pool replica in sync.",
                                summary.pool_offline_count));
  }
  if (!node_names.empty()) {
    risks.push_back(fmt::format("Requests wait for the only copies, on {}. Start those nodes.",
                                format_name_list(node_names)));
  }
}

void append_redundancy_risks(const ClusterStatus& status, std::vector<std::string>& risks) {
  const HealthSummary& summary = status.summary;
  if (status.map->settings.is_stopping) {
    risks.push_back(fmt::format(
        "The cluster is stopped, with {} slices left to destage. Writes go through to the pool "
        "until 'symblock cluster resume'.",
        summary.dirty_count));
  } else if (summary.unmirrored_count > 0) {
    risks.push_back(fmt::format(
        "{} slices have no mirror ({} are re-mirroring): {} has a single copy, and new writes go "
        "through to the pool.",
        summary.unmirrored_count, std::min(summary.syncing_count, summary.unmirrored_count),
        format_size(status.sum_metric(NodeRole::kController, &ShardSample::single_copy_bytes))));
  }
  if (summary.pool_degraded_count > 0) {
    risks.push_back(
        fmt::format("{} slices have only one pool replica in sync.", summary.pool_degraded_count));
  }
  if (RedundancyEstimate estimate = estimate_redundancy(status); !estimate.description.empty()) {
    risks.push_back(std::move(estimate.description));
  }
}

void append_node_risks(const ClusterStatus& status, std::vector<std::string>& risks) {
  for (const std::string_view state : {"unresponsive", "down"}) {
    const Names names = status.list_nodes_in_state(state);
    if (names.empty()) continue;
    risks.push_back(fmt::format("Nodes that are {}: {}.", state, format_name_list(names)));
  }
  Names slow_names;
  Names damaged_names;
  Names full_pool_names;
  std::string database_error;
  for (const NodeMetrics& metrics : status.metrics) {
    const Node& node = *status.map->find_node(metrics.node);
    if (node.role == NodeRole::kPool &&
        metrics.total.used_bytes * 100 > metrics.total.capacity_bytes * kPoolWarningPercent) {
      full_pool_names.push_back(node.name);
    }
    if (node.is_draining && node.drain_reason == DrainReason::kSlow) {
      slow_names.push_back(node.name);
    }
    if (metrics.total.pool_unrepairable_block_count + metrics.total.pool_disk_error_count != 0) {
      damaged_names.push_back(node.name);
    }
    if (!metrics.database_error.empty()) {
      database_error = fmt::format("{}: {}", node.name, metrics.database_error);
    }
  }
  if (!slow_names.empty()) {
    risks.push_back(fmt::format("Drained until they respond at normal speed: {}.",
                                format_name_list(slow_names)));
  }
  if (!damaged_names.empty()) {
    risks.push_back(fmt::format("Disk errors or unrepairable blocks on {}. See their logs.",
                                format_name_list(damaged_names)));
  }
  if (!full_pool_names.empty()) {
    risks.push_back(fmt::format("More than {}% full: {}. Delete or trim data, or add a pool node.",
                                kPoolWarningPercent, format_name_list(full_pool_names)));
  }
  if (!database_error.empty()) {
    risks.push_back(fmt::format("No takeover is possible without etcd ({}).", database_error));
  }
}

}  // namespace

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
  Names names;
  for (const auto& [id, node] : *map->nodes) {
    if (get_node_state(node) == state) names.push_back(node.name);
  }
  return names;
}

Health ClusterStatus::get_health() const {
  const bool is_responsive = list_nodes_in_state("unresponsive").empty();
  const bool can_take_over = std::ranges::all_of(
      metrics, [](const NodeMetrics& node) { return node.database_error.empty(); });
  return std::max(summary.health, is_responsive && can_take_over ? Health::kOk : Health::kDegraded);
}

uint64_t ClusterStatus::sum_metric(NodeRole role, uint64_t ShardSample::* field) const {
  uint64_t sum = 0;
  for (const NodeMetrics& node : metrics) {
    if (map->find_node(node.node)->role == role) sum += node.total.*field;
  }
  return sum;
}

uint64_t ClusterStatus::get_copy_rate(NodeRole role) const {
  uint64_t rate = 0;
  for (const NodeMetrics& node : metrics) {
    if (map->find_node(node.node)->role == role) rate += node.copy_bytes_per_second;
  }
  return rate;
}

std::vector<std::string> ClusterStatus::list_risks() const {
  std::vector<std::string> risks;
  append_offline_risks(*this, risks);
  append_redundancy_risks(*this, risks);
  append_node_risks(*this, risks);
  std::ranges::copy(list_balance_risks(*this), std::back_inserter(risks));
  return risks;
}

Result<ClusterStatus> fetch_status(ClusterConnection& connection, Duration timeout) {
  auto reply = connection.send_request({.operation = AdminOperation::kGetMetrics}, timeout);
  if (!reply) return tl::unexpected(reply.error());
  const MapPointer map = connection.get_map();
  // A node may have been evicted or removed since it answered.
  std::erase_if(reply->metrics,
                [&map](const NodeMetrics& node) { return !map->is_node_up(node.node); });
  return ClusterStatus{map, summarize_health(*map), std::move(reply->metrics)};
}

}  // namespace symblock
