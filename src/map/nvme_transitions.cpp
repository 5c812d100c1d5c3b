#include "map/nvme_transitions.hpp"

#include <absl/strings/ascii.h>

#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

constexpr uint32_t kLastNamespaceId = UINT32_MAX - 1;

Result<void> check_nvme_identity(const NvmeIdentity& identity) {
  const std::string& nqn = identity.nqn;
  if (nqn.size() > kMaxNqnSize || !nqn.starts_with("nqn.") ||
      !std::ranges::all_of(nqn, absl::ascii_isgraph)) {
    return make_error(EINVAL,
                      "NQN {:?} is invalid: it must start with \"nqn.\" and have at most {} "
                      "printable ASCII characters, without spaces",
                      nqn.substr(0, kMaxNqnSize + 1), kMaxNqnSize);
  }
  if (identity.addresses.size() > kMaxNvmeAddressCount) {
    return make_error(EINVAL, "the host has {} NVMe addresses, and the limit is {}",
                      identity.addresses.size(), kMaxNvmeAddressCount);
  }
  for (const std::string& address : identity.addresses) {
    if (is_canonical_address(address) && address == unmap_ipv4_address(address)) continue;
    return make_error(EINVAL,
                      "NVMe address {:?} is invalid: expected a numeric IP address, with IPv6 in "
                      "its shortest lowercase form",
                      address.substr(0, kMaxNqnSize));
  }
  return {};
}

bool needs_namespace_id(const ClusterMap& map, const Host& host, const Grant& grant) {
  const Volume* volume = map.find_volume(grant.volume_id);
  // A new namespace would be a valid handle of a closed volume.
  if (volume != nullptr && volume->rollback_version != 0) return false;
  if (grant.namespace_id == 0) return true;
  return is_rule_enabled("map.replace_namespace_ids") &&
         grant.namespace_version < std::max({host.key_version, host.restriction_version,
                                             grant.is_writable ? grant.min_open_version : 0,
                                             volume != nullptr ? volume->recovery_version : 0});
}

}  // namespace

Result<void> check_nvme_host(const ClusterMap& map, const Host& host) {
  if (host.nvme.nqn.empty() && host.nvme.addresses.empty()) return {};
  if (auto result = check_nvme_identity(host.nvme); !result) return result;
  for (const auto& [id, other] : *map.hosts) {
    if (id == host.id || other.nvme.nqn != host.nvme.nqn) continue;
    return make_error(EEXIST, "host {:?} already has the NQN {:?}", other.name, host.nvme.nqn);
  }
  if (host.grants.size() <= kMaxNamespaceCount) return {};
  return make_error(ENOSPC, "host {:?} would have {} grants, and the limit with an NQN is {}",
                    host.name, host.grants.size(), kMaxNamespaceCount);
}

// Node IDs are never reused, so a removed node's lease is among the last to be chosen again.
uint16_t choose_nvme_lease(const ClusterMap& map, const Node& node) {
  const Node* known = map.find_node(node.id);
  if (known != nullptr && known->nvme_first_controller_id != 0) {
    return known->nvme_first_controller_id;
  }
  if (node.nvme_endpoint.port == 0) return 0;
  const auto nodes = std::views::values(*map.nodes);
  for (uint32_t offset = 0; offset < kNvmeLeaseCount; ++offset) {
    const uint16_t first_id = 1 + (node.id + offset) % kNvmeLeaseCount * kNvmeLeaseSize;
    if (std::ranges::count(nodes, first_id, &Node::nvme_first_controller_id) == 0) return first_id;
  }
  return 0;
}

void assign_namespace_ids(MapEditor& editor) {
  const ClusterMap& map = editor.get_map();
  const ClusterMap& predecessor = editor.get_predecessor();
  if (map.hosts == predecessor.hosts && map.volumes == predecessor.volumes) return;
  std::vector<Host> hosts;
  for (const auto& [id, host] : *map.hosts) {
    const auto is_due = std::bind_front(needs_namespace_id, std::cref(map), std::cref(host));
    if (!host.nvme.nqn.empty() && std::ranges::any_of(host.grants, is_due)) hosts.push_back(host);
  }
  for (Host& host : hosts) {
    for (Grant& grant : host.grants) {
      if (!needs_namespace_id(map, host, grant)) continue;
      uint32_t& next_id = editor.edit_settings().next_namespace_id;
      grant.namespace_id = std::exchange(next_id, next_id % kLastNamespaceId + 1);
      grant.namespace_version = map.version;
    }
    editor.put_host(host);
  }
}

void record_damage_report(MapEditor& editor, std::string_view host_name, uint64_t namespace_id,
                          uint64_t damage_version) {
  const ClusterMap& map = editor.get_map();
  const Host* known = map.find_host(host_name);
  if (known == nullptr || damage_version >= map.version) return;
  Host host = *known;
  const auto grant = std::ranges::find(host.grants, namespace_id, &Grant::namespace_id);
  if (grant == host.grants.end() || grant->reported_damage_version >= damage_version) return;
  grant->reported_damage_version = static_cast<MapVersion>(damage_version);
  editor.put_host(host);
}

}  // namespace symblock
