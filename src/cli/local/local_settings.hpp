// From the options of `symblock up` to a cluster file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "config/cluster_config.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

// An option that was not given is empty.
struct LocalSettings : SizeSettings {
  std::optional<uint32_t> controller_count;
  std::optional<uint32_t> pool_node_count;
  std::optional<uint32_t> etcd_member_count;
  std::optional<Duration> destage_age;
  std::optional<Duration> failure_timeout;
  std::optional<bool> pins_shards;
  bool serves_nvme = false;
};

// Returns a new cluster on free loopback ports, with defaults sized to this machine and to the file
// system of `directory`. Data directories are relative. Throws UsageError for invalid settings.
ClusterConfig make_local_config(const LocalSettings& settings,
                                const std::filesystem::path& directory);

// Appends a node with the sizes of the last one of `role`, on free ports, and returns its name.
std::string append_local_node(ClusterConfig& config, NodeRole role);

// Throws CommandError if an option that was given differs from the existing cluster's value.
void check_settings_match(const LocalSettings& settings, const ClusterConfig& config);

// Returns the number of bytes that new cache files can take.
uint64_t get_available_cache_memory();

}  // namespace symblock
