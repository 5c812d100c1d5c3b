#include "cli/local/local_settings.hpp"

#include <algorithm>
#include <bit>

#include "base/identifier.hpp"
#include "base/machine_resources.hpp"
#include "base/units.hpp"
#include "block/storage_limits.hpp"
#include "cache/cache_file.hpp"
#include "cli/local/loopback_ports.hpp"
#include "config/deployment.hpp"
#include "management/command_error.hpp"
#include "node/process.hpp"

namespace symblock {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;
constexpr uint32_t kDefaultControllerCount = 8;
constexpr uint32_t kDefaultPoolNodeCount = 3;
constexpr uint32_t kDefaultEtcdMemberCount = 3;
constexpr uint64_t kMaxDefaultCacheSize = 512 * kMebibyte;
constexpr uint64_t kMaxDefaultPoolCapacity = uint64_t{64} << 30;

// All caches together take a quarter of the memory, which leaves room for other clusters.
uint64_t choose_cache_size(uint32_t controller_count, uint32_t shard_count) {
  const uint64_t size =
      std::min(get_available_cache_memory() / 4 / controller_count, kMaxDefaultCacheSize);
  return std::max<uint64_t>(std::bit_floor(size), 2 * kMinShardCacheSize * shard_count);
}

uint64_t choose_pool_capacity(uint32_t node_count, const std::filesystem::path& directory) {
  const uint64_t capacity = std::filesystem::space(directory).available / 3 * 2 / node_count;
  return std::min(capacity - capacity % kMebibyte, kMaxDefaultPoolCapacity);
}

NodeConfig make_node_config(std::string_view role, uint32_t number, uint32_t shard_count) {
  const std::string name = fmt::format("{}-{}", role, number);
  const Endpoint metrics_endpoint{kLoopbackAddress, allocate_ports(1)};
  return {.name = name,
          .control_endpoint = {kLoopbackAddress, allocate_ports(shard_count + 1)},
          .failure_domain = name,
          .shard_count = shard_count,
          .data_directory = name,
          .metrics_endpoint = metrics_endpoint};
}

NbdConfig make_nbd_config(uint32_t thread_count) {
  return {{kLoopbackAddress, allocate_ports(1)}, thread_count};
}

void append_controller(ClusterConfig& config, uint32_t number, uint32_t shard_count,
                       uint64_t cache_size, bool serves_nvme) {
  const NodeConfig node = make_node_config("controller", number, shard_count);
  config.controllers.push_back({node, cache_size,
                                get_default_cache_path(config.cluster_id, node.name),
                                make_nbd_config(shard_count)});
  if (serves_nvme) {
    config.controllers.back().nvme = NvmeConfig{.endpoint = {kLoopbackAddress, allocate_ports(1)}};
  }
}

// Returns the lowest number that no name of `nodes` has after `role`.
template <typename Entry>
uint32_t find_unused_number(const std::vector<Entry>& nodes, std::string_view role) {
  uint32_t number = 1;
  while (find_config(nodes, fmt::format("{}-{}", role, number)) != nullptr) ++number;
  return number;
}

void add_controllers(const LocalSettings& settings, ClusterConfig& config) {
  const uint32_t count = settings.controller_count.value_or(kDefaultControllerCount);
  // Half of the cores are left to hosts, pool nodes and the kernel's network stack.
  const auto max_shard_count = static_cast<uint32_t>(std::clamp<uint64_t>(
      settings.cache_size.value_or(UINT64_MAX) / (2 * kMinShardCacheSize), 1, 8));
  const uint32_t shard_count =
      settings.shard_count.value_or(choose_thread_count(2 * count, max_shard_count));
  const uint64_t cache_size = settings.cache_size.value_or(choose_cache_size(count, shard_count));
  for (uint32_t number = 1; number <= count; ++number) {
    append_controller(config, number, shard_count, cache_size, settings.serves_nvme);
  }
  config.slice_count = settings.slice_count.value_or(choose_slice_count(config));
}

void add_pools(const LocalSettings& settings, const std::filesystem::path& directory,
               ClusterConfig& config) {
  const uint32_t count = settings.pool_node_count.value_or(kDefaultPoolNodeCount);
  const uint32_t shard_count =
      settings.pool_shard_count.value_or(choose_thread_count(5 * count, 2));
  const uint64_t capacity = settings.pool_capacity.value_or(choose_pool_capacity(count, directory));
  for (uint32_t number = 1; number <= count; ++number) {
    config.pools.push_back({make_node_config("pool", number, shard_count), capacity});
  }
}

template <typename Value, typename Formatter>
void check_setting(std::string_view option, const std::optional<Value>& given,
                   std::type_identity_t<Value> stored, Formatter format_value) {
  if (!given || *given == stored) return;
  throw CommandError(EINVAL,
                     "{} {} conflicts with the existing cluster, which has {}; omit the option",
                     option, format_value(*given), format_value(stored));
}

}  // namespace

