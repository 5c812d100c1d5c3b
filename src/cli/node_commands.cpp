#include "cli/node_commands.hpp"

#include "config/cluster_config.hpp"
#include "management/command_error.hpp"
#include "management/node_description.hpp"
#include "management/node_drain.hpp"
#include "node/cache_file_removal.hpp"

namespace symblock {
namespace {

void add_drain_commands(CLI::App& noun, NodeRole role, CommandOptions& client) {
  const auto [drain_command, drain] = add_operation_command(
      noun, "drain", "Move all copies of nodes to the other nodes", client, drain_nodes);
  drain.nodes.role = role;
  drain_command.add_option("NAME", drain.nodes.names, "The nodes")->required();
  drain_command.add_flag("--detach", drain.returns_at_once,
                         "Return without waiting for the copies");

  const auto [resume_command, nodes] = add_operation_command(
      noun, "resume", "Let drained nodes take copies again", client, resume_nodes);
  nodes.role = role;
  resume_command.add_option("NAME", nodes.names, "The nodes")->required();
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
  const Node node =
      remove_node(connection, role, request.name, request.accept_data_loss, request.is_powered_off);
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
  command.add_flag("--powered-off", request.is_powered_off,
                   "State that the node's process no longer runs, and is not only cut off");
}

}  // namespace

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
