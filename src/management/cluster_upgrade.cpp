#include "management/cluster_upgrade.hpp"

#include <absl/strings/escaping.h>

#include <set>

#include "management/command_error.hpp"
#include "map/cluster_version.hpp"

namespace symblock {
namespace {

bool has_newer_node(const ClusterMap& map) {
  return std::ranges::any_of(std::views::values(*map.nodes), [&](const Node& node) {
    return node.max_cluster_version > map.settings.cluster_version;
  });
}

// Returns none unless an upgrade has begun.
std::vector<std::string> list_nodes_to_upgrade(const ClusterMap& map) {
  if (!has_newer_node(map)) return {};
  return list_older_nodes(map, map.settings.cluster_version + 1);
}

// A process without a host's key appears as the owner of its sessions.
std::set<std::string> list_hosts_to_upgrade(const ClusterMap& map) {
  std::set<std::string> names;
  for (const auto& [id, session] : *map.sessions) {
    if (session.max_cluster_version >= map.settings.cluster_version) continue;
    const Host* host = map.find_host(session.host_id);
    names.insert(host != nullptr ? host->name : session.owner_name);
  }
  return names;
}

bool can_upgrade_cluster(const ClusterMap& map) {
  return has_newer_node(map) && list_nodes_to_upgrade(map).empty();
}

}  // namespace

Json describe_versions(const ClusterMap& map) {
  return {{"cluster_version", map.settings.cluster_version},
          {"can_upgrade", can_upgrade_cluster(map)},
          {"nodes_to_upgrade", list_nodes_to_upgrade(map)},
          {"hosts_to_upgrade", list_hosts_to_upgrade(map)}};
}

void add_version_warnings(const ClusterMap& map, RiskList& warnings) {
  const uint32_t version = map.settings.cluster_version;
  for (std::string& name : list_nodes_to_upgrade(map)) {
    warnings.add_node_risk(
        Health::kOk, std::move(name),
        fmt::format("Other nodes support cluster version {}, but these do not", version + 1),
        "Restart them with the new release.");
  }
  if (can_upgrade_cluster(map)) {
    warnings.add_risk(
        Health::kOk, fmt::format("All nodes support cluster version {}. 'symblock cluster upgrade' "
                                 "finishes the upgrade, after which no node can be downgraded.",
                                 version + 1));
  }
  for (const std::string& name : list_hosts_to_upgrade(map)) {
    warnings.add_node_risk(
        Health::kOk, absl::CHexEscape(name),
        fmt::format("These hosts run a release from before cluster version {}", version),
        "Restart their agents and applications with the new release.");
  }
}

Json upgrade_cluster(ClusterConnection& connection) {
  connection.require_administrator();
  MapPointer map = connection.apply_change({.operation = AdminOperation::kFetchMap});
  const uint32_t previous_version = map->settings.cluster_version;
  // An administrator who has installed the new release but restarted no node gets the error.
  const bool has_next_version = has_newer_node(*map) || kMaxClusterVersion > previous_version;
  const uint32_t version = previous_version + (has_next_version ? 1 : 0);
  if (const auto names = list_older_nodes(*map, version); !names.empty()) {
    throw CommandError(EBUSY,
                       "the cluster stays at version {}, because these nodes do not support "
                       "version {}: {}. Restart them with the new release, or remove them",
                       previous_version, version, format_name_list(names));
  }
  map = connection.apply_change({.operation = AdminOperation::kUpgradeCluster, .count = version});
  Json result = describe_versions(*map);
  result["previous_cluster_version"] = previous_version;
  result["map_version"] = map->version;
  return result;
}

}  // namespace symblock
