#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <sys/un.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <set>

#include "base/units.hpp"
#include "block/storage_limits.hpp"
#include "config/cluster_config.hpp"
#include "io/endpoint_text.hpp"
#include "map/map_check.hpp"
#include "map/name_folding.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxNameLength = 63;
constexpr uint64_t kMaxShardSize = kMaxPoolShardCapacity;
constexpr Duration kMinFailureTimeout = std::chrono::milliseconds(100);
constexpr Duration kMaxFailureTimeout = std::chrono::hours(1);

bool is_valid_name(std::string_view name) {
  return name.size() <= kMaxNameLength && check_name(name, "node");
}

// Keeps the first violation.
class ClusterValidator {
 public:
  Result<void> validate_cluster(const ClusterConfig& config) {
    check_settings(config);
    for (const EtcdConfig& member : config.etcd_members) check_etcd(member);
    for (const ControllerConfig& controller : config.controllers) check_controller(controller);
    std::set<std::string_view> pool_domains;
    for (const PoolConfig& pool : config.pools) {
      check_node("pool", pool);
      check_storage_size("capacity", pool.capacity, pool.shard_count, kMinPoolShardCapacity);
      pool_domains.insert(pool.failure_domain);
    }
    for (const AgentConfig& agent : config.agents) {
      begin_entry("agent", agent.name);
      check_nbd(agent.nbd);
      check_metrics_endpoint(agent.metrics_endpoint);
    }
    for (const auto& [address, host_name] : config.nbd_hosts) check_nbd_client(address, host_name);
    context_.clear();
    check_value(pool_domains.size() >= 2, "number of [[pool]] failure domains", pool_domains.size(),
                "expected at least 2, since two copies never share a failure_domain");
    return result_;
  }

 private:
  template <typename Value>
  void check_value(bool is_valid, std::string_view key, const Value& value,
                   std::string_view reason) {
    if (is_valid || !result_) return;
    result_ = make_error(EINVAL, "{}{} = {}: {}", context_, key, value, reason);
  }

  void check_settings(const ClusterConfig& config) {
    check_value(config.cluster_id != 0, "cluster_id", config.cluster_id, "expected a random ID");
    check_value(check_base_slice_count(config.slice_count).has_value(), "slices",
                config.slice_count,
                fmt::format("expected a power of two from 2 to {}", kMaxBaseSliceCount));
    check_value(config.pool_replica_count >= kMinPoolReplicaCount &&
                    config.pool_replica_count <= kMaxPoolReplicaCount,
                "pool_replicas", config.pool_replica_count, "expected 2 or 3");
    if (config.api_endpoint) {
      check_value(config.api_endpoint->port != 0, "api_listen",
                  format_endpoint_text(*config.api_endpoint), "expected ADDRESS:PORT");
    }
    check_value(
        config.failure_timeout >= kMinFailureTimeout &&
            config.failure_timeout <= kMaxFailureTimeout,
        "failure_timeout", format_duration(config.failure_timeout),
        fmt::format("expected at least {} and at most {}", format_duration(kMinFailureTimeout),
                    format_duration(kMaxFailureTimeout)));
    check_value(config.max_dirty_age > Duration::zero(), "destage_age",
                format_duration(config.max_dirty_age), "expected a positive duration");
    check_value(config.destage_threshold > 0 && config.destage_threshold < 1, "destage_threshold",
                config.destage_threshold, "expected a fraction above 0 and below 1");
    const size_t member_count = config.etcd_members.size();
    check_value(member_count == 1 || member_count == 3 || member_count == 5,
                "number of [[etcd]] members", member_count, "expected 1, 3 or 5");
    check_value(!config.controllers.empty(), "number of [[controller]] nodes", 0,
                "expected at least 1");
  }

  void begin_entry(std::string_view role, const std::string& name) {
    const std::string escaped_name = absl::CHexEscape(name);
    context_ = fmt::format("{} '{}': ", role, escaped_name);
    name_ = name;
    check_value(is_valid_name(name), "name", escaped_name,
                fmt::format("expected 1 to {} letters, digits, '-', '_' or '.', starting with a "
                            "letter or a digit",
                            kMaxNameLength));
    check_value(names_.insert(name).second, "name", name, "another entry has this name");
  }

  void check_address(const std::string& address) {
    check_value(is_ip_address(address) && address != "0.0.0.0" && address != "::", "address",
                address, "expected the numeric IP address at which the other nodes reach it");
  }

  // Records that the current entry uses `resource`, a port or a path, on the machine at `address`.
  void reserve_resource(std::string_view key, const std::string& address,
                        const std::string& resource) {
    const auto [owner, is_new] = resource_owners_.try_emplace({address, resource}, name_);
    check_value(is_new, key, resource,
                fmt::format("'{}' already uses it at address {}", owner->second, address));
  }

  void reserve_port(std::string_view key, const std::string& address, uint32_t port) {
    check_value(port != 0, key, port, "expected a port from 1 to 65535");
    reserve_resource(key, address, std::to_string(port));
  }

  void reserve_path(std::string_view key, const std::string& address,
                    const std::filesystem::path& path) {
    check_value(!path.empty(), key, "''", "expected a path");
    reserve_resource(key, address, (path / "").lexically_normal().parent_path());
  }

