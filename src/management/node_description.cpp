#include "management/node_description.hpp"

#include <algorithm>
#include <cstring>
#include <map>

#include "io/endpoint_text.hpp"
#include "map/drain_transitions.hpp"

namespace symblock {
namespace {

struct CopyCounts {
  uint32_t home_count = 0;
  uint32_t mirror_count = 0;
  uint32_t replica_count = 0;  // In sync.
  uint32_t syncing_count = 0;
};

std::map<NodeId, CopyCounts> count_copies(const ClusterMap& map) {
  std::map<NodeId, CopyCounts> counts;
  for (const auto& base_slice : map.base_slices) {
    for (const Slice& slice : base_slice->slices) {
      if (slice.home) ++counts[slice.home->shard.node].home_count;
      if (slice.mirror) ++counts[slice.mirror->shard.node].mirror_count;
      if (slice.syncing) ++counts[slice.syncing->shard.node].syncing_count;
    }
    for (const PoolReplica& replica : base_slice->pool_replicas) {
      if (replica.state == ReplicaState::kInSync) ++counts[replica.shard.node].replica_count;
      if (replica.state == ReplicaState::kSyncing) ++counts[replica.shard.node].syncing_count;
    }
  }
  return counts;
}

Json describe_node(const ClusterStatus& status, const Node& node, const CopyCounts& counts) {
  const NodeMetrics* metrics = status.find_metrics(node.id);
  const ShardSample total = metrics != nullptr ? metrics->total : ShardSample{};
  Json row = {
      {"name", node.name},
      {"state", status.get_node_state(node)},
      {"drain_reason", node.is_draining ? Json(get_drain_reason_name(node.drain_reason)) : Json()},
      {"endpoint", format_endpoint_text(node.control_endpoint)},
      {"failure_domain", node.failure_domain},
      {"has_ecc_memory",
       metrics != nullptr && metrics->has_ecc_memory ? Json(*metrics->has_ecc_memory) : Json()},
      {"max_cluster_version", node.max_cluster_version},
      {"shards", node.shard_count},
      {"capacity_bytes", total.capacity_bytes},
      {"used_bytes", total.used_bytes},
      {"busy_seconds_total", static_cast<double>(total.busy_nanoseconds) / 1e9},
      {"syncing_slices", counts.syncing_count}};
  if (node.role == NodeRole::kPool) {
    row.update({{"replica_slices", counts.replica_count},
                {"written_bytes_total", total.pool_written_bytes},
                {"read_bytes_total", total.pool_read_bytes},
                {"copied_bytes_total", total.pool_copied_bytes},
                {"relocated_bytes_total", total.pool_relocated_bytes},
                {"repaired_blocks_total", total.pool_repaired_block_count},
                {"unrepairable_blocks_total", total.pool_unrepairable_block_count},
                {"disk_errors_total", total.pool_disk_error_count}});
    return row;
  }
  row.update({{"home_slices", counts.home_count},
              {"mirror_slices", counts.mirror_count},
              {"host_ops_total", total.host_operation_count},
              {"mirrored_records_total", total.mirrored_record_count},
              {"forwarded_requests_total", total.forwarded_request_count},
              {"read_misses_total", total.read_miss_count},
              {"write_through_records_total", total.write_through_count},
              {"destaged_bytes_total", total.destaged_bytes},
              {"synced_bytes_total", total.synced_bytes},
              {"dirty_bytes", total.dirty_bytes},
              {"single_copy_bytes", total.single_copy_bytes}});
  return row;
}

}  // namespace

std::vector<const Node*> list_nodes(const ClusterMap& map, NodeRole role) {
  std::vector<const Node*> nodes;
  for (const auto& [id, node] : *map.nodes) {
    if (node.role == role) nodes.push_back(&node);
  }
  std::ranges::sort(nodes, [](const Node* left, const Node* right) {
    return strverscmp(left->name.c_str(), right->name.c_str()) < 0;
  });
  return nodes;
}

Json describe_nodes(const ClusterStatus& status, NodeRole role) {
  std::map<NodeId, CopyCounts> counts = count_copies(*status.map);
  Json rows = Json::array();
  for (const Node* node : list_nodes(*status.map, role)) {
    rows.push_back(describe_node(status, *node, counts[node->id]));
  }
  return rows;
}

}  // namespace symblock
