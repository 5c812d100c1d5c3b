#include "config/deployment.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <set>
#include <tuple>

#include "base/units.hpp"
#include "map/cluster_map.hpp"

namespace symblock {
namespace {

// 300 ports apart, for up to 256 shards. etcd's own defaults would collide with Debian's service.
constexpr uint16_t kControllerPort = 7000;
constexpr uint16_t kNvmePort = 4420;
constexpr uint16_t kPoolPort = 7300;
constexpr uint16_t kEtcdClientPort = 7600;
constexpr uint16_t kEtcdPeerPort = 7601;
constexpr uint16_t kApiPort = 7643;
constexpr uint16_t kSecondDiskPort = 7700;
constexpr uint16_t kPortsPerNode = 300;
constexpr uint16_t kMetricsPortOffset = 290;
constexpr uint32_t kDefaultShardCount = 4;
constexpr uint32_t kDefaultPoolShardCount = 2;
constexpr size_t kDefaultEtcdMemberCount = 3;
constexpr uint32_t kMaxDiskCount = 64;  // Per machine. Their ports stay below the ephemeral range.
constexpr std::string_view kDiskInfix = "-disk";
constexpr const char* kStateDirectory = "/var/lib/symblock";

std::string make_node_name(std::string_view machine_name, std::string_view role) {
  return fmt::format("{}-{}", machine_name, role);
}

// `model` is an existing node, which listens for metrics as the new one should, or null.
std::optional<Endpoint> choose_metrics_endpoint(const Machine& machine, uint16_t port,
                                                const NodeConfig* model) {
  if (model == nullptr) {
    // Machines with loopback addresses are one computer, so they cannot share 127.0.0.1.
    return Endpoint{machine.address.starts_with("127.") ? machine.address : "127.0.0.1",
                    static_cast<uint16_t>(port + kMetricsPortOffset)};
  }
  std::optional<Endpoint> endpoint = model->metrics_endpoint;
  if (!endpoint) return endpoint;
  // A wildcard address and 127.0.0.1 mean the same on every machine.
  const bool is_shared = endpoint->host == "0.0.0.0" || endpoint->host == "::" ||
                         endpoint->host == "::1" ||
                         (endpoint->host == "127.0.0.1" && !machine.address.starts_with("127."));
  if (!is_shared) endpoint->host = machine.address;
  endpoint->port += port - model->control_endpoint.port;
  return endpoint;
}

NodeConfig make_node_config(const Machine& machine, std::string_view role, uint16_t port,
                            uint32_t shard_count, const NodeConfig* model) {
  const std::string name = make_node_name(machine.name, role);
  return {.name = name,
          .control_endpoint = {machine.address, port},
          .failure_domain = machine.failure_domain,
          .shard_count = shard_count,
          .data_directory = std::filesystem::path(kStateDirectory) / name,
          .metrics_endpoint = choose_metrics_endpoint(machine, port, model)};
}

Result<void> add_controllers(const DeploymentRequest& request, ClusterConfig& config) {
  ControllerConfig defaults{{.shard_count = kDefaultShardCount}};
  if (!config.controllers.empty()) {
    defaults = config.controllers.back();
  } else if (!request.cache_size) {
    return make_error(EINVAL, "--cache-size is required for a new cluster");
  }
  for (const Machine& machine : request.controller_machines) {
    const NodeConfig node = make_node_config(machine, "controller", kControllerPort,
                                             request.shard_count.value_or(defaults.shard_count),
                                             defaults.name.empty() ? nullptr : &defaults);
    config.controllers.push_back({node, request.cache_size.value_or(defaults.cache_size),
                                  get_default_cache_path(config.cluster_id, node.name)});
    if (defaults.nvme || request.serves_nvme) {
      const NvmeConfig model = defaults.nvme.value_or(NvmeConfig{.endpoint = {.port = kNvmePort}});
      config.controllers.back().nvme = {.endpoint = {machine.address, model.endpoint.port},
                                        .thread_count = model.thread_count};
    }
  }
  return {};
}

Result<void> add_pools(const DeploymentRequest& request, ClusterConfig& config) {
  PoolConfig defaults{{.shard_count = kDefaultPoolShardCount}};
  if (!config.pools.empty()) {
    defaults = config.pools.back();
  } else if (!request.pool_capacity) {
    return make_error(EINVAL, "--pool-capacity is required for a new cluster");
  }
  for (const Machine& machine : request.pool_machines) {
    config.pools.push_back(
        {make_node_config(machine, "pool", kPoolPort,
                          request.pool_shard_count.value_or(defaults.shard_count),
                          defaults.name.empty() ? nullptr : &defaults),
         request.pool_capacity.value_or(defaults.capacity)});
  }
  return {};
}

// Without explicit machines, these are the first pool machines of different failure domains.
Result<std::vector<Machine>> choose_etcd_machines(const DeploymentRequest& request) {
  if (!request.etcd_machines.empty()) return request.etcd_machines;
  std::vector<Machine> machines;
  std::set<std::string> domains;
  for (const auto* candidates : {&request.pool_machines, &request.controller_machines}) {
    for (const Machine& machine : *candidates) {
      if (domains.insert(machine.failure_domain).second) machines.push_back(machine);
      if (machines.size() == kDefaultEtcdMemberCount) return machines;
    }
  }
  return make_error(EINVAL,
                    "the machines are in {} failure domains, and etcd needs {} to survive the loss "
                    "of one; list more machines, or place the members with --etcd",
                    domains.size(), kDefaultEtcdMemberCount);
}

Result<void> add_etcd_members(const DeploymentRequest& request, ClusterConfig& config) {
  return choose_etcd_machines(request).map([&config](const std::vector<Machine>& machines) {
    for (const Machine& machine : machines) {
      const std::string name = make_node_name(machine.name, "etcd");
      config.etcd_members.push_back({name, machine.address, kEtcdClientPort, kEtcdPeerPort,
                                     std::filesystem::path(kStateDirectory) / name});
    }
  });
}

std::string get_machine_name(std::string_view node_name, std::string_view role) {
  const std::string suffix = make_node_name("", role);
  if (node_name.ends_with(suffix)) node_name.remove_suffix(suffix.size());
  return std::string(node_name);
}

std::string get_machine_name(const PoolConfig& pool) {
  const std::string name = get_machine_name(pool.name, "pool");
  return pool.control_endpoint.port < kSecondDiskPort ? name
                                                      : name.substr(0, name.rfind(kDiskInfix));
}

// Each disk has a pool node of its own, so it fails, drains and is replaced by itself.
Result<void> add_disk(const PoolDisk& disk, std::optional<uint32_t> shard_count,
                      ClusterConfig& config) {
  const auto sibling =
      std::ranges::find(config.pools, disk.machine_name,
                        [](const PoolConfig& pool) { return get_machine_name(pool); });
  if (sibling == config.pools.end()) {
    return make_error(
        EINVAL, "--pool-disk: machine '{}' has no pool node; list it with --pool or --storage",
        disk.machine_name);
  }
  for (uint32_t number = 2; number <= kMaxDiskCount; ++number) {
    const Machine instance{fmt::format("{}{}{}", disk.machine_name, kDiskInfix, number),
                           sibling->control_endpoint.host, sibling->failure_domain};
    if (find_config(config.pools, make_node_name(instance.name, "pool")) != nullptr) continue;
    const auto port = static_cast<uint16_t>(kSecondDiskPort + (number - 2) * kPortsPerNode);
    config.pools.push_back({make_node_config(instance, "pool", port,
                                             shard_count.value_or(sibling->shard_count), &*sibling),
                            disk.capacity});
    return {};
  }
  return make_error(EINVAL, "--pool-disk: machine '{}' already has {} disks", disk.machine_name,
                    kMaxDiskCount);
}

template <typename Entry>
Result<void> check_node_names(std::string_view role, const std::vector<Entry>& entries) {
  for (const Entry& entry : entries) {
    if (get_machine_name(entry.name, role) != entry.name) continue;
    return make_error(EINVAL, "{} '{}': the systemd units expect the name {}", role, entry.name,
                      make_node_name("MACHINE", role));
  }
  return {};
}

// A machine that is described in two ways could get both copies of a block.
Result<void> check_machines_agree(const ClusterConfig& config) {
  std::vector<Machine> machines;
  const auto add_machine = [&machines](const NodeConfig& node, const std::string& name) {
    machines.push_back({name, node.control_endpoint.host, node.failure_domain});
  };
  for (const ControllerConfig& node : config.controllers) {
    add_machine(node, get_machine_name(node.name, "controller"));
  }
  for (const PoolConfig& node : config.pools) add_machine(node, get_machine_name(node));
  for (const EtcdConfig& member : config.etcd_members) {
    machines.push_back({get_machine_name(member.name, "etcd"), member.address});
  }
  std::map<std::string, const Machine*> machines_by_name;
  for (const Machine& machine : machines) {
    const Machine& first = *machines_by_name.try_emplace(machine.name, &machine).first->second;
    if (first.address != machine.address) {
      return make_error(EINVAL, "machine '{}' has two addresses, {} and {}", machine.name,
                        first.address, machine.address);
    }
    if (!machine.failure_domain.empty() && first.failure_domain != machine.failure_domain) {
      return make_error(EINVAL, "machine '{}' has two failure domains, '{}' and '{}'", machine.name,
                        first.failure_domain, machine.failure_domain);
    }
  }
  return {};
}

size_t count_configured_domains(const ClusterConfig& config) {
  std::set<std::string_view> domains;
  for (const PoolConfig& pool : config.pools) domains.insert(pool.failure_domain);
  return domains.size();
}

}  // namespace

Result<Machine> parse_machine(std::string_view text) {
  const size_t name_end = text.find('=');
  if (name_end == 0 || name_end == std::string_view::npos) {
    return make_error(EINVAL, "machine '{}': expected NAME=ADDRESS or NAME=ADDRESS@FAILURE_DOMAIN",
                      text);
  }
  const std::string_view name = text.substr(0, name_end);
  const std::string_view location = text.substr(name_end + 1);
  const size_t address_end = location.find('@');
  return Machine{
      std::string(name), std::string(location.substr(0, address_end)),
      std::string(address_end == std::string_view::npos ? name : location.substr(address_end + 1))};
}

Result<PoolDisk> parse_pool_disk(std::string_view text) {
  const size_t name_end = text.find('=');
  if (name_end == std::string_view::npos)
    return make_error(EINVAL, "disk '{}': expected NAME=SIZE", text);
  return parse_size(text.substr(name_end + 1)).map([&](uint64_t capacity) {
    return PoolDisk{std::string(text.substr(0, name_end)), capacity};
  });
}

Result<void> set_initial_replica_count(uint32_t count, ClusterConfig& config) {
  config.pool_replica_count = count;
  const size_t domain_count = count_configured_domains(config);
  // The validation refuses fewer than two domains, and other counts.
  if (count != kMaxPoolReplicaCount || domain_count >= count) return {};
  return make_error(EINVAL, "--pool-replicas {}: the pool nodes are in only {} failure domains",
                    count, domain_count);
}

Result<void> add_machines(const DeploymentRequest& request, ClusterConfig& config) {
  const bool is_new_cluster = config.etcd_members.empty();
  if (!is_new_cluster && !request.etcd_machines.empty()) {
    return make_error(EINVAL, "--etcd {}: etcd members cannot be added to an existing cluster",
                      request.etcd_machines.front().name);
  }
  if (!is_new_cluster && request.slice_count) {
    return make_error(EINVAL, "--slices {}: the slice count of an existing cluster is fixed",
                      *request.slice_count);
  }
  if (!is_new_cluster && request.pool_replica_count) {
    return make_error(EINVAL, "--pool-replicas {}: use 'symblock pool set' for an existing cluster",
                      *request.pool_replica_count);
  }
  // These options would otherwise appear to resize the existing nodes.
  if (!is_new_cluster && request.controller_machines.empty() &&
      (request.cache_size || request.shard_count)) {
    return make_error(EINVAL, "--cache-size and --shards apply only to added controllers");
  }
  if (!is_new_cluster && request.pool_machines.empty() &&
      (request.pool_capacity || (request.pool_shard_count && request.pool_disks.empty()))) {
    return make_error(EINVAL, "--pool-capacity and --pool-shards apply only to added pool nodes");
  }
  if (auto added = add_controllers(request, config); !added) return added;
  if (auto added = add_pools(request, config); !added) return added;
  for (const PoolDisk& disk : request.pool_disks) {
    if (auto added = add_disk(disk, request.pool_shard_count, config); !added) return added;
  }
  if (is_new_cluster) {
    if (auto added = add_etcd_members(request, config); !added) return added;
    // Only a machine whose administrator enables symblock-api.service listens there.
    const bool is_ipv6 = config.etcd_members.front().address.find(':') != std::string::npos;
    config.api_endpoint = {is_ipv6 ? "::" : "0.0.0.0", kApiPort};
    config.slice_count = request.slice_count.value_or(choose_slice_count(config));
    // Three replicas are rebuilt only with a fourth failure domain.
    const uint32_t count = request.pool_replica_count.value_or(
        count_configured_domains(config) > kMaxPoolReplicaCount ? kMaxPoolReplicaCount
                                                                : kMinPoolReplicaCount);
    if (auto result = set_initial_replica_count(count, config); !result) return result;
  }
  return validate_cluster_config(config).and_then([&] {
    return check_node_names("etcd", config.etcd_members)
        .and_then([&] { return check_node_names("pool", config.pools); })
        .and_then([&] { return check_node_names("controller", config.controllers); })
        .and_then([&] { return check_machines_agree(config); })
        .and_then([&] { return check_failure_domains(config); });
  });
}

Result<void> check_etcd_change(const std::vector<EtcdConfig>& previous_members,
                               const std::vector<EtcdConfig>& members) {
  if (members.size() != previous_members.size()) {
    return make_error(EINVAL, "the number of etcd members cannot change from {} to {}",
                      previous_members.size(), members.size());
  }
  std::vector<std::string_view> moved_names;
  for (const EtcdConfig& member : members) {
    const auto has_same_endpoints = [&member](const EtcdConfig& previous) {
      return std::tie(previous.address, previous.client_port, previous.peer_port) ==
             std::tie(member.address, member.client_port, member.peer_port);
    };
    const EtcdConfig* previous = find_config(previous_members, member.name);
    if (previous != nullptr ? !has_same_endpoints(*previous)
                            : std::ranges::none_of(previous_members, has_same_endpoints)) {
      moved_names.push_back(member.name);
    }
  }
  if (moved_names.size() <= 1) return {};
  return make_error(EINVAL,
                    "etcd members {} have new addresses or ports, but only one can change at a "
                    "time: change the next one once its predecessor has restarted and 'symblock "
                    "status' shows ok",
                    fmt::join(moved_names, ", "));
}

std::map<std::string, std::vector<ServiceUnit>> list_machine_units(const ClusterConfig& config) {
  std::map<std::string, std::vector<ServiceUnit>> machines;
  const auto add_entries = [&machines](std::string_view role, const auto& entries) {
    for (const auto& entry : entries) {
      const std::string name = get_machine_name(entry.name, role);
      machines[name].push_back({role, name});
    }
  };
  add_entries("etcd", config.etcd_members);
  for (const PoolConfig& pool : config.pools) {
    machines[get_machine_name(pool)].push_back({"pool", get_machine_name(pool.name, "pool")});
  }
  add_entries("controller", config.controllers);
  return machines;
}

}  // namespace symblock
