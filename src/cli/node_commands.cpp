#include "cli/node_commands.hpp"

#include <algorithm>
#include <cstring>
#include <map>

#include "config/cluster_config.hpp"
#include "io/endpoint_text.hpp"
#include "management/command_error.hpp"
#include "management/node_drain.hpp"
#include "map/drain_transitions.hpp"
#include "node/cache_file_removal.hpp"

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

void add_drain_commands(CLI::App& noun, NodeRole role, CommandOptions& client) {
  struct Arguments {
    std::vector<std::string> names;
    bool is_detached = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  const auto check_names = [arguments, role](ClusterConnection& connection) {
    const MapPointer map = connection.fetch_map();
    for (const std::string& name : arguments->names) require_node(*map, name, role);
  };
  const auto drain_nodes = [=, &client](ClusterConnection& connection) {
    check_names(connection);
    start_drains(connection, arguments->names);
    if (!arguments->is_detached) wait_for_drains(connection, arguments->names);
    print_map_version(connection, client);
  };
  CLI::App& drain = add_client_command(noun, "drain", "Move all copies of nodes to the other nodes",
                                       client, drain_nodes);
  drain.add_option("NAME", arguments->names, "The nodes")->required();
  drain.add_flag("--detach", arguments->is_detached, "Return without waiting for the copies");

  const auto resume_nodes = [=, &client](ClusterConnection& connection) {
    check_names(connection);
    for (const std::string& name : arguments->names) {
      connection.apply_change({.operation = AdminOperation::kResumeNode, .name = name});
    }
    print_map_version(connection, client);
  };
  add_client_command(noun, "resume", "Let drained nodes take copies again", client, resume_nodes)
      .add_option("NAME", arguments->names, "The nodes")
      ->required();
}

// A running controller deletes its own cache file when it is removed.
void remove_cache_of_stopped_controller(uint64_t cluster_id, const std::string& name) {
  const std::filesystem::path path = get_default_cache_path(cluster_id, name);
  if (remove_unused_cache_file(path)) return;
  print_message(fmt::format(
      "{} is down. Unless its machine has restarted, delete its cache_path there (by default {}).",
      name, path.string()));
}

void apply_node_removal(NodeRole role, ClusterConnection& connection, const AdminRequest& request) {
  const MapPointer map = connection.fetch_map();
  const Node& node = require_node(*map, request.name, role);
  connection.apply_change(request);
  if (role == NodeRole::kController && !node.is_up) {
    remove_cache_of_stopped_controller(connection.get_map()->settings.cluster_id, node.name);
  }
}

void add_remove_command(CLI::App& noun, NodeRole role, CommandOptions& client) {
  auto [command, request] =
      add_change_command(noun, "remove", "Remove a node that is drained or down", client,
                         AdminOperation::kRemoveNode, std::bind_front(apply_node_removal, role));
  command.add_option("NAME", request.name, "The node")->required();
  command.add_flag("--accept-data-loss", request.accept_data_loss,
                   "Remove the node even if it has the only copy of some data");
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

std::vector<Column> get_node_columns(NodeRole role) {
  if (role == NodeRole::kPool) {
    return {{"POOL NODE", "name"},         {"STATE", "state"},     {"REPLICAS", "replica_slices"},
            {"SYNCING", "syncing_slices"}, {"USED", "used_bytes"}, {"CAPACITY", "capacity_bytes"}};
  }
  return {{"CONTROLLER", "name"},        {"STATE", "state"},
          {"HOMES", "home_slices"},      {"MIRRORS", "mirror_slices"},
          {"SYNCING", "syncing_slices"}, {"HOST OPS", "host_ops_total"},
          {"DIRTY", "dirty_bytes"},      {"CACHE", "capacity_bytes"}};
}

void add_node_commands(CLI::App& noun, NodeRole role, CommandOptions& client) {
  const auto print_nodes = [&client, role](ClusterConnection& connection) {
    std::vector<Column> columns = get_node_columns(role);
    columns.insert(columns.end(), {{"ENDPOINT", "endpoint"}, {"DOMAIN", "failure_domain"}});
    print_rows(describe_nodes(require_success(fetch_status(connection)), role), columns,
               client.is_json);
  };
  add_client_command(noun, "list", "List the nodes", client, print_nodes);
  add_drain_commands(noun, role, client);
  add_remove_command(noun, role, client);
}

}  // namespace symblock
