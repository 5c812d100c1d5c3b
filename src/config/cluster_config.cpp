#include "config/cluster_config.hpp"

#include <algorithm>
#include <array>
#include <bit>

#include "base/units.hpp"
#include "config/key_file.hpp"
#include "config/toml_file.hpp"
#include "io/endpoint_text.hpp"
#include "map/failure_domains.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

constexpr uint32_t kMinSlicesPerShard = 16;
constexpr std::array kOptionalBooleanKeys{
    std::pair("pin_shards", &ClusterConfig::pins_shards),
    std::pair("preallocate_cache_images", &ClusterConfig::preallocates_cache_images),
    std::pair("preallocate_pool_files", &ClusterConfig::preallocates_pool_files),
    std::pair("preallocate_etcd_reserve", &ClusterConfig::preallocates_etcd_reserve)};

EtcdConfig read_etcd(TableReader& reader) {
  EtcdConfig member;
  reader.require_keys({"name", "address", "client_port", "peer_port", "data_dir"});
  reader.read_string("name", member.name);
  reader.read_string("address", member.address);
  reader.read_integer("client_port", member.client_port);
  reader.read_integer("peer_port", member.peer_port);
  reader.read_path("data_dir", member.data_directory);
  return member;
}

std::optional<Endpoint> read_metrics_endpoint(TableReader& reader) {
  Endpoint endpoint;
  reader.read_endpoint("metrics_listen", endpoint);
  return reader.has_key("metrics_listen") ? std::optional(endpoint) : std::nullopt;
}

void read_node(TableReader& reader, NodeConfig& node) {
  reader.require_keys({"name", "address", "port", "data_dir"});
  reader.read_string("name", node.name);
  reader.read_string("address", node.control_endpoint.host);
  reader.read_integer("port", node.control_endpoint.port);
  reader.read_string("failure_domain", node.failure_domain);
  if (reader.has_key("failure_domain") && node.failure_domain.empty()) {
    reader.reject_value("failure_domain", "expected a name");
  }
  reader.read_integer("shards", node.shard_count);
  reader.read_path("data_dir", node.data_directory);
  node.metrics_endpoint = read_metrics_endpoint(reader);
}

// The default is the address, or with `is_inherited` the domain of another node at that address.
ClusterConfig assign_default_domains(ClusterConfig config, bool is_inherited) {
  std::vector<NodeConfig*> nodes;
  nodes.reserve(config.pools.size() + config.controllers.size());
  for (NodeConfig& node : config.pools) nodes.push_back(&node);
  for (NodeConfig& node : config.controllers) nodes.push_back(&node);
  for (NodeConfig* node : nodes) {
    if (!node->failure_domain.empty()) continue;
    const std::string& address = node->control_endpoint.host;
    const auto other = std::ranges::find_if(nodes, [&](const NodeConfig* candidate) {
      return is_inherited && !candidate->failure_domain.empty() &&
             is_same_address(candidate->control_endpoint.host, address);
    });
    node->failure_domain = other == nodes.end() ? address : (*other)->failure_domain;
  }
  return config;
}

NbdConfig read_nbd(TableReader& reader) {
  NbdConfig nbd;
  reader.read_endpoint("nbd_listen", nbd.endpoint);
  reader.read_integer("nbd_threads", nbd.thread_count);
  return nbd;
}

std::optional<NvmeConfig> read_nvme(TableReader& reader) {
  NvmeConfig nvme;
  reader.read_endpoint("nvme_listen", nvme.endpoint);
  reader.read_integer("nvme_threads", nvme.thread_count);
  reader.read_string("nvme_advertised_address", nvme.advertised_address);
  return reader.has_key("nvme_listen") ? std::optional(nvme) : std::nullopt;
}