  void check_thread_count(std::string_view key, uint32_t count,
                          uint32_t max_count = kMaxThreadCount) {
    check_value(count >= 1 && count <= max_count, key, count,
                fmt::format("expected 1 to {}", max_count));
  }

  void check_storage_size(std::string_view key, uint64_t size, uint32_t shard_count,
                          uint64_t min_shard_size) {
    check_value(size >= shard_count * min_shard_size && size <= shard_count * kMaxShardSize, key,
                format_exact_size(size),
                fmt::format("expected {} to {} with shards = {}",
                            format_exact_size(shard_count * min_shard_size),
                            format_exact_size(shard_count * kMaxShardSize), shard_count));
  }

  void check_etcd(const EtcdConfig& member) {
    begin_entry("etcd", member.name);
    check_address(member.address);
    reserve_port("client_port", member.address, member.client_port);
    reserve_port("peer_port", member.address, member.peer_port);
    reserve_path("data_dir", member.address, member.data_directory);
  }

  // Two spellings of one rack would let it hold both copies of a block.
  void check_failure_domain(const std::string& domain) {
    const std::string normalized = fold_name(domain);
    check_value(!normalized.empty(), "failure_domain", "''", "expected a name");
    const std::string& first = domain_spellings_.try_emplace(normalized, domain).first->second;
    check_value(domain == first, "failure_domain", fmt::format("{:?}", domain),
                fmt::format("it differs from {:?} only in case, spaces, dashes or Unicode encoding",
                            first));
  }

  void check_node(std::string_view role, const NodeConfig& node) {
    begin_entry(role, node.name);
    const auto& [address, port] = node.control_endpoint;
    check_address(address);
    check_thread_count("shards", node.shard_count);
    check_value(port + node.shard_count <= UINT16_MAX, "port", port,
                fmt::format("the last shard's port, port + {}, exceeds 65535", node.shard_count));
    reserve_port("port", address, port);
    for (uint32_t offset = 1; offset <= node.shard_count && result_; ++offset) {
      reserve_port(fmt::format("port + {}", offset), address, port + offset);
    }
    check_failure_domain(node.failure_domain);
    reserve_path("data_dir", address, node.data_directory);
    check_metrics_endpoint(node.metrics_endpoint);
    if (node.metrics_endpoint) reserve_port("metrics_listen", address, node.metrics_endpoint->port);
  }

  void check_metrics_endpoint(const std::optional<Endpoint>& endpoint) {
    if (!endpoint) return;
    check_value(endpoint->port != 0, "metrics_listen", format_endpoint_text(*endpoint),
                "expected ADDRESS:PORT");
  }

  void check_nbd(const NbdConfig& nbd) {
    check_thread_count("nbd_threads", nbd.thread_count);
    constexpr size_t kMaxPathLength = sizeof(sockaddr_un::sun_path) - 1;
    check_value(nbd.endpoint.host.size() <= kMaxPathLength, "nbd_listen",
                format_endpoint_text(nbd.endpoint),
                fmt::format("a socket path has at most {} bytes", kMaxPathLength));
  }

  void check_nbd_client(const std::string& address, const std::string& host_name) {
    context_ = "nbd_client: ";
    check_value(is_canonical_address(address), "address", address,
                "expected a numeric IP address, with IPv6 in its shortest lowercase form");
    check_value(check_name(host_name, "host").has_value(), "host", host_name,
                "expected a host's name");
  }

  void check_nvme(const NvmeConfig& nvme, const std::string& address) {
    check_value(nvme.endpoint.port != 0, "nvme_listen", format_endpoint_text(nvme.endpoint),
                "expected ADDRESS:PORT");
    reserve_port("nvme_listen", address, nvme.endpoint.port);
    check_thread_count("nvme_threads", nvme.thread_count, kMaxNvmeThreadCount);
    check_value(nvme.advertised_address.empty() || is_canonical_address(nvme.advertised_address),
                "nvme_advertised_address", nvme.advertised_address,
                "expected a numeric IP address, with IPv6 in its shortest lowercase form");
  }

  void check_controller(const ControllerConfig& controller) {
    check_node("controller", controller);
    const std::string& address = controller.control_endpoint.host;
    // The extra extent per shard covers the header and alignment.
    check_storage_size("cache_size", controller.cache_size, controller.shard_count,
                       kMinShardCacheSize + kExtentSize);
    reserve_path("cache_path", address, controller.cache_path);
    if (controller.nvme) check_nvme(*controller.nvme, address);
    if (!controller.nbd) return;
    check_nbd(*controller.nbd);
    const Endpoint& endpoint = controller.nbd->endpoint;
    reserve_resource("nbd_listen", address,
                     endpoint.port == 0 ? endpoint.host : std::to_string(endpoint.port));
  }

  Result<void> result_;
  std::string context_;
  std::string name_;
  std::set<std::string> names_;
  std::map<std::string, std::string> domain_spellings_;
  std::map<std::pair<std::string, std::string>, std::string> resource_owners_;
};

}  // namespace

Result<void> validate_cluster_config(const ClusterConfig& config) {
  return ClusterValidator().validate_cluster(config);
}

}  // namespace symblock
