#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>

#include "base/files.hpp"
#include "base/units.hpp"
#include "cli/local/launcher.hpp"
#include "cli/local/local_cluster.hpp"
#include "cli/output.hpp"
#include "config/key_file.hpp"
#include "management/cluster_status.hpp"
#include "management/command_error.hpp"
#include "management/polling.hpp"
#include "node/api_process.hpp"
#include "node/storage_id.hpp"

namespace symblock {
namespace {

namespace fs = std::filesystem;

// Allocating a large cache or replaying a pool log takes time.
constexpr Duration kListenTimeout = std::chrono::minutes(10);
// An etcd member without data listens only once the others have a quorum.
constexpr Duration kEtcdListenTimeout = std::chrono::seconds(5);
constexpr Duration kRedundancyTimeout = std::chrono::seconds(60);

constexpr std::array kClusterFileNames{"nodes.json", "client.toml", "cluster.toml", "cluster.key",
                                       "api-ca.crt"};

// A creation overwrites these files, and deletes them if it fails, so none may exist beforehand.
void create_cluster_file(const fs::path& directory, const LocalSettings& settings) {
  const ClusterConfig config = make_local_config(settings, directory);
  const auto check_absent = [](const fs::path& path) {
    if (!fs::exists(path)) return;
    throw CommandError(EEXIST, "{} exists, but cluster.toml does not; use another --dir",
                       path.string());
  };
  for (const char* name : kClusterFileNames) check_absent(directory / name);
  for (const NodeConfig& node : list_storage_nodes(config)) {
    check_absent(directory / node.data_directory);
    check_absent(get_storage_id_path(directory, node.name));
  }
  for (const EtcdConfig& member : config.etcd_members)
    check_absent(directory / member.data_directory);
  require_success(
      save_cluster_key(directory / config.key_path, config.cluster_id, config.credential.key));
  require_success(save_cluster_config(config, get_cluster_file_path(directory)));
}

// One run of `up`, which can be rolled back.
class ClusterStart {
 public:
  ClusterStart(LocalCluster& cluster, bool is_new) : cluster_(cluster), is_new_(is_new) {}

  // Returns once every node is admitted.
  ClusterStatus start_nodes() {
    connection_.emplace(make_client_config(cluster_.get_config()), make_notice_printer());
    started_nodes_ = cluster_.collect_stopped_nodes();
    LocalNodes etcd_members;
    LocalNodes other_nodes;
    for (LocalNode* node : started_nodes_) {
      (node->is_etcd() ? etcd_members : other_nodes).push_back(node);
    }
    // Without etcd no node is admitted, so until it starts the new caches stay empty.
    if (etcd_members.size() == cluster_.get_config().etcd_members.size()) {
      empty_cache_nodes_ =
          cluster_.select_nodes([](const LocalNode& node) { return !node.has_cache(); });
    }
    cluster_.spawn_nodes(other_nodes, false);
    for (const LocalNode* node : other_nodes) {
      if (!wait_interruptibly([node] { return node->is_listening(); }, kListenTimeout)) {
        throw CommandError(ETIMEDOUT, "{} does not listen after {}", node->name,
                           format_duration(kListenTimeout));
      }
    }
    cluster_.spawn_nodes(etcd_members, is_new_ || has_no_history());
    if (!is_new_) empty_cache_nodes_.clear();
    return wait_for_admission(*connection_, cluster_.get_nodes(), progress_);
  }

  // Returns once all the redundancy that the nodes allow is restored, or after a timeout.
  ClusterStatus wait_for_redundancy(ClusterStatus status) {
    const bool can_mirror = cluster_.get_config().controllers.size() > 1;
    if (status.map->settings.is_stopping) {
      connection_->apply_change({.operation = AdminOperation::kResumeCluster});
    }
    const auto is_redundant = [&] {
      status = fetch_status(*connection_, kStatusTimeout).value_or(status);
      const HealthSummary& summary = status.summary;
      const uint32_t pending_count = summary.without_home_count + summary.pool_offline_count +
                                     summary.pool_degraded_count +
                                     (can_mirror ? summary.unmirrored_count : 0);
      progress_.report_progress(fmt::format("Waiting for {} copies of slices", pending_count));
      const auto is_missing = [&](const LocalNode& node) { return !node.has_joined(status); };
      return pending_count == 0 && cluster_.select_nodes(is_missing).empty() &&
             status.sum_metric(NodeRole::kController, &ShardSample::inactive_slice_count) == 0;
    };
    wait_interruptibly(is_redundant, kRedundancyTimeout);
    return status;
  }

  void roll_back() {
    stop_nodes(started_nodes_, SIGKILL);
    for (const LocalNode* node : empty_cache_nodes_) fs::remove(node->cache_path);
    if (!is_new_) return;
    for (const LocalNode* node : cluster_.get_nodes()) {
      fs::remove_all(node->data_directory);
      if (node->storage_id_path.empty()) continue;
      fs::remove(node->storage_id_path);
      fs::remove(get_machine_id_path(node->storage_id_path));
    }
    for (const char* name : kClusterFileNames) {
      fs::remove(cluster_.get_directory() / name);
    }
  }