ControllerConfig read_controller(TableReader& reader) {
  ControllerConfig controller;
  read_node(reader, controller);
  reader.require_keys({"cache_size", "cache_path"});
  reader.read_size("cache_size", controller.cache_size);
  reader.read_path("cache_path", controller.cache_path);
  NbdConfig nbd = read_nbd(reader);
  if (reader.has_key("nbd_listen")) controller.nbd = std::move(nbd);
  controller.nvme = read_nvme(reader);
  return controller;
}

PoolConfig read_pool(TableReader& reader) {
  PoolConfig pool;
  read_node(reader, pool);
  reader.require_keys({"capacity"});
  reader.read_size("capacity", pool.capacity);
  reader.read_size("index_cache_size", pool.index_cache_size);
  return pool;
}

AgentConfig read_agent(TableReader& reader) {
  AgentConfig agent;
  reader.require_keys({"name", "nbd_listen"});
  reader.read_string("name", agent.name);
  agent.nbd = read_nbd(reader);
  agent.metrics_endpoint = read_metrics_endpoint(reader);
  return agent;
}

void read_nbd_client(TableReader& reader, ClusterConfig& config) {
  std::string address;
  std::string host_name;
  reader.require_keys({"address", "host"});
  reader.read_string("address", address);
  reader.read_string("host", host_name);
  if (reader.has_key("address") && !config.nbd_hosts.emplace(address, host_name).second) {
    reader.reject_value("address", "another [[nbd_client]] has this address");
  }
}

template <typename Entry>
void read_entries(TableReader& reader, std::string_view key, std::vector<Entry>& entries,
                  Entry (*read_entry)(TableReader&)) {
  reader.read_tables(key, [&](TableReader& table) { entries.push_back(read_entry(table)); });
}

toml::table make_table(const EtcdConfig& member) {
  return toml::table{{"name", member.name},
                     {"address", member.address},
                     {"client_port", int64_t{member.client_port}},
                     {"peer_port", int64_t{member.peer_port}},
                     {"data_dir", member.data_directory.string()}};
}

void insert_metrics_endpoint(toml::table& table, const std::optional<Endpoint>& endpoint) {
  if (endpoint) table.insert("metrics_listen", format_endpoint_text(*endpoint));
}

toml::table make_node_table(const NodeConfig& node) {
  toml::table table{{"name", node.name},
                    {"address", node.control_endpoint.host},
                    {"port", int64_t{node.control_endpoint.port}},
                    {"failure_domain", node.failure_domain},
                    {"shards", int64_t{node.shard_count}},
                    {"data_dir", node.data_directory.string()}};
  insert_metrics_endpoint(table, node.metrics_endpoint);
  return table;
}

void insert_nbd(toml::table& table, const NbdConfig& nbd) {
  table.insert("nbd_listen", format_endpoint_text(nbd.endpoint));
  table.insert("nbd_threads", int64_t{nbd.thread_count});
}

void insert_nvme(toml::table& table, const NvmeConfig& nvme) {
  table.insert("nvme_listen", format_endpoint_text(nvme.endpoint));
  table.insert("nvme_threads", int64_t{nvme.thread_count});
  if (!nvme.advertised_address.empty()) {
    table.insert("nvme_advertised_address", nvme.advertised_address);
  }
}

toml::table make_table(const ControllerConfig& controller) {
  toml::table table = make_node_table(controller);
  table.insert("cache_size", format_exact_size(controller.cache_size));
  table.insert("cache_path", controller.cache_path.string());
  if (controller.nbd) insert_nbd(table, *controller.nbd);
  if (controller.nvme) insert_nvme(table, *controller.nvme);
  return table;
}

toml::table make_table(const PoolConfig& pool) {
  toml::table table = make_node_table(pool);
  table.insert("capacity", format_exact_size(pool.capacity));
  if (pool.index_cache_size != kDefaultIndexCacheSize) {
    table.insert("index_cache_size", format_exact_size(pool.index_cache_size));
  }
  return table;
}

toml::table make_table(const AgentConfig& agent) {
  toml::table table{{"name", agent.name}};
  insert_nbd(table, agent.nbd);
  insert_metrics_endpoint(table, agent.metrics_endpoint);
  return table;
}

