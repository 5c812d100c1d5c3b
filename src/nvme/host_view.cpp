#include "nvme/host_view.hpp"

#include <cerrno>

#include <xxhash.h>

#include "map/volume_tag.hpp"

namespace symblock::nvme {
namespace {

// Each host has its own order of the controllers, because Linux's default policy uses only the
// first path. A controller that is down keeps its position, so that the host gains no other path.
std::vector<Port> list_host_ports(const ClusterMap& map, const Host& host) {
  std::vector<const Node*> nodes;
  for (const auto& [id, node] : *map.nodes) {
    if (node.nvme_endpoint.port != 0 && node.nvme_first_controller_id != 0) nodes.push_back(&node);
  }
  std::ranges::sort(nodes, {}, [&](const Node* node) {
    return XXH3_64bits_withSeed(&node->id, sizeof node->id, host.id);
  });
  // One of each failure domain comes first, then a second one of each, and so on.
  std::map<std::string_view, size_t> domain_counts;
  std::multimap<size_t, const Node*> nodes_by_round;
  for (const Node* node : nodes)
    nodes_by_round.emplace(domain_counts[node->failure_domain]++, node);
  std::vector<Port> ports;
  for (const auto& [round, node] : nodes_by_round | std::views::take(kMaxListedPortCount)) {
    if (node->is_up) ports.push_back({static_cast<uint16_t>(node->id), node->nvme_endpoint});
  }
  return ports;
}

}  // namespace

Result<HostView> make_host_view(const ClusterMap& map, const Node& node,
                                const Credential& node_credential, const Host& host,
                                const std::string& address) {
  if (host.is_fenced) return make_error(EACCES, "host {:?} is fenced", host.name);
  const std::vector<std::string>& addresses = host.nvme.addresses;
  if (!addresses.empty() && std::ranges::count(addresses, address) == 0) {
    return make_error(EACCES, "that is no --nvme-address of host {:?}", host.name);
  }
  HostView view{.ports = list_host_ports(map, host),
                .map_version = map.version,
                .host_name = host.name,
                .key_version = host.key_version,
                .is_accessible = !node.is_shutting_down};
  if (addresses.empty()) {
    view.secrets = derive_chap_secrets(
        derive_host_credential(derive_administrator_credential(node_credential, host.key_issuer_id),
                               host.name, host.key_version));
  }
  for (const Grant& grant : host.grants | std::views::take(kMaxNamespaceCount)) {
    const Volume* volume = map.find_volume(grant.volume_id);
    if (volume == nullptr || grant.namespace_id == 0) continue;
    view.namespaces[grant.namespace_id] = {
        volume->id,
        volume->size,
        grant.is_writable,
        grant.namespace_version,
        precedes_volume_tags(map, *volume) ? map.settings.cluster_id : get_volume_tag(map, *volume),
        grant.reported_damage_version};
  }
  return view;
}

}  // namespace symblock::nvme
