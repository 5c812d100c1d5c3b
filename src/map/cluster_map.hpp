// One immutable version of the cluster map. Versions share their unchanged parts.
#pragma once

#include <algorithm>
#include <bit>
#include <compare>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/persistent_map.hpp"
#include "base/persistent_vector.hpp"
#include "base/result.hpp"
#include "base/types.hpp"
#include "block/routing.hpp"
#include "block/snapshot_cut.hpp"
#include "map/access_entries.hpp"
#include "map/node_entries.hpp"
#include "map/slice_entries.hpp"
#include "map/volume_entries.hpp"

namespace symblock {

// A map version for each kind of loss (map/data_loss.hpp).
struct LossVersions {
  MapVersion cache = 0;
  MapVersion pool = 0;

  friend bool operator==(const LossVersions&, const LossVersions&) = default;
};

// The outcome of a recent admin request, which its retries get instead of being executed again.
struct Receipt {
  static constexpr size_t kRequiredFieldCount = 4;

  uint64_t id = 0;  // The request's token.
  MapVersion version = 0;
  uint64_t first_id = 0;  // Of the volumes or sessions that it created.
  Error error;
  // From kClusterVersion5 on, hashes of what a command has set, and of the value
  // (control/request_order.hpp).
  std::vector<uint32_t> changed_keys{};
  uint32_t value_hash = 0;
};

// The newest map version that one process has proposed (map/map_lineage.hpp).
struct Proposer {
  uint64_t id = 0;  // The process's incarnation.
  MapVersion version = 0;
};

// A write needs the minimum, whatever the cluster's target is.
inline constexpr uint32_t kMinPoolReplicaCount = 2;
inline constexpr uint32_t kMaxPoolReplicaCount = 3;

// A new counter of IDs must also be advanced by skip_lost_versions (map/map_lineage.hpp).
struct ClusterSettings {
  static constexpr size_t kRequiredFieldCount = 13;

  uint64_t cluster_id = 0;
  VolumeId next_volume_id = 1;
  NodeId next_node_id = 1;
  // Set for a planned stop: no slice has a mirror, so all of them are destaged and marked clean.
  bool is_stopping = false;
  MapVersion stop_version = 0;             // The map version that last set is_stopping.
  MapVersion dropped_receipt_version = 0;  // Receipts up to this version may have been dropped.
  bool is_balancer_paused = false;
  HostId next_host_id = 1;
  // The map version that last removed a controller, or found its cache empty or perhaps old.
  MapVersion cache_loss_version = 0;
  // An earlier release may have left a write across slices that has not locked all its blocks yet.
  // New writes wait in their hosts.
  bool may_have_unstaged_writes = false;
  // Programs write and send only what this version of the formats and the protocol allows.
  uint32_t cluster_version = kFirstClusterVersion;
  SnapshotId next_snapshot_id = 1;
  // Random, and set by the first proposer. A history that starts anew in an empty etcd has another.
  uint64_t history_id = 0;
  // The snapshots with a close_version up to this one are SnapshotState::kDurable.
  MapVersion durable_version = 0;
  uint32_t next_namespace_id = 1;
  uint32_t pool_replica_count = kMinPoolReplicaCount;  // The target of each base slice.
  ScheduleId next_schedule_id = 1;
  AdministratorId next_administrator_id = kFirstAdministratorId + 1;
  uint64_t audit_entry_count = 0;  // Including those that the database has discarded.
  // The Volume::prune_version of the volumes that remain only as ancestors of clones.
  MapVersion parent_prune_version = 0;
  // The map version that raised cluster_version to 5, and its next_volume_id. 0 in a later cluster.
  MapVersion upgrade_5_version = 0;
  VolumeId upgrade_5_next_volume_id = 0;
};

// Ordered, so that iteration is deterministic.
template <typename Id, typename Entry>
using EntryTable = std::shared_ptr<const PersistentMap<Id, Entry>>;

// Identifies a map version together with its history.
struct MapHead {
  MapVersion version = 0;
  uint64_t hash = 0;

