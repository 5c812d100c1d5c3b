#include "cli/local/local_cluster.hpp"

#include <algorithm>
#include <csignal>
#include <numeric>

#include "base/files.hpp"
#include "base/units.hpp"
#include "cli/local/local_settings.hpp"
#include "cli/local/lock_file.hpp"
#include "cli/local/loopback_ports.hpp"
#include "cli/local/running_nodes.hpp"
#include "cli/output.hpp"
#include "io/endpoint_text.hpp"
#include "management/command_error.hpp"
#include "management/etcd_status.hpp"
#include "management/polling.hpp"
#include "node/cache_image.hpp"
#include "node/cache_owner.hpp"
#include "node/storage_id.hpp"

namespace symblock {
namespace {

constexpr Duration kExitTimeout = std::chrono::seconds(20);
// io_uring closes a dead process's sockets asynchronously.
constexpr Duration kPortReleaseTimeout = std::chrono::seconds(2);

LocalNode make_local_node(const std::filesystem::path& directory, const std::string& name,
                          const std::string& role) {
  return {.name = name, .role = role, .process = NodeProcess(directory, name)};
}

void set_metrics_endpoint(LocalNode& node, const std::optional<Endpoint>& endpoint) {
  if (!endpoint) return;
  node.metrics_uri = fmt::format("http://{}/metrics", format_endpoint_text(*endpoint));
  if (endpoint->host == kLoopbackAddress) node.ports.push_back(endpoint->port);
}

LocalNode make_storage_node(const std::filesystem::path& directory, const NodeConfig& config,
                            const std::string& role) {
  LocalNode node = make_local_node(directory, config.name, role);
  node.ports.resize(config.shard_count + 1);
  std::iota(node.ports.begin(), node.ports.end(), config.control_endpoint.port);
  node.data_directory = config.data_directory;
  set_metrics_endpoint(node, config.metrics_endpoint);
  return node;
}

void set_nbd_endpoint(LocalNode& node, const Endpoint& endpoint) {
  if (endpoint.port == 0) {
    node.nbd_uri = "nbd+unix://?socket=" + endpoint.host;
    return;
  }
  node.nbd_uri = "nbd://" + format_endpoint_text(endpoint);
  node.ports.push_back(endpoint.port);
}

void check_resources(const LocalNodes& nodes) {
  uint64_t required_size = 0;
  for (const LocalNode* node : nodes) {
    if (!node->has_cache_file()) required_size += node->cache_size;
    for (const uint16_t port : node->ports) {
      if (!wait_until([port] { return is_port_free(port); }, kPortReleaseTimeout)) {
        throw CommandError(EADDRINUSE, "port {} of {} is in use by another process", port,
                           node->name);
      }
    }
  }
  if (const uint64_t available_size = get_available_cache_memory();
      required_size > available_size) {
    throw CommandError(
        ENOSPC,
        "not enough shared memory: the caches need {} (--cache-size is per controller), and {} is "
        "available in /dev/shm",
        format_size(required_size), format_size(available_size));
  }
}

// A copy of a cluster's directory still names the original's caches, and may name its data.
void check_not_in_other_cluster(const std::filesystem::path& directory,
                                const std::filesystem::path& data_directory,
                                const std::string& description) {
  const std::filesystem::path parent = data_directory.parent_path();
  if (!parent.is_absolute() || !exists(get_cluster_file_path(parent)) ||
      equivalent(parent, directory))
    return;
  throw CommandError("the {} belongs to the cluster in {:?}, not to {}", description,
                     parent.string(), directory.string());
}

}  // namespace

bool LocalNode::has_cache() const {
  return !cache_path.empty() &&
         (has_cache_file() || process.is_running() || exists(get_cache_image_path(data_directory)));
}

bool LocalNode::is_listening() const {
  require_running();
  return std::ranges::all_of(
      ports, [](uint16_t port) { return is_endpoint_listening({kLoopbackAddress, port}); });
}

void LocalNode::require_running() const {
  if (process.is_running()) return;
  throw CommandError("{} has exited; {} ends with:{}", name, process.get_log_path().string(),
                     process.read_log_tail());
}

bool LocalNode::has_joined(const ClusterStatus& status) const {
  if (is_stateless()) return true;
  if (is_etcd()) {
    return std::ranges::any_of(summarize_etcd_members(status), [this](const auto& member) {
      return member.name == name && member.state == EtcdMemberState::kUp;
    });
  }
  // A process answers only once it is admitted.
  const Node* node = status.map->find_node(name);
  return node != nullptr && status.find_metrics(node->id) != nullptr;
}

FileDescriptor lock_directory(const std::filesystem::path& directory) {
  return acquire_lock_file(directory / "cluster.lock");
}

FileDescriptor lock_existing_cluster(const std::filesystem::path& directory) {
  require_success(load_cluster_config(get_cluster_file_path(directory)));
  return lock_directory(directory);
}

LocalCluster::LocalCluster(std::filesystem::path directory)
    : directory_(std::move(directory)),
      config_(require_success(load_cluster_config(get_cluster_file_path(directory_)))) {
  for (const ControllerConfig& controller : config_.controllers) {
    LocalNode& node = nodes_.emplace_back(make_storage_node(directory_, controller, "controller"));
    node.storage_id_path = get_storage_id_path(directory_, controller.name);
    node.cache_path = controller.cache_path;
    node.cache_size = controller.cache_size;
    if (controller.nbd) set_nbd_endpoint(node, controller.nbd->endpoint);
    if (controller.nvme) {
      node.nvme_endpoint = format_endpoint_text(controller.nvme->endpoint);
      node.ports.push_back(controller.nvme->endpoint.port);
    }
  }
  for (const PoolConfig& pool : config_.pools) {
    LocalNode& node = nodes_.emplace_back(make_storage_node(directory_, pool, "pool"));
    node.storage_id_path = get_storage_id_path(directory_, pool.name);
  }
  for (const EtcdConfig& member : config_.etcd_members) {
    LocalNode& node = nodes_.emplace_back(make_local_node(directory_, member.name, "etcd"));
    node.ports = {member.client_port, member.peer_port};
    node.data_directory = member.data_directory;
  }
  for (const AgentConfig& agent : config_.agents) {
    set_nbd_endpoint(nodes_.emplace_back(make_local_node(directory_, agent.name, "agent")),
                     agent.nbd.endpoint);
    set_metrics_endpoint(nodes_.back(), agent.metrics_endpoint);
    nodes_.back().vhost_user_directory = directory_ / "run" / agent.name;
  }
  if (const std::optional<Endpoint>& endpoint = config_.api_endpoint) {
    LocalNode& node = nodes_.emplace_back(make_local_node(directory_, "api", "api"));
    node.api_uri = "https://" + format_endpoint_text(*endpoint);
    if (endpoint->host == kLoopbackAddress) node.ports.push_back(endpoint->port);
  }
  for (const LocalNode& node : nodes_) {
    check_not_in_other_cluster(directory_, node.data_directory, "data_dir of " + node.name);
    check_not_in_other_cluster(directory_, read_cache_owner(node.cache_path),
                               "cache of " + node.name);
  }
}

LocalNodes LocalCluster::select_nodes(const std::function<bool(const LocalNode&)>& predicate) {
  LocalNodes selection;
  for (LocalNode& node : nodes_) {
    if (predicate(node)) selection.push_back(&node);
  }
  return selection;
}

LocalNodes LocalCluster::get_nodes() {
  return select_nodes([](const LocalNode&) { return true; });
}

LocalNodes LocalCluster::collect_stopped_nodes() {
  stop_nodes(select_nodes([](const LocalNode& node) { return node.process.is_exiting(); }),
             SIGKILL);
  for (const LocalNode& node : nodes_) node.process.send_signal(SIGCONT);
  return select_nodes([](const LocalNode& node) { return !node.process.is_running(); });
}

void LocalCluster::spawn_nodes(const LocalNodes& nodes, bool is_etcd_bootstrap) {
  check_resources(nodes);
  for (LocalNode* node : nodes) {
    std::vector<std::string> arguments{"run", node->role, "--cluster-file",
                                       get_cluster_file_path(directory_), node->name};
    if (node->is_etcd() && is_etcd_bootstrap) arguments.emplace_back("--bootstrap");
    if (node->is_agent()) {
      arguments.insert(arguments.end(), {"--vhost-user-dir", node->vhost_user_directory});
    }
    node->process.spawn(std::move(arguments));
  }
  write_node_list();
}

void LocalCluster::write_node_list() const {
  Json entries = Json::array();
  for (const LocalNode& node : nodes_) {
    const std::optional<pid_t> pid = node.process.read_last_pid();
    Json entry = {{"name", node.name}, {"role", node.role}, {"pid", pid ? Json(*pid) : Json()}};
    if (!node.nbd_uri.empty()) entry["nbd_uri"] = node.nbd_uri;
    if (!node.nvme_endpoint.empty()) entry["nvme_endpoint"] = node.nvme_endpoint;
    if (node.is_agent()) entry["vhost_user_directory"] = node.vhost_user_directory;
    if (!node.metrics_uri.empty()) entry["metrics_uri"] = node.metrics_uri;
    if (node.is_api()) {
      entry.update({{"api_uri", node.api_uri}, {"ca_path", get_api_authority_path(directory_)}});
    }
    if (!node.cache_path.empty()) {
      entry["cache_path"] = node.cache_path;
    } else if (!node.data_directory.empty()) {
      entry["data_dir"] = node.data_directory;
    }
    entry["log_path"] = node.process.get_log_path();
    entries.push_back(std::move(entry));
  }
  require_success(replace_file(directory_ / "nodes.json", entries.dump(2) + "\n"));
}

void stop_nodes(const LocalNodes& nodes, int signal_number) {
  const auto have_exited = [&nodes] {
    return std::ranges::none_of(nodes, [](LocalNode* node) { return node->process.is_running(); });
  };
  for (const int number : {signal_number, SIGKILL}) {
    for (const LocalNode* node : nodes) node->process.send_signal(number);
    if (wait_until(have_exited, kExitTimeout)) return;
  }
  for (const LocalNode* node : nodes) {
    if (!node->process.is_running()) continue;
    throw CommandError("{} still runs {} after SIGKILL", node->name, format_duration(kExitTimeout));
  }
}

ClusterStatus wait_for_admission(ClusterConnection& connection, const LocalNodes& nodes,
                                 ProgressPrinter& progress) {
  Result<ClusterStatus> status;
  const auto has_joined = [&](const LocalNode* node) {
    return status && node->has_joined(*status);
  };
  const auto have_all_joined = [&] {
    for (const LocalNode* node : nodes) node->require_running();
    progress.report_progress("Waiting for the nodes to join");
    status = fetch_status(connection, kStatusTimeout);
    return std::ranges::all_of(nodes, has_joined);
  };
  if (wait_interruptibly(have_all_joined, kAdmissionTimeout)) return *status;
  const LocalNode& node = **std::ranges::find_if_not(nodes, has_joined);
  throw CommandError(ETIMEDOUT, "{} has not joined after {}; {} ends with:{}", node.name,
                     format_duration(kAdmissionTimeout), node.process.get_log_path().string(),
                     node.process.read_log_tail());
}

}  // namespace symblock
