// Builds the successor of a map version.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "map/audit_entry.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

class MapEditor {
 public:
  explicit MapEditor(MapPointer predecessor);
  MapEditor(const MapEditor&) = delete;
  MapEditor& operator=(const MapEditor&) = delete;

  // The successor, with the edits so far. Its version is the predecessor's plus 1. An edit
  // invalidates references to the base slice or the table that it changes.
  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] const ClusterMap& get_predecessor() const { return *predecessor_; }

  // Returns the first keys of the slices for which `predicate` holds.
  template <typename Predicate>
  [[nodiscard]] std::vector<RoutingKey> select_slices(Predicate predicate) const {
    std::vector<RoutingKey> first_keys;
    for (const Slice& slice : map_.get_slices()) {
      if (predicate(slice)) first_keys.push_back(slice.first_key);
    }
    return first_keys;
  }

  // Returns the slice that contains `key`, and raises its epoch.
  Slice& edit_slice(RoutingKey key);
  // Makes `first_key`, which is not its slice's first key, the start of a new slice with the same
  // copies. Raises both epochs.
  void split_slice(RoutingKey first_key);
  // Extends the slice that contains `key` over the next one of its base slice. Raises its epoch.
  Slice& merge_slices(RoutingKey key);
  // Raises the pool epoch.
  BaseSlice& edit_pool_placement(size_t base_index);
  ClusterSettings& edit_settings();
  void set_cluster_version(uint32_t cluster_version);
  void put_node(const Node& node);
  void put_volume(const Volume& volume);
  void put_session(const Session& session);
  void put_receipt(const Receipt& receipt);
  void put_host(const Host& host);
  void put_administrator(const Administrator& administrator);
  void erase_administrator(AdministratorId id);
  // Sets the entry's ID and map version.
  void add_audit_entry(AuditEntry entry);
  void put_attachment(const Attachment& attachment);
  void put_proposer(const Proposer& proposer);
  void put_snapshot(const Snapshot& snapshot);
  // Erases those that have no volume. It derives the volumes' cuts only once.
  void replace_snapshots(const std::vector<Snapshot>& snapshots);
  void erase_snapshot(SnapshotId id);
  void put_schedule(const Schedule& schedule);
  void erase_schedule(ScheduleId id);
  void erase_proposer(uint64_t id);
  void erase_attachment(AttachmentId id);
  void erase_host(HostId id);
  void erase_node(NodeId id);
  // Also removes them from their snapshots, and erases those that have no other volume.
  void erase_volumes(const std::set<VolumeId>& ids);
  void erase_volume(VolumeId id) { erase_volumes({id}); }
  void erase_session(SessionId id);
  void erase_receipt(uint64_t token);
  // Returns the first of `count` consecutive IDs that no session has ever had.
  SessionId allocate_session_ids(uint32_t count);

  // The number of calls that have edited the map.
  [[nodiscard]] uint64_t get_edit_count() const { return edit_count_; }
  [[nodiscard]] const std::vector<AuditEntry>& get_audit_entries() const { return audit_entries_; }
  // The delta is also an update for MapStore::apply_update.
  [[nodiscard]] ByteVector encode_delta() const;

 private:
  template <typename Id, typename Entry>
  PersistentMap<Id, Entry>& edit_table(EntryTable<Id, Entry> ClusterMap::* table);
  BaseSlice& edit_base_slice(size_t base_index);

  MapPointer predecessor_;
  // The parts that it does not share with the predecessor belong to the editor.
  ClusterMap map_;
  std::set<NodeId> edited_nodes_;
  std::set<VolumeId> edited_volumes_;
  std::set<SessionId> edited_sessions_;
  std::set<uint64_t> edited_receipts_;
  std::set<HostId> edited_hosts_;
  std::set<AttachmentId> edited_attachments_;
  std::set<uint64_t> edited_proposers_;
  std::set<SnapshotId> edited_snapshots_;
  std::set<ScheduleId> edited_schedules_;
  std::set<AdministratorId> edited_administrators_;
  std::vector<AuditEntry> audit_entries_;
  uint32_t allocated_session_count_ = 0;
  uint64_t edit_count_ = 0;
};

// A conditional map change. It may run several times, against successive versions, so it checks its
// conditions first, and edits nothing if it returns an error.
using Transition = std::function<Result<void>(MapEditor&)>;

}  // namespace symblock