template <typename Entry>
void insert_entries(toml::table& table, std::string_view key, const std::vector<Entry>& entries,
                    size_t first_index = 0) {
  toml::array tables;
  for (size_t index = first_index; index < entries.size(); ++index) {
    tables.push_back(make_table(entries[index]));
  }
  if (!tables.empty()) table.insert(key, std::move(tables));
}

}  // namespace

Result<ClusterConfig> load_cluster_config_without_key(const std::filesystem::path& path) {
  ClusterConfig config;
  config.key_path =
      (std::filesystem::absolute(path).parent_path() / config.key_path).lexically_normal();
  const auto parsed = read_toml_file(path, [&config](TableReader& reader) {
    reader.require_keys({"cluster_id"});
    reader.read_identifier("cluster_id", config.cluster_id);
    reader.read_integer("slices", config.slice_count);
    reader.read_integer("pool_replicas", config.pool_replica_count);
    config.is_timeout_adaptive = !reader.has_key("failure_timeout");
    reader.read_duration("failure_timeout", config.failure_timeout);
    reader.read_duration("destage_age", config.max_dirty_age);
    reader.read_number("destage_threshold", config.destage_threshold);
    read_entries(reader, "etcd", config.etcd_members, read_etcd);
    read_entries(reader, "controller", config.controllers, read_controller);
    read_entries(reader, "pool", config.pools, read_pool);
    read_entries(reader, "agent", config.agents, read_agent);
    if (reader.has_key("api_listen"))
      reader.read_endpoint("api_listen", config.api_endpoint.emplace());
    reader.read_path("key_file", config.key_path);
    reader.read_boolean("trust_loopback_nbd", config.trusts_loopback_nbd);
    for (const auto& [key, field] : kOptionalBooleanKeys) {
      if (reader.has_key(key)) reader.read_boolean(key, (config.*field).emplace());
    }
    reader.read_tables("nbd_client", [&](TableReader& table) { read_nbd_client(table, config); });
  });
  if (!parsed) return tl::unexpected(parsed.error());
  // Inheritance can leave a single pool domain in a file that release 0.1.0 accepted. Its nodes
  // must still start, and check_failure_domains refuses new ones.
  const bool is_inherited =
      validate_cluster_config(assign_default_domains(config, true)).has_value();
  config = assign_default_domains(std::move(config), is_inherited);
  if (const auto valid = validate_cluster_config(config); !valid) {
    return make_error(valid.error().code, "{}: {}", path.string(), valid.error().message);
  }
  return config;
}

Result<ClusterConfig> load_cluster_config(const std::filesystem::path& path) {
  return load_cluster_config_without_key(path).and_then([](ClusterConfig config) {
    return load_cluster_key(config.key_path, config.cluster_id).map([&](const Secret& key) {
      config.credential.key = key;
      return std::move(config);
    });
  });
}

Result<void> save_cluster_config(const ClusterConfig& config, const std::filesystem::path& path) {
  if (auto valid = validate_cluster_config(config); !valid) return valid;
  toml::table table{{"cluster_id", format_identifier(config.cluster_id)},
                    {"slices", int64_t{config.slice_count}},
                    {"destage_age", format_duration(config.max_dirty_age)},
                    {"destage_threshold", config.destage_threshold}};
  if (!config.is_timeout_adaptive || config.failure_timeout != ClusterConfig().failure_timeout) {
    table.insert("failure_timeout", format_duration(config.failure_timeout));
  }
  insert_entries(table, "etcd", config.etcd_members);
  insert_entries(table, "controller", config.controllers);
  insert_entries(table, "pool", config.pools);
  insert_entries(table, "agent", config.agents);
  if (config.api_endpoint) table.insert("api_listen", format_endpoint_text(*config.api_endpoint));
  table.insert("key_file", config.key_path.string());
  if (config.pool_replica_count != ClusterConfig().pool_replica_count) {
    table.insert("pool_replicas", int64_t{config.pool_replica_count});
  }
  if (config.trusts_loopback_nbd) table.insert("trust_loopback_nbd", true);
  for (const auto& [key, field] : kOptionalBooleanKeys) {
    if (config.*field) table.insert(key, *(config.*field));
  }
  toml::array nbd_clients;
  for (const auto& [address, host_name] : config.nbd_hosts) {
    nbd_clients.push_back(toml::table{{"address", address}, {"host", host_name}});
  }
  if (!nbd_clients.empty()) table.insert("nbd_client", std::move(nbd_clients));
  return write_toml_file(path, std::move(table));
}

