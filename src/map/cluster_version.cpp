#include "map/cluster_version.hpp"

#include <fmt/format.h>

#include <cerrno>

#include "base/test_hooks.hpp"

namespace symblock {

Result<void> check_node_version(const Node& node, uint32_t cluster_version) {
  const uint32_t max_version = std::max(node.max_cluster_version, kFirstClusterVersion);
  if (cluster_version <= max_version) return {};
  return make_error(EPROTO, "node {:?} supports cluster versions up to {}, and not version {}",
                    node.name, max_version, cluster_version);
}

std::vector<std::string> list_older_nodes(const ClusterMap& map, uint32_t cluster_version) {
  std::vector<std::string> names;
  for (const auto& [id, node] : *map.nodes) {
    if (!check_node_version(node, cluster_version)) names.push_back(node.name);
  }
  return names;
}

Result<void> raise_cluster_version(MapEditor& editor, uint32_t cluster_version) {
  const uint32_t current_version = editor.get_map().settings.cluster_version;
  if (cluster_version <= current_version) return {};
  if (cluster_version != current_version + 1) {
    return make_error(EINVAL, "cluster version {} does not follow version {}", cluster_version,
                      current_version);
  }
  if (const auto names = list_older_nodes(editor.get_map(), cluster_version);
      !names.empty() && is_rule_enabled("map.check_node_versions")) {
    return make_error(EBUSY, "these nodes do not support cluster version {}: {}", cluster_version,
                      fmt::join(names, ", "));
  }
  editor.set_cluster_version(cluster_version);
  if (cluster_version == kClusterVersion5) {
    ClusterSettings& settings = editor.edit_settings();
    settings.upgrade_5_version = editor.get_map().version;
    settings.upgrade_5_next_volume_id = settings.next_volume_id;
  }
  return {};
}

}  // namespace symblock
