#include "map/cluster_map.hpp"

#include "base/test_hooks.hpp"

#include "base/hash.hpp"

namespace symblock {
namespace {

template <typename Id, typename Entry>
const Entry* find_named_entry(const EntryTable<Id, Entry>& table, std::string_view name) {
  for (const auto& [id, entry] : *table) {
    if (entry.name == name) return &entry;
  }
  return nullptr;
}

}  // namespace

const Grant* Host::find_grant(VolumeId volume_id) const {
  const auto grant = std::ranges::lower_bound(grants, volume_id, {}, &Grant::volume_id);
  return grant != grants.end() && grant->volume_id == volume_id ? &*grant : nullptr;
}

const Node* ClusterMap::find_node(NodeId id) const { return nodes->find_value(id); }

const Node* ClusterMap::find_node(std::string_view name) const {
  return find_named_entry(nodes, name);
}

const Volume* ClusterMap::find_volume(VolumeId id) const { return volumes->find_value(id); }

const Volume* ClusterMap::find_live_volume(VolumeId id) const {
  const Volume* volume = find_volume(id);
  return volume != nullptr && !volume->is_deleted() ? volume : nullptr;
}

const Volume* ClusterMap::find_volume(std::string_view name) const {
  const VolumeId* id = volume_ids->find_value(std::string(name));
  return id == nullptr ? nullptr : find_volume(*id);
}

const Session* ClusterMap::find_session(SessionId id) const { return sessions->find_value(id); }

WriterId ClusterMap::get_writer_id(SessionId id) const {
  const Session* session = find_session(id);
  if (session != nullptr && session->library_id != 0) return session->library_id;
  return IntegerHash()(id) | 1;
}

const Host* ClusterMap::find_host(HostId id) const { return hosts->find_value(id); }

const Host* ClusterMap::find_host(std::string_view name) const {
  return find_named_entry(hosts, name);
}

const Attachment* ClusterMap::find_attachment(AttachmentId id) const {
  return attachments->find_value(id);
}

const Receipt* ClusterMap::find_receipt(uint64_t token) const {
  return receipts->find_value(token);
}

const Snapshot* ClusterMap::find_snapshot(SnapshotId id) const { return snapshots->find_value(id); }

SnapshotCuts ClusterMap::get_cuts(VolumeId id) const {
  const std::vector<SnapshotCut>* cuts = volume_cuts->find_value(id);
  return cuts == nullptr ? SnapshotCuts() : *cuts;
}

SnapshotCuts ClusterMap::get_retained_cuts(VolumeId id) const {
  const CloneParent* parent = parents->find_value(id);
  return parent != nullptr && is_rule_enabled("map.retain_cloned_cuts") ? parent->retained_cuts
                                                                        : get_cuts(id);
}

Ancestors ClusterMap::get_ancestors(VolumeId id) const {
  if (parents->empty()) return {};
  if (const Volume* volume = find_volume(id)) return volume->ancestors;
  const CloneParent* parent = parents->find_value(id);
  return parent == nullptr ? Ancestors() : parent->ancestors;
}

bool ClusterMap::is_node_up(NodeId id) const {
  const Node* node = find_node(id);
  return node != nullptr && node->is_up;
}

std::vector<const Node*> ClusterMap::list_up_nodes(NodeRole role) const {
  std::vector<const Node*> up_nodes;
  for (const auto& [id, node] : *nodes) {
    if (node.is_up && node.role == role) up_nodes.push_back(&node);
  }
  return up_nodes;
}

}  // namespace symblock