  friend bool operator==(const MapHead&, const MapHead&) = default;
};

struct ClusterMap {
  MapVersion version = 0;
  uint64_t hash = 0;  // Covers this version's delta and the predecessor's hash.
  ClusterSettings settings;
  EntryTable<NodeId, Node> nodes;
  EntryTable<VolumeId, Volume> volumes;
  EntryTable<SessionId, Session> sessions;  // The open sessions.
  EntryTable<uint64_t, Receipt> receipts;
  EntryTable<HostId, Host> hosts;
  EntryTable<AttachmentId, Attachment> attachments;
  EntryTable<uint64_t, Proposer> proposers;
  EntryTable<SnapshotId, Snapshot> snapshots;
  EntryTable<ScheduleId, Schedule> schedules;
  EntryTable<AdministratorId, Administrator> administrators;   // See map/administrators.hpp.
  EntryTable<std::string, VolumeId> volume_ids;                // By name; derived, if not deleted.
  EntryTable<VolumeId, std::vector<SnapshotCut>> volume_cuts;  // Derived from `snapshots`.
  // Derived from `volumes` and `volume_cuts`. A map under edit has its predecessor's.
  EntryTable<VolumeId, CloneParent> parents;
  // The count is a power of two, at least 2. An unchanged base slice keeps its pointer, except
  // across a snapshot.
  PersistentVector<std::shared_ptr<const BaseSlice>> base_slices;
  // Derived, so that routing takes one memory access: the home of each base slice that is not
  // split, and otherwise node 0. Empty in a map under edit.
  std::vector<ShardId> base_homes;
  uint32_t format_version = 0;  // Of the delta or the snapshot that this version was read from.
  // Derived: the maxima over all slices. A map under edit has its predecessor's.
  LossVersions newest_losses;
  // Derived: the limits of the volumes with a rate limit or another weight than the default. Null
  // if there is none. A map under edit has its predecessor's.
  EntryTable<VolumeId, VolumeLimits> volume_limits;

  [[nodiscard]] MapHead get_head() const { return {version, hash}; }
  [[nodiscard]] size_t get_base_index(RoutingKey key) const {
    return key >> (64 - std::countr_zero(base_slices.size()));
  }
  [[nodiscard]] const BaseSlice& get_base_slice(RoutingKey key) const {
    return *base_slices[get_base_index(key)];
  }
  [[nodiscard]] const Slice& get_slice(RoutingKey key) const {
    return *std::ranges::lower_bound(get_base_slice(key).slices, key, {}, &Slice::last_key);
  }

  // Returns the home of an unsplit base slice. If the result is node 0, use get_slice.
  [[nodiscard]] ShardId get_base_home(RoutingKey key) const {
    return base_homes[get_base_index(key)];
  }

  // Returns a range over all slices, in key order.
  [[nodiscard]] auto get_slices() const {
    const auto get_children = [](const auto& base) -> const auto& { return base->slices; };
    return base_slices | std::views::transform(get_children) | std::views::join;
  }

  // Returns the indexes of the base slices that changed since `previous`, or all if that is null.
  [[nodiscard]] std::vector<size_t> list_changed_bases(const ClusterMap* previous) const {
    return base_slices.list_changes(previous == nullptr ? nullptr : &previous->base_slices);
  }

  // Each returns null if there is no such entry.
  [[nodiscard]] const Node* find_node(NodeId id) const;
  [[nodiscard]] const Node* find_node(std::string_view name) const;
  [[nodiscard]] const Volume* find_volume(VolumeId id) const;  // It may be deleted.
  [[nodiscard]] const Volume* find_live_volume(VolumeId id) const;
  [[nodiscard]] const Volume* find_volume(std::string_view name) const;  // It is not deleted.
  [[nodiscard]] const Session* find_session(SessionId id) const;
  [[nodiscard]] WriterId get_writer_id(SessionId id) const;
  [[nodiscard]] const Host* find_host(HostId id) const;
  [[nodiscard]] const Host* find_host(std::string_view name) const;
  [[nodiscard]] const Attachment* find_attachment(AttachmentId id) const;
  [[nodiscard]] const Receipt* find_receipt(uint64_t token) const;
  [[nodiscard]] const Snapshot* find_snapshot(SnapshotId id) const;
  [[nodiscard]] const VolumeLimits* find_limits(VolumeId id) const {
    return volume_limits == nullptr ? nullptr : volume_limits->find_value(id);
  }

  // Returns one cut for each snapshot of the volume that has a cut_version.
  [[nodiscard]] SnapshotCuts get_cuts(VolumeId id) const;
  // Also returns those of the deleted snapshots that clones read. The volume may be erased.
  [[nodiscard]] SnapshotCuts get_retained_cuts(VolumeId id) const;
  // The volume may remain only as an ancestor itself.
  [[nodiscard]] Ancestors get_ancestors(VolumeId id) const;

  [[nodiscard]] bool is_node_up(NodeId id) const;
  // Returns the nodes of `role` that are up, ordered by ID.
  [[nodiscard]] std::vector<const Node*> list_up_nodes(NodeRole role) const;
};

using MapPointer = std::shared_ptr<const ClusterMap>;

// Returns `table` of `map`, or null if `map` is null.
template <typename Table>
const Table* find_table(const ClusterMap* map, std::shared_ptr<const Table> ClusterMap::* table) {
  return map == nullptr ? nullptr : (map->*table).get();
}

// Returns the first key of a base slice, and 0 if `base_index` is `base_slice_count`.
constexpr RoutingKey get_first_base_key(size_t base_index, size_t base_slice_count) {
  return RoutingKey{base_index} << (64 - std::countr_zero(base_slice_count));
}

}  // namespace symblock
