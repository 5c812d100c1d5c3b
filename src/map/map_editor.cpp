#include "map/map_editor.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "map/clone_parents.hpp"
#include "map/map_format.hpp"

#include "map/pool_replicas.hpp"
#include "map/snapshot_table.hpp"

namespace symblock {
namespace {

template <typename Id, typename Entry>
TableChange<Entry> collect_table_change(const EntryTable<Id, Entry>& table,
                                        const std::set<Id>& edited_ids) {
  TableChange<Entry> change;
  for (const Id id : edited_ids) {
    if (const Entry* entry = table->find_value(id)) {
      change.entries.push_back(*entry);
    } else {
      change.erased_ids.push_back(id);
    }
  }
  return change;
}

// Copies `part` unless an earlier call has, and returns the copy.
template <typename Part>
Part& unshare_part(std::shared_ptr<const Part>& part, const std::shared_ptr<const Part>& original) {
  if (part == original) part = std::make_shared<Part>(*original);
  return const_cast<Part&>(*part);
}

}  // namespace

MapEditor::MapEditor(MapPointer predecessor)
    : predecessor_(std::move(predecessor)), map_(*predecessor_) {
  ++map_.version;
  map_.hash = 0;
  map_.base_homes.clear();
}

template <typename Id, typename Entry>
PersistentMap<Id, Entry>& MapEditor::edit_table(EntryTable<Id, Entry> ClusterMap::* table) {
  ++edit_count_;
  return unshare_part(map_.*table, (*predecessor_).*table);
}

BaseSlice& MapEditor::edit_base_slice(size_t base_index) {
  ++edit_count_;
  return unshare_part(map_.base_slices.edit_value(base_index),
                      predecessor_->base_slices[base_index]);
}

Slice& MapEditor::edit_slice(RoutingKey key) {
  auto& slices = edit_base_slice(map_.get_base_index(key)).slices;
  Slice& slice = *std::ranges::lower_bound(slices, key, {}, &Slice::last_key);
  slice.epoch = map_.version;
  return slice;
}

void MapEditor::split_slice(RoutingKey first_key) {
  Slice& lower = edit_slice(first_key);
  SYMBLOCK_CHECK(lower.first_key < first_key);
  Slice upper = lower;
  upper.first_key = first_key;
  lower.last_key = first_key - 1;
  auto& slices = edit_base_slice(map_.get_base_index(first_key)).slices;
  slices.insert(slices.begin() + (&lower - slices.data()) + 1, std::move(upper));
}

Slice& MapEditor::merge_slices(RoutingKey key) {
  Slice& lower = edit_slice(key);
  auto& slices = edit_base_slice(map_.get_base_index(key)).slices;
  const auto upper = slices.begin() + (&lower - slices.data()) + 1;
  SYMBLOCK_CHECK(upper != slices.end());
  lower.last_key = upper->last_key;
  slices.erase(upper);
  return lower;
}

BaseSlice& MapEditor::edit_pool_placement(size_t base_index) {
  BaseSlice& base = edit_base_slice(base_index);
  if (count_active_replicas(base) >= kMinPoolReplicaCount) base.writable_end_version = map_.version;
  base.pool_epoch = map_.version;
  return base;
}

ClusterSettings& MapEditor::edit_settings() {
  ++edit_count_;
  return map_.settings;
}

void MapEditor::set_cluster_version(uint32_t cluster_version) {
  edit_settings().cluster_version = cluster_version;
  map_.format_version = cluster_version;
}

void MapEditor::put_node(const Node& node) {
  edited_nodes_.insert(node.id);
  edit_table(&ClusterMap::nodes).insert_or_assign(node.id, node);
}

void MapEditor::put_volume(const Volume& volume) {
  edited_volumes_.insert(volume.id);
  const Volume* previous = map_.find_volume(volume.id);
  if (previous == nullptr || previous->name != volume.name ||
      previous->is_deleted() != volume.is_deleted()) {
    auto& volume_ids = edit_table(&ClusterMap::volume_ids);
    if (previous != nullptr && !previous->is_deleted()) volume_ids.erase(previous->name);
    if (!volume.is_deleted()) volume_ids.insert_or_assign(volume.name, volume.id);
  }
  edit_table(&ClusterMap::volumes).insert_or_assign(volume.id, volume);
}

void MapEditor::put_session(const Session& session) {
  edited_sessions_.insert(session.id);
  edit_table(&ClusterMap::sessions).insert_or_assign(session.id, session);
}

void MapEditor::put_receipt(const Receipt& receipt) {
  edited_receipts_.insert(receipt.id);
  edit_table(&ClusterMap::receipts).insert_or_assign(receipt.id, receipt);
}

void MapEditor::put_proposer(const Proposer& proposer) {
  edited_proposers_.insert(proposer.id);
  edit_table(&ClusterMap::proposers).insert_or_assign(proposer.id, proposer);
}

void MapEditor::erase_proposer(uint64_t id) {
  edited_proposers_.insert(id);
  edit_table(&ClusterMap::proposers).erase(id);
}

void MapEditor::put_snapshot(const Snapshot& snapshot) {
  edited_snapshots_.insert(snapshot.id);
  edit_table(&ClusterMap::snapshots).insert_or_assign(snapshot.id, snapshot);
  map_.volume_cuts = index_volume_cuts(map_, predecessor_.get());
}

void MapEditor::replace_snapshots(const std::vector<Snapshot>& snapshots) {
  if (snapshots.empty()) return;
  auto& table = edit_table(&ClusterMap::snapshots);
  for (const Snapshot& snapshot : snapshots) {
    edited_snapshots_.insert(snapshot.id);
    if (snapshot.volume_ids.empty()) {
      table.erase(snapshot.id);
    } else {
      table.insert_or_assign(snapshot.id, snapshot);
    }
  }
  map_.volume_cuts = index_volume_cuts(map_, predecessor_.get());
}

void MapEditor::erase_snapshot(SnapshotId id) {
  edited_snapshots_.insert(id);
  edit_table(&ClusterMap::snapshots).erase(id);
  map_.volume_cuts = index_volume_cuts(map_, predecessor_.get());
}

void MapEditor::put_schedule(const Schedule& schedule) {
  edited_schedules_.insert(schedule.id);
  edit_table(&ClusterMap::schedules).insert_or_assign(schedule.id, schedule);
}

void MapEditor::erase_schedule(ScheduleId id) {
  edited_schedules_.insert(id);
  edit_table(&ClusterMap::schedules).erase(id);
}

void MapEditor::put_host(const Host& host) {
  edited_hosts_.insert(host.id);
  edit_table(&ClusterMap::hosts).insert_or_assign(host.id, host);
}

void MapEditor::put_administrator(const Administrator& administrator) {
  edited_administrators_.insert(administrator.id);
  edit_table(&ClusterMap::administrators).insert_or_assign(administrator.id, administrator);
}

void MapEditor::erase_administrator(AdministratorId id) {
  edited_administrators_.insert(id);
  edit_table(&ClusterMap::administrators).erase(id);
}

void MapEditor::add_audit_entry(AuditEntry entry) {
  entry.id = ++edit_settings().audit_entry_count;
  entry.map_version = map_.version;
  audit_entries_.push_back(std::move(entry));
}

void MapEditor::put_attachment(const Attachment& attachment) {
  edited_attachments_.insert(attachment.id);
  edit_table(&ClusterMap::attachments).insert_or_assign(attachment.id, attachment);
}

void MapEditor::erase_attachment(AttachmentId id) {
  edited_attachments_.insert(id);
  edit_table(&ClusterMap::attachments).erase(id);
}

void MapEditor::erase_host(HostId id) {
  edited_hosts_.insert(id);
  edit_table(&ClusterMap::hosts).erase(id);
}

void MapEditor::erase_node(NodeId id) {
  edited_nodes_.insert(id);
  edit_table(&ClusterMap::nodes).erase(id);
}

void MapEditor::erase_volumes(const std::set<VolumeId>& ids) {
  for (const VolumeId id : list_released_parents(map_, ids)) {
    if (const Volume* parent = map_.find_volume(id); parent != nullptr && !ids.contains(id)) {
      Volume volume = *parent;
      volume.prune_version = map_.version;
      put_volume(volume);
    } else {
      edit_settings().parent_prune_version = map_.version;
    }
  }
  for (const VolumeId id : ids) {
    const Volume* volume = map_.find_volume(id);
    if (volume == nullptr) continue;
    edited_volumes_.insert(id);
    if (!volume->is_deleted()) edit_table(&ClusterMap::volume_ids).erase(volume->name);
    edit_table(&ClusterMap::volumes).erase(id);
  }
  replace_snapshots(reduce_snapshots(
      map_, [&](const Snapshot& /*snapshot*/, VolumeId id) { return ids.contains(id); }));
}

void MapEditor::erase_session(SessionId id) {
  edited_sessions_.insert(id);
  edit_table(&ClusterMap::sessions).erase(id);
}

void MapEditor::erase_receipt(uint64_t token) {
  edited_receipts_.insert(token);
  edit_table(&ClusterMap::receipts).erase(token);
}

SessionId MapEditor::allocate_session_ids(uint32_t count) {
  const SessionId first_id = SessionId{map_.version} << 32 | allocated_session_count_;
  if (is_rule_enabled("map.unique_session_ids")) allocated_session_count_ += count;
  return first_id;
}

ByteVector MapEditor::encode_delta() const {
  MapChange change{
      .settings = map_.settings,
      .nodes = collect_table_change(map_.nodes, edited_nodes_),
      .volumes = collect_table_change(map_.volumes, edited_volumes_),
      .sessions = collect_table_change(map_.sessions, edited_sessions_),
      .receipts = collect_table_change(map_.receipts, edited_receipts_),
      .hosts = collect_table_change(map_.hosts, edited_hosts_),
      .attachments = collect_table_change(map_.attachments, edited_attachments_),
      .proposers = collect_table_change(map_.proposers, edited_proposers_),
      .snapshots = collect_table_change(map_.snapshots, edited_snapshots_),
      .schedules = collect_table_change(map_.schedules, edited_schedules_),
      .administrators = collect_table_change(map_.administrators, edited_administrators_)};
  const std::vector<size_t> indexes = map_.list_changed_bases(predecessor_.get());
  change.base_slices.reserve(indexes.size());
  for (const size_t index : indexes) {
    change.base_slices.push_back({static_cast<uint32_t>(index), *map_.base_slices[index]});
  }
  return encode_map_delta(predecessor_->get_head(), change);
}

}  // namespace symblock