ClusterConfig make_local_config(const LocalSettings& settings,
                                const std::filesystem::path& directory) {
  ClusterConfig config{.cluster_id = generate_identifier()};
  config.max_dirty_age = settings.destage_age.value_or(config.max_dirty_age);
  config.failure_timeout = settings.failure_timeout.value_or(config.failure_timeout);
  config.is_timeout_adaptive = !settings.failure_timeout;
  config.credential.key = generate_key();
  config.trusts_loopback_nbd = true;
  config.pins_shards = settings.pins_shards;
  add_controllers(settings, config);
  add_pools(settings, directory, config);
  require_success<UsageError>(set_initial_replica_count(
      settings.pool_replica_count.value_or(kMinPoolReplicaCount), config));
  const uint32_t member_count = settings.etcd_member_count.value_or(kDefaultEtcdMemberCount);
  for (uint32_t number = 1; number <= member_count; ++number) {
    const std::string name = fmt::format("etcd-{}", number);
    config.etcd_members.push_back(
        {name, kLoopbackAddress, allocate_ports(1), allocate_ports(1), name});
  }
  config.agents.push_back({"agent", make_nbd_config(choose_thread_count(4, 8)),
                           Endpoint{kLoopbackAddress, allocate_ports(1)}});
  config.api_endpoint = {kLoopbackAddress, allocate_ports(1)};
  require_success<UsageError>(validate_cluster_config(config));
  return config;
}

std::string append_local_node(ClusterConfig& config, NodeRole role) {
  if (role == NodeRole::kController) {
    const ControllerConfig& last = config.controllers.back();
    append_controller(config, find_unused_number(config.controllers, "controller"),
                      last.shard_count, last.cache_size, last.nvme.has_value());
    return config.controllers.back().name;
  }
  const PoolConfig& last = config.pools.back();
  config.pools.push_back(
      {make_node_config("pool", find_unused_number(config.pools, "pool"), last.shard_count),
       last.capacity});
  return config.pools.back().name;
}

void check_settings_match(const LocalSettings& settings, const ClusterConfig& config) {
  const auto format_count = [](uint32_t count) { return count; };
  const ControllerConfig& controller = config.controllers.front();
  const PoolConfig& pool = config.pools.front();
  if (settings.serves_nvme && !controller.nvme) {
    throw CommandError(EINVAL,
                       "--nvme conflicts with the existing cluster, which serves no NVMe; omit the "
                       "option, and set nvme_listen in its cluster file");
  }
  if (settings.pins_shards && settings.pins_shards != config.pins_shards) {
    throw CommandError(EINVAL,
                       "--pin-shards conflicts with the existing cluster; omit the option, and set "
                       "pin_shards in its cluster file");
  }
  check_setting("--controllers", settings.controller_count, config.controllers.size(),
                format_count);
  check_setting("--shards", settings.shard_count, controller.shard_count, format_count);
  check_setting("--cache-size", settings.cache_size, controller.cache_size, format_exact_size);
  check_setting("--pool-nodes", settings.pool_node_count, config.pools.size(), format_count);
  check_setting("--pool-shards", settings.pool_shard_count, pool.shard_count, format_count);
  check_setting("--pool-capacity", settings.pool_capacity, pool.capacity, format_exact_size);
  check_setting("--etcd-members", settings.etcd_member_count, config.etcd_members.size(),
                format_count);
  check_setting("--pool-replicas", settings.pool_replica_count, config.pool_replica_count,
                format_count);
  check_setting("--slices", settings.slice_count, config.slice_count, format_count);
  check_setting("--destage-age", settings.destage_age, config.max_dirty_age, format_duration);
  check_setting("--failure-timeout", settings.failure_timeout, config.failure_timeout,
                format_duration);
}

uint64_t get_available_cache_memory() {
  return std::min<uint64_t>(get_available_memory(),
                            std::filesystem::space(kDefaultCacheDirectory).available);
}

}  // namespace symblock
