#include <algorithm>
#include <csignal>

#include "cli/local/launcher.hpp"
#include "cli/local/local_cluster.hpp"
#include "cli/output.hpp"
#include "management/command_error.hpp"
#include "management/node_drain.hpp"
#include "node/cache_file_removal.hpp"
#include "node/storage_id.hpp"

namespace symblock {
namespace {

namespace fs = std::filesystem;

// Keeps the directory movable: with absolute paths, a copy of it would use the original's files.
ClusterConfig make_paths_relative(ClusterConfig config, const fs::path& directory) {
  const auto make_relative = [&](fs::path& path) {
    const fs::path relative = path.lexically_relative(directory.lexically_normal());
    if (!relative.empty() && *relative.begin() != "..") path = relative;
  };
  make_relative(config.key_path);
  for (EtcdConfig& member : config.etcd_members) make_relative(member.data_directory);
  for (PoolConfig& pool : config.pools) make_relative(pool.data_directory);
  for (ControllerConfig& controller : config.controllers) {
    make_relative(controller.data_directory);
    make_relative(controller.cache_path);
  }
  return config;
}

// Returns the cluster that the new files describe.
LocalCluster save_membership(const fs::path& directory, const ClusterConfig& config) {
  require_success(save_cluster_config(make_paths_relative(config, directory),
                                      get_cluster_file_path(directory)));
  require_success(
      save_client_config(make_client_file(config, directory), get_client_file_path(directory)));
  LocalCluster cluster(directory);
  cluster.write_node_list();
  return cluster;
}

LocalNodes select_named_nodes(LocalCluster& cluster, const std::vector<std::string>& names) {
  return cluster.select_nodes(
      [&names](const LocalNode& node) { return std::ranges::count(names, node.name) != 0; });
}

}  // namespace

std::vector<std::string> add_local_nodes(const fs::path& directory, NodeRole role, uint32_t count) {
  const FileDescriptor lock = lock_existing_cluster(directory);
  const ClusterConfig old_config = LocalCluster(directory).get_config();
  ClusterConnection connection(make_client_config(old_config), make_notice_printer());
  connection.fetch_map();
  ClusterConfig config = old_config;
  std::vector<std::string> names(count);
  for (std::string& name : names) name = append_local_node(config, role);
  LocalCluster cluster = save_membership(directory, config);
  const LocalNodes nodes = select_named_nodes(cluster, names);
  try {
    cluster.spawn_nodes(nodes, false);
  } catch (const CommandError&) {
    const auto is_running = [](const LocalNode* node) { return node->process.is_running(); };
    if (std::ranges::none_of(nodes, is_running)) save_membership(directory, old_config);
    throw;
  }
  ProgressPrinter progress;
  wait_for_admission(connection, nodes, progress);
  return names;
}

void remove_local_nodes(const fs::path& directory, const std::vector<std::string>& names) {
  const FileDescriptor lock = lock_existing_cluster(directory);
  LocalCluster cluster(directory);
  ClusterConfig config = cluster.get_config();
  for (const std::string& name : names) {
    const auto has_name = [&name](const NodeConfig& node) { return node.name == name; };
    if (std::erase_if(config.controllers, has_name) + std::erase_if(config.pools, has_name) == 0) {
      throw CommandError(ENOENT, "{} has no controller or pool node '{}'", directory.string(),
                         name);
    }
  }
  require_success(validate_cluster_config(config));

  ClusterConnection connection(make_client_config(cluster.get_config()), make_notice_printer());
  const MapPointer map = connection.apply_change({.operation = AdminOperation::kFetchMap});
  std::vector<std::string> listed_names = names;
  std::erase_if(listed_names, [&](const auto& name) { return map->find_node(name) == nullptr; });
  start_drains(connection, listed_names);
  wait_for_drains(connection, listed_names);
  for (const std::string& name : listed_names) {
    connection.apply_change({.operation = AdminOperation::kRemoveNode, .name = name});
  }
  const LocalNodes nodes = select_named_nodes(cluster, names);
  stop_nodes(nodes, SIGKILL);
  save_membership(directory, config);
  for (const LocalNode* node : nodes) {
    if (node->has_cache_file()) require_success(remove_unused_cache_file(node->cache_path));
    fs::remove(node->storage_id_path);
    fs::remove(get_machine_id_path(node->storage_id_path));
    // An edited cluster file may name a directory that has other contents.
    if (node->data_directory == directory / node->name) fs::remove_all(node->data_directory);
  }
}

}  // namespace symblock