Result<void> extend_cluster_file(const ClusterConfig& config, const std::filesystem::path& path) {
  const auto stored = load_cluster_config(path);
  if (!stored) return tl::unexpected(stored.error());
  if (auto valid = validate_cluster_config(config); !valid) return valid;
  toml::table table;
  insert_entries(table, "controller", config.controllers, stored->controllers.size());
  insert_entries(table, "pool", config.pools, stored->pools.size());
  return table.empty() ? Result<void>() : append_toml_tables(path, table);
}

std::vector<NodeConfig> list_storage_nodes(const ClusterConfig& config) {
  std::vector<NodeConfig> nodes(config.controllers.begin(), config.controllers.end());
  nodes.insert(nodes.end(), config.pools.begin(), config.pools.end());
  return nodes;
}

Result<void> check_failure_domains(const ClusterConfig& config) {
  std::vector<NodeLocation> locations;
  for (const NodeConfig& node : list_storage_nodes(config)) {
    locations.push_back({node.name, node.control_endpoint.host, node.failure_domain});
  }
  const std::vector<std::string> conflicts = list_domain_conflicts(locations);
  if (conflicts.empty()) return {};
  return make_error(EINVAL, "{}: give these nodes the same failure_domain", conflicts.front());
}

uint32_t choose_slice_count(const ClusterConfig& config) {
  // A shard lists or drops all the cached blocks of one slice in one step.
  constexpr uint64_t kCacheSizePerSlice = uint64_t{16} << 20;
  uint64_t count = ClusterConfig().slice_count;
  uint64_t shard_count = 0;
  for (const ControllerConfig& controller : config.controllers) {
    shard_count += controller.shard_count;
    count = std::max(
        {count, kMinSlicesPerShard * shard_count, controller.cache_size / kCacheSizePerSlice});
  }
  return std::bit_ceil(std::min<uint64_t>(count, kMaxBaseSliceCount));
}

std::filesystem::path get_cluster_file_path(const std::filesystem::path& directory) {
  return directory / "cluster.toml";
}

std::filesystem::path get_client_file_path(const std::filesystem::path& directory) {
  return directory / "client.toml";
}

std::filesystem::path get_api_authority_path(const std::filesystem::path& directory) {
  return directory / "api-ca.crt";
}

std::filesystem::path get_default_cache_path(uint64_t cluster_id,
                                             std::string_view controller_name) {
  return fmt::format("{}/symblock-{:016x}-{}", kDefaultCacheDirectory, cluster_id, controller_name);
}

ClientConfig make_client_config(const ClusterConfig& config) {
  ClientConfig client{.cluster_id = config.cluster_id, .credential = config.credential};
  for (const ControllerConfig& controller : config.controllers) {
    client.controller_endpoints.push_back(controller.control_endpoint);
  }
  return client;
}

ClientConfig make_client_file(const ClusterConfig& config, const std::filesystem::path& directory) {
  ClientConfig client = make_client_config(config);
  client.credential = derive_administrator_credential(config.credential);
  const auto existing = load_client_config(get_client_file_path(directory));
  if (existing &&
      existing->credential == derive_administrator_credential(
                                  config.credential, existing->credential.administrator_id)) {
    client.credential = existing->credential;
    client.admin_role = existing->admin_role;
  }
  return client;
}

}  // namespace symblock
