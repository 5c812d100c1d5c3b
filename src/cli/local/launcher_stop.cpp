#include <algorithm>
#include <csignal>

#include "base/units.hpp"
#include "cli/local/launcher.hpp"
#include "cli/local/local_cluster.hpp"
#include "cli/output.hpp"
#include "management/cluster_destage.hpp"
#include "management/command_error.hpp"
#include "management/polling.hpp"
#include "node/cache_file_removal.hpp"
#include "node/cache_image.hpp"

namespace symblock {
namespace {

// Any stopped node may be needed: a controller for its dirty data, a pool node as a replica, an
// etcd member for the quorum. One that cannot start matters only if destage then stalls.
void restart_for_destage(LocalCluster& cluster, const LocalNodes& stopped_nodes) {
  for (LocalNode* node : stopped_nodes) {
    if (node->is_stateless()) continue;
    print_message(fmt::format("Starting {} for the destage", node->name));
    try {
      cluster.spawn_nodes({node}, false);
    } catch (const CommandError& error) {
      print_message(error.what());
    }
  }
}

// A controller that is admitted after the stop counts as restarted, and could resume the cluster.
void wait_for_restarted_nodes(ClusterConnection& connection, const LocalNodes& nodes) {
  const auto have_joined = [&] {
    const Result<ClusterStatus> status = fetch_status(connection, kStatusTimeout);
    return std::ranges::all_of(nodes, [&status](const LocalNode* node) {
      return !node->process.is_running() || (status && node->has_joined(*status));
    });
  };
  if (!wait_until(have_joined, kAdmissionTimeout)) {
    throw CommandError("the restarted nodes have not joined after {}",
                       format_duration(kAdmissionTimeout));
  }
}

void destage_local_cluster(LocalCluster& cluster) {
  try {
    ClusterConnection connection(make_client_config(cluster.get_config()), make_notice_printer());
    const LocalNodes stopped_nodes = cluster.collect_stopped_nodes();
    restart_for_destage(cluster, stopped_nodes);
    if (!stopped_nodes.empty()) wait_for_restarted_nodes(connection, stopped_nodes);
    destage_cluster(connection);
  } catch (const CommandError& error) {
    std::string message = fmt::format("cannot destage: {}", error.what());
    for (const LocalNode* node : cluster.collect_stopped_nodes()) {
      if (node->is_stateless()) continue;
      message += fmt::format("\n{} is not running:{}", node->name, node->process.read_log_tail());
    }
    throw GuardError(
        {"--accept-data-loss"},
        "{}\nThe caches and processes are kept. Remove the cause and run 'down' again, or discard "
        "the dirty data with --accept-data-loss.",
        message);
  }
}

}  // namespace

void stop_local_cluster(const std::filesystem::path& directory, bool accept_data_loss) {
  const FileDescriptor lock = lock_existing_cluster(directory);
  LocalCluster cluster(directory);
  if (!accept_data_loss) {
    if (!cluster.select_nodes(&LocalNode::has_cache).empty()) destage_local_cluster(cluster);
    stop_nodes(cluster.select_nodes(&LocalNode::is_stateless), SIGTERM);
    // Without etcd the map is final, so no node evicts another one that exits before it. SIGKILL
    // is safe for etcd, and skips the transfer of leadership to members that are exiting too.
    stop_nodes(cluster.select_nodes(&LocalNode::is_etcd), SIGKILL);
  }
  stop_nodes(cluster.get_nodes(), accept_data_loss ? SIGKILL : SIGTERM);
  for (const LocalNode* node : cluster.get_nodes()) {
    if (node->has_cache_file()) require_success(remove_unused_cache_file(node->cache_path));
    if (!node->cache_path.empty() && !accept_data_loss) {
      require_success(remove_cache_image(node->data_directory, node->storage_id_path));
    }
  }
}

}  // namespace symblock
