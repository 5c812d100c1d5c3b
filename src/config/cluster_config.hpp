// The cluster file, which describes every node. docs/configuration.md lists its keys.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.hpp"
#include "base/types.hpp"
#include "block/storage_limits.hpp"
#include "config/client_config.hpp"
#include "io/reactor.hpp"

namespace symblock {

inline constexpr uint32_t kMaxThreadCount = 256;  // Of shards, and of NBD threads.
inline constexpr uint32_t kMaxNvmeThreadCount = 16;
inline constexpr const char* kDefaultCacheDirectory = "/dev/shm";

struct EtcdConfig {
  std::string name;
  std::string address;
  uint16_t client_port = 0;
  uint16_t peer_port = 0;
  std::filesystem::path data_directory;

  friend bool operator==(const EtcdConfig&, const EtcdConfig&) = default;
};

// What controllers and pool nodes have in common.
struct NodeConfig {
  std::string name;
  // Shard i listens on the control port + 1 + i, so a node uses shard_count + 1 consecutive ports.
  Endpoint control_endpoint;
  std::string failure_domain;  // By default that of another node at the address, or the address.
  uint32_t shard_count = 1;
  std::filesystem::path data_directory;  // Holds the newest map, and a pool node's logs.
  std::optional<Endpoint> metrics_endpoint;

  friend bool operator==(const NodeConfig&, const NodeConfig&) = default;
};

struct NbdConfig {
  Endpoint endpoint;
  uint32_t thread_count = 1;

  friend bool operator==(const NbdConfig&, const NbdConfig&) = default;
};

struct NvmeConfig {
  Endpoint endpoint;
  uint32_t thread_count = 1;
  std::string advertised_address;  // Empty unless the file sets it.

  friend bool operator==(const NvmeConfig&, const NvmeConfig&) = default;
};

struct ControllerConfig : NodeConfig {
  uint64_t cache_size = 0;           // For all shards together.
  std::filesystem::path cache_path;  // A file on tmpfs or hugetlbfs.
  std::optional<NbdConfig> nbd;
  std::optional<NvmeConfig> nvme{};

  friend bool operator==(const ControllerConfig&, const ControllerConfig&) = default;
};

struct PoolConfig : NodeConfig {
  uint64_t capacity = 0;                               // For all shards together.
  uint64_t index_cache_size = kDefaultIndexCacheSize;  // Per shard.

  friend bool operator==(const PoolConfig&, const PoolConfig&) = default;
};

struct AgentConfig {
  std::string name;  // Also the host name that owns the agent's sessions.
  NbdConfig nbd;
  std::optional<Endpoint> metrics_endpoint;

  friend bool operator==(const AgentConfig&, const AgentConfig&) = default;
};

struct ClusterConfig {
  uint64_t cluster_id = 0;      // Random and not 0.
  uint32_t slice_count = 4096;  // Base slices: a power of two, fixed when the cluster is created.
  Duration failure_timeout = std::chrono::milliseconds(500);
  bool is_timeout_adaptive = true;  // Unless the file sets failure_timeout.
  Duration max_dirty_age = std::chrono::seconds(30);
  double destage_threshold = 0.6;
  std::vector<EtcdConfig> etcd_members;  // 1, 3 or 5.
  std::vector<ControllerConfig> controllers;
  std::vector<PoolConfig> pools;
  std::vector<AgentConfig> agents;
  std::filesystem::path key_path = "cluster.key";
  Credential credential;  // The nodes'. Its key is stored at key_path, not in the cluster file.
  // The host that the NBD clients at each IP address act as. Other TCP clients are refused.
  std::map<std::string, std::string> nbd_hosts;
  // Whether NBD clients at loopback addresses that nbd_hosts omits reach every volume.
  bool trusts_loopback_nbd = false;
  std::optional<bool> pins_shards;  // See node/cpu_placement.hpp.
  // By default, a controller does so unless its address is a loopback one, as in a local cluster.
  std::optional<bool> preallocates_cache_images;
  // The same for the files of a pool node, and for the reserve of an etcd member.
  std::optional<bool> preallocates_pool_files;
  std::optional<bool> preallocates_etcd_reserve;
  uint32_t pool_replica_count = 2;         // Of a new cluster. Afterward the map has it.
  std::optional<Endpoint> api_endpoint{};  // Of `run api`, on whichever machine runs it.

  friend bool operator==(const ClusterConfig&, const ClusterConfig&) = default;
};

// The sizes that a user asks of `up` or `init`, per node. Those that were not given are empty.
struct SizeSettings {
  std::optional<uint32_t> shard_count;
  std::optional<uint64_t> cache_size;
  std::optional<uint32_t> pool_shard_count;
  std::optional<uint64_t> pool_capacity;
  std::optional<uint32_t> slice_count;         // Of the cluster.
  std::optional<uint32_t> pool_replica_count;  // Of the cluster.
};

// Checks ranges, and that names, ports and paths do not collide. Errors name the key and the value.
Result<void> validate_cluster_config(const ClusterConfig& config);
// Checks that each address is in one failure domain. It is no part of the validation, because the
// nodes of an existing cluster with that mistake must still start.
Result<void> check_failure_domains(const ClusterConfig& config);
// Reads and validates the file, and reads the key file that it names. Relative paths in the file
// are resolved against the file's directory.
Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path);
// The same, but does not read the key file.
Result<ClusterConfig> load_cluster_config_without_key(const std::filesystem::path& path);
// Validates, and replaces the file atomically. save_cluster_key writes the key file.
Result<void> save_cluster_config(const ClusterConfig& config, const std::filesystem::path& path);
// Appends the controllers and pool nodes that `config` has beyond the file's. Comments are kept.
Result<void> extend_cluster_file(const ClusterConfig& config, const std::filesystem::path& path);

// Returns the controllers, and then the pool nodes.
std::vector<NodeConfig> list_storage_nodes(const ClusterConfig& config);
// The default slice count, or more if the controllers have many shards or large caches.
uint32_t choose_slice_count(const ClusterConfig& config);
// The files in the directory of `up` or `init`, or in a bundle.
std::filesystem::path get_cluster_file_path(const std::filesystem::path& directory);
std::filesystem::path get_client_file_path(const std::filesystem::path& directory);
std::filesystem::path get_api_authority_path(const std::filesystem::path& directory);
std::filesystem::path get_default_cache_path(uint64_t cluster_id, std::string_view controller_name);

// Returns a client with the cluster key, which no deletion of an administrator affects.
ClientConfig make_client_config(const ClusterConfig& config);
// Returns the client file of the cluster's `directory`, with the current controllers. It keeps the
// administrator of an existing file whose key is from this cluster key, and otherwise is the first.
ClientConfig make_client_file(const ClusterConfig& config, const std::filesystem::path& directory);

// Returns the entry of ClusterConfig::controllers, pools, agents or etcd_members, or null.
template <typename Entry>
const Entry* find_config(const std::vector<Entry>& entries, std::string_view name) {
  for (const Entry& entry : entries) {
    if (entry.name == name) return &entry;
  }
  return nullptr;
}

}  // namespace symblock
