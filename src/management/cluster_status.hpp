// The map together with the nodes' metrics, and what they mean to an operator.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "management/cluster_connection.hpp"
#include "map/map_health.hpp"

namespace symblock {

struct ClusterStatus {
  MapPointer map;
  HealthSummary summary;
  std::vector<NodeMetrics> metrics;        // Of the nodes that are up and answered.
  std::vector<NodeId> stalled_disk_nodes;  // Includes pool nodes that are down.

  // Returns null if the node did not answer.
  [[nodiscard]] const NodeMetrics* find_metrics(NodeId id) const;
  // Returns null unless the controller that runs the balancer answered with its status.
  [[nodiscard]] const NodeMetrics* find_balancer() const;
  // Returns "up", "draining", "drained", "unresponsive" (up in the map, but silent) or "down".
  [[nodiscard]] std::string_view get_node_state(const Node& node) const;
  [[nodiscard]] std::vector<std::string> list_nodes_in_state(std::string_view state) const;
  // The worst of the map's health and that of the risks (management/cluster_risks.hpp).
  [[nodiscard]] Health get_health() const;
  // Returns the sum of `field` over the nodes with `role`.
  [[nodiscard]] uint64_t sum_metric(NodeRole role, uint64_t ShardSample::* field) const;
  // Returns the data that the pool nodes can store, without those that drain or are named.
  [[nodiscard]] uint64_t compute_capacity_bytes(
      const std::vector<std::string>& excluded_names = {}) const;
  // That capacity, less the index pages that further data may need.
  [[nodiscard]] uint64_t estimate_storable_bytes() const;
  // Returns the size of one replica of the pool's data, unless no node with replicas has answered.
  [[nodiscard]] std::optional<uint64_t> estimate_used_bytes() const;
  // Returns the bytes per second with which the nodes with `role` restore or move copies.
  [[nodiscard]] uint64_t get_copy_rate(NodeRole role) const;
  // Returns one text per risk for a terminal, each with the operator's action if any.
  [[nodiscard]] std::vector<std::string> list_risks() const;
};

// Needs one controller, and no etcd.
Result<ClusterStatus> fetch_status(ClusterConnection& connection, Duration timeout = kAdminTimeout);

}  // namespace symblock