 private:
  // Whether no etcd member has data, as after a creation that was killed. If the nodes have stored
  // a map, they refuse the empty etcd until it is reseeded.
  bool has_no_history() {
    const auto has_history = [](const LocalNode& node) {
      return node.is_etcd() && fs::exists(node.data_directory / "member" / "wal");
    };
    return cluster_.select_nodes(has_history).empty();
  }

  LocalCluster& cluster_;
  bool is_new_;
  std::optional<ClusterConnection> connection_;
  LocalNodes started_nodes_;
  LocalNodes empty_cache_nodes_;  // Their caches are new, and can hold no acknowledged write.
  ProgressPrinter progress_;
};

void print_summary(LocalCluster& cluster, const ClusterStatus& status) {
  const ClusterConfig& config = cluster.get_config();
  fmt::print("{} controllers with {} of cache each, {} pool nodes of {}. Health: {}\n",
             config.controllers.size(), format_size(config.controllers.front().cache_size),
             config.pools.size(), format_size(config.pools.front().capacity),
             get_health_name(status.get_health()));
  for (const std::string& risk : status.list_risks()) fmt::print("  {}\n", risk);
  for (const LocalNode* agent : cluster.select_nodes(&LocalNode::is_agent)) {
    fmt::print("Volumes are served at {}/VOLUME\n", agent->nbd_uri);
  }
  for (const LocalNode* api : cluster.select_nodes(&LocalNode::is_api)) {
    fmt::print("The console is at {0}/ and the API at {0}/v1, with the authority {1}\n",
               api->api_uri, get_api_authority_path(cluster.get_directory()).string());
  }
  fmt::print("Client commands need --config or SYMBLOCK_CONFIG set to {}\n",
             get_client_file_path(cluster.get_directory()).string());
}

Json describe_local_cluster(LocalCluster& cluster, const ClusterStatus& status) {
  const LocalNodes agents = cluster.select_nodes(&LocalNode::is_agent);
  const LocalNodes apis = cluster.select_nodes(&LocalNode::is_api);
  return {{"health", get_health_name(status.get_health())},
          {"risks", status.list_risks()},
          {"client_file", get_client_file_path(cluster.get_directory())},
          {"nbd_uri", agents.empty() ? Json() : Json(agents.front()->nbd_uri)},
          {"api_uri", apis.empty() ? Json() : Json(apis.front()->api_uri)}};
}

LocalCluster start_cluster(const fs::path& directory, const LocalSettings& settings, bool is_json) {
  require_success(create_private_directory(directory));
  const FileDescriptor lock = lock_directory(directory);
  block_termination_signals();
  const bool is_new = !fs::exists(get_cluster_file_path(directory));
  if (is_new) create_cluster_file(directory, settings);
  LocalCluster cluster(directory);
  check_settings_match(settings, cluster.get_config());
  ClusterStart start(cluster, is_new);
  ClusterStatus status;
  try {
    require_success(save_client_config(make_client_file(cluster.get_config(), directory),
                                       get_client_file_path(directory)));
    require_success(save_api_authority(cluster.get_config(), directory));
    status = start.wait_for_redundancy(start.start_nodes());
  } catch (const std::exception&) {
    start.roll_back();
    throw;
  }
  if (!is_json) print_summary(cluster, status);
  if (status.summary.without_home_count + status.summary.pool_offline_count > 0) {
    throw CommandError(ETIMEDOUT,
                       "all nodes keep running, but some slices are still offline after {}",
                       format_duration(kRedundancyTimeout));
  }
  if (is_json) print_json(describe_local_cluster(cluster, status));
  std::fflush(stdout);
  return cluster;
}

}  // namespace

void start_local_cluster(const fs::path& directory, const LocalSettings& settings, bool is_detached,
                         bool is_json) {
  // Nodes that exit leave no zombies, and a closed pipe cannot interrupt a rollback or a stop.
  std::signal(SIGCHLD, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
  LocalCluster cluster = start_cluster(directory, settings, is_json);
  if (is_detached) return;
  print_message("Press Ctrl-C to destage and stop.");
  const auto is_active = [](const LocalNode& node) {
    return node.process.is_running() || node.has_cache_file();
  };
  // `symblock down` ends this process too.
  while (!cluster.select_nodes(is_active).empty()) {
    if (wait_until(consume_termination_signal, std::chrono::milliseconds(500))) {
      return stop_local_cluster(directory, false);
    }
  }
}

void start_local_node(const fs::path& directory, const std::string& name, bool is_etcd_bootstrap) {
  const FileDescriptor lock = lock_existing_cluster(directory);
  LocalCluster cluster(directory);
  const LocalNodes nodes =
      cluster.select_nodes([&name](const LocalNode& node) { return node.name == name; });
  if (nodes.empty()) throw CommandError(ENOENT, "{} has no node '{}'", directory.string(), name);
  const LocalNode& node = *nodes.front();
  if (node.process.is_exiting()) stop_nodes(nodes, SIGKILL);
  if (node.process.is_running()) {
    throw CommandError(EEXIST, "{} is already running, with pid {}", name,
                       *node.process.read_last_pid());
  }
  cluster.spawn_nodes(nodes, is_etcd_bootstrap);
  if (!wait_until([&node] { return node.is_listening(); },
                  node.is_etcd() ? kEtcdListenTimeout : kListenTimeout)) {
    print_message(fmt::format("{} is still starting:{}", name, node.process.read_log_tail()));
  }
}

}  // namespace symblock
