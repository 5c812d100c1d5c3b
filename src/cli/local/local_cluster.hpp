// The directory of a local cluster, and the processes that belong to it.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/file_descriptor.hpp"
#include "cli/local/node_process.hpp"
#include "cli/output.hpp"
#include "config/cluster_config.hpp"
#include "management/cluster_status.hpp"

namespace symblock {

// Longer than the readmission delay of a node that was evicted many times.
inline constexpr Duration kAdmissionTimeout = std::chrono::seconds(45);
// Of one status request in a polling loop.
inline constexpr Duration kStatusTimeout = std::chrono::seconds(2);

// Fields that the role lacks are empty.
struct LocalNode {
  std::string name;
  std::string role;  // As in `symblock run`.
  NodeProcess process;
  std::vector<uint16_t> ports;
  std::filesystem::path storage_id_path;  // Empty unless this is a controller or a pool node.
  std::filesystem::path data_directory;
  std::filesystem::path cache_path;
  uint64_t cache_size = 0;
  std::string nbd_uri;
  std::string nvme_endpoint;
  std::filesystem::path vhost_user_directory;
  std::string metrics_uri;
  std::string api_uri;

  [[nodiscard]] bool is_etcd() const { return role == "etcd"; }
  [[nodiscard]] bool is_agent() const { return role == "agent"; }
  [[nodiscard]] bool is_api() const { return role == "api"; }
  // Whether it is only a client of the other nodes.
  [[nodiscard]] bool is_stateless() const { return is_agent() || is_api(); }
  [[nodiscard]] bool has_cache_file() const { return std::filesystem::exists(cache_path); }
  // A running controller keeps a cache whose file was deleted, as by systemd-logind at a logout.
  // A stopped one may have a cache image.
  [[nodiscard]] bool has_cache() const;
  // Whether the node listens on all its ports. Throws CommandError, with the end of the node's
  // log, if its process has exited.
  [[nodiscard]] bool is_listening() const;
  void require_running() const;
  // Whether the map has admitted the node's process, or the etcd member is up. True if it is
  // stateless.
  [[nodiscard]] bool has_joined(const ClusterStatus& status) const;
};

using LocalNodes = std::vector<LocalNode*>;

// Serializes the commands that start and stop the processes of `directory`.
FileDescriptor lock_directory(const std::filesystem::path& directory);
// Creates no lock file unless `directory` has a cluster. Construct the LocalCluster afterward,
// because the lock's previous holder may have added or removed nodes.
FileDescriptor lock_existing_cluster(const std::filesystem::path& directory);

// Methods throw CommandError. Those that start or stop nodes need the directory's lock.
class LocalCluster {
 public:
  // Reads the cluster file in `directory`, which is absolute.
  explicit LocalCluster(std::filesystem::path directory);

  [[nodiscard]] const ClusterConfig& get_config() const { return config_; }
  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] LocalNodes select_nodes(const std::function<bool(const LocalNode&)>& predicate);
  [[nodiscard]] LocalNodes get_nodes();

  // Resumes paused nodes, waits for killed ones to exit, and returns those that are not running.
  LocalNodes collect_stopped_nodes();
  // Starts the nodes, which must be stopped, and updates nodes.json. Starts none if a port is taken
  // or the new caches do not fit in memory.
  void spawn_nodes(const LocalNodes& nodes, bool is_etcd_bootstrap);
  // Writes nodes.json.
  void write_node_list() const;

 private:
  std::filesystem::path directory_;
  ClusterConfig config_;
  std::vector<LocalNode> nodes_;
};

// Sends the signal, and SIGKILL after a timeout. Returns once the processes have exited.
void stop_nodes(const LocalNodes& nodes, int signal_number);

// Returns a status in which all of `nodes` have joined. Throws CommandError, with the end of its
// log, if one of them exits or has not joined within kAdmissionTimeout.
ClusterStatus wait_for_admission(ClusterConnection& connection, const LocalNodes& nodes,
                                 ProgressPrinter& progress);

}  // namespace symblock
