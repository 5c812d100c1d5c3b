#include "map/volume_replication.hpp"

#include <cerrno>

#include "map/catalog_transitions.hpp"
#include "map/data_loss.hpp"
#include "map/map_check.hpp"
#include "map/schedule_runs.hpp"
#include "map/schedule_transitions.hpp"
#include "map/snapshot_table.hpp"
#include "map/snapshot_transitions.hpp"

namespace symblock {
namespace {

// The next round needs room for the snapshot of the present contents, and for the new one.
constexpr size_t kMaxCommittedSnapshotCount = kMaxVolumeSnapshotCount - 2;

// Calls `check` for each volume, which exists, and is a replica unless `allows_open_volumes`.
Result<void> check_replicas(const ClusterMap& map, std::span<const ReplicaChange> replicas,
                            bool allows_open_volumes, const auto& check) {
  if (replicas.empty()) return make_error(EINVAL, "the request names no replica");
  std::set<VolumeId> ids;
  for (const ReplicaChange& replica : replicas) {
    const Volume* volume = map.find_live_volume(replica.id);
    if (volume == nullptr) return make_error(ENOENT, "volume {} has been deleted", replica.id);
    if (!ids.insert(replica.id).second) {
      return make_error(EINVAL, "volume {:?} is given twice", volume->name);
    }
    if (volume->seal_version != 0) {
      return make_error(EBUSY, "volume {:?} is being deleted", volume->name);
    }
    if (!volume->is_replica && !allows_open_volumes) {
      return make_error(ECANCELED, "volume {:?} is no longer a replica", volume->name);
    }
    if (Result<void> result = check(*volume, replica); !result) return result;
  }
  return {};
}

Result<void> check_snapshot_durable(const ClusterMap& map, const Volume& volume,
                                    MapVersion cut_version) {
  if (is_snapshot_durable(map, volume.id, cut_version)) return {};
  return make_error(EAGAIN, "volume {:?} has no durable snapshot with the cut version {}",
                    volume.name, cut_version);
}

void delete_excess_snapshots(MapEditor& editor, std::span<const ReplicaChange> replicas,
                             uint32_t keep_count, std::span<const VolumeId> open_ids) {
  const ClusterMap& map = editor.get_map();
  std::map<VolumeId, uint32_t> excess_counts;
  for (const ReplicaChange& replica : replicas) excess_counts[replica.id] = 0;
  const auto is_counted = [&](const Snapshot& snapshot, VolumeId id) {
    return snapshot.is_replicated && is_closed(snapshot) && excess_counts.contains(id) &&
           snapshot.cut_version <= map.find_volume(id)->rollback_cut_version;
  };
  for (const Snapshot& snapshot : std::views::values(*map.snapshots)) {
    for (const VolumeId id : snapshot.volume_ids) {
      if (is_counted(snapshot, id)) ++excess_counts[id];
    }
  }
  for (auto& [id, count] : excess_counts) {
    // A former source also has snapshots of its own, which do not expire.
    const size_t other_count =
        std::min(map.get_cuts(id).size() - count, kMaxCommittedSnapshotCount - 1);
    count -= std::min(
        {count, keep_count, static_cast<uint32_t>(kMaxCommittedSnapshotCount - other_count)});
  }
  const std::set<VolumeId> used_ids = list_snapshots_in_use(map, open_ids);
  std::set<VolumeId> deleted_ids;
  for (const Snapshot& snapshot : std::views::values(*map.snapshots)) {
    for (const VolumeId id : snapshot.volume_ids) {
      if (!is_counted(snapshot, id) || excess_counts[id] == 0) continue;
      --excess_counts[id];
      const VolumeId key = make_snapshot_volume_id(id, snapshot.cut_version);
      if (!used_ids.contains(key) && !std::ranges::binary_search(snapshot.held_volume_ids, id)) {
        deleted_ids.insert(key);
      }
    }
  }
  remove_snapshot_volumes(editor, [&](const Snapshot& snapshot, VolumeId id) {
    return snapshot.is_replicated &&
           deleted_ids.contains(make_snapshot_volume_id(id, snapshot.cut_version));
  });
}

// Returns the snapshot of `hold` that the target has as its newest, or null.
const Snapshot* find_sent_snapshot(const ClusterMap& map, const ReplicationHold& hold) {
  for (const SnapshotId id : std::views::reverse(hold.snapshot_ids)) {
    const Snapshot* snapshot = map.find_snapshot(id);
    if (snapshot != nullptr && snapshot->creation_time == hold.replicated_time) return snapshot;
  }
  return nullptr;
}

// Adds the snapshots of `previous` that must stay held to `ids`, which a round has requested.
void add_retained_snapshots(const ClusterMap& map, const Schedule& schedule,
                            const ReplicationHold& previous, bool is_round_complete,
                            std::set<SnapshotId>& ids) {
  const SnapshotId newest_id = *ids.rbegin();
  const Snapshot* sent = find_sent_snapshot(map, previous);
  // Until a round has begun, the one before it can still commit its snapshot.
  bool keeps_next = !is_round_complete;
  for (const SnapshotId id : std::views::reverse(previous.snapshot_ids)) {
    const Snapshot* snapshot = map.find_snapshot(id);
    if (snapshot == nullptr || ids.contains(id)) continue;
    // No round has included such a volume since, so this may be its base.
    const auto is_omitted = [&](VolumeId volume_id) {
      return has_snapshot_volume(*snapshot, volume_id) &&
             !has_snapshot_volume(*map.find_snapshot(newest_id), volume_id);
    };
    if (id > newest_id || std::exchange(keeps_next, false) ||
        (snapshot == sent && !is_round_complete) ||
        std::ranges::any_of(schedule.volume_ids, is_omitted)) {
      ids.insert(id);
    }
  }
}

}  // namespace

VolumeOrigin get_volume_origin(const ClusterMap& map, const Volume& volume) {
  if (volume.origin.volume_id != 0) return volume.origin;
  // A cluster that is created again from its files keeps its cluster_id, and reuses volume IDs.
  return {map.settings.cluster_id ^ map.settings.history_id, volume.id};
}

Result<void> hold_replicated_snapshots(MapEditor& editor, std::string_view schedule_name,
                                       ReplicationHold hold) {
  const ClusterMap& map = editor.get_map();
  Result<Schedule> schedule = get_schedule(map, schedule_name);
  if (!schedule) return tl::unexpected(schedule.error());
  std::set<SnapshotId> ids(hold.snapshot_ids.begin(), hold.snapshot_ids.end());
  if (ids.empty()) return make_error(EINVAL, "the request names no snapshot");
  for (const SnapshotId id : ids) {
    const Snapshot* snapshot = map.find_snapshot(id);
    if (snapshot == nullptr || !is_closed(*snapshot)) {
      return make_error(EAGAIN, "the snapshot with ID {} has expired or was deleted", id);
    }
  }
  std::vector<ReplicationHold>& holds = schedule->replication_holds;
  auto entry =
      std::ranges::find(holds, hold.target_cluster_id, &ReplicationHold::target_cluster_id);
  if (entry == holds.end()) {
    if (holds.size() == kMaxReplicationTargetCount) {
      return make_error(ENOSPC,
                        "schedule {:?} is replicated to {} clusters, which is the limit; see "
                        "'symblock schedule set --end-replication'",
                        schedule->name, holds.size());
    }
    entry = holds.insert(entry, {hold.target_cluster_id, {}, 0, hold.start_time});
  }
  add_retained_snapshots(map, *schedule, *entry, hold.replicated_time != 0, ids);
  entry->snapshot_ids.assign(ids.begin(), ids.end());
  if (hold.replicated_time != 0) entry->replicated_time = hold.replicated_time;
  editor.put_schedule(*schedule);
  return {};
}

std::set<VolumeId> list_snapshots_held_for_replication(const ClusterMap& map) {
  std::set<VolumeId> ids;
  for (const Schedule& schedule : std::views::values(*map.schedules)) {
    for (const ReplicationHold& hold : schedule.replication_holds) {
      // Between rounds, the older snapshots are held only for the volumes that `sent` lacks.
      const Snapshot* sent = find_sent_snapshot(map, hold);
      const bool is_idle = sent != nullptr && sent->id == hold.snapshot_ids.back();
      for (const SnapshotId snapshot_id : hold.snapshot_ids) {
        const Snapshot* snapshot = map.find_snapshot(snapshot_id);
        if (snapshot == nullptr) continue;
        for (const VolumeId id : schedule.volume_ids) {
          if (is_idle && snapshot != sent && has_snapshot_volume(*sent, id)) continue;
          ids.insert(make_snapshot_volume_id(id, snapshot->cut_version));
        }
      }
    }
  }
  return ids;
}

std::optional<uint64_t> get_replication_lag_seconds(const Schedule& schedule, uint64_t time) {
  if (schedule.replication_holds.empty()) return std::nullopt;
  uint64_t oldest_time = time;
  for (const ReplicationHold& hold : schedule.replication_holds) {
    oldest_time =
        std::min(oldest_time, hold.replicated_time != 0 ? hold.replicated_time : hold.start_time);
  }
  return (time - oldest_time) / std::nano::den;
}

bool is_replication_lagging(const Schedule& schedule, uint64_t time) {
  return get_replication_lag_seconds(schedule, time) > uint64_t{2} * schedule.interval_seconds + 60;
}

Result<VolumeId> create_replicas(MapEditor& editor, std::span<const std::string> names,
                                 std::span<const ReplicaChange> replicas) {
  if (names.empty() || names.size() != replicas.size()) {
    return make_error(EINVAL, "the request has {} names for {} replicas", names.size(),
                      replicas.size());
  }
  for (size_t index = 0; index < names.size(); ++index) {
    const ReplicaChange& replica = replicas[index];
    if (auto result =
            check_volume({.name = names[index], .size = replica.size, .policy = replica.policy});
        !result) {
      return tl::unexpected(result.error());
    }
  }
  const ClusterMap& map = editor.get_map();
  return create_volumes(editor, names, kSectorSize, WritePolicy::kWriteBack)
      .map([&](VolumeId first_id) {
        for (VolumeId id = first_id; const ReplicaChange& replica : replicas) {
          Volume volume = *map.find_volume(id++);
          volume.size = replica.size;
          volume.policy = replica.policy;
          volume.origin = replica.origin;
          volume.is_replica = true;
          volume.rollback_version = volume.recovery_version = map.version;
          editor.put_volume(volume);
        }
        return first_id;
      });
}

Result<SnapshotId> begin_replication(MapEditor& editor, std::span<const ReplicaChange> replicas,
                                     const ClosingOptions& options, bool converts_volumes) {
  const ClusterMap& map = editor.get_map();
  KeptCuts kept_cuts;
  std::set<VolumeId> converted_ids;
  const auto check = [&](const Volume& volume, const ReplicaChange& replica) -> Result<void> {
    const MapVersion cut_version =
        volume.is_replica ? volume.rollback_cut_version : replica.cut_version;
    kept_cuts[volume.id] = cut_version;
    if (!volume.is_replica) converted_ids.insert(volume.id);
    if (replica.size < volume.size) {
      return make_error(EINVAL, "volume {:?} cannot shrink from {} to {} bytes", volume.name,
                        volume.size, replica.size);
    }
    return check_volume({.name = volume.name, .size = replica.size}).and_then([&] {
      return cut_version == 0 ? Result<void>() : check_snapshot_durable(map, volume, cut_version);
    });
  };
  const Result<SnapshotId> snapshot_id =
      check_replicas(map, replicas, converts_volumes, check).and_then([&] {
        return close_volumes(editor, kept_cuts, options);
      });
  if (!snapshot_id) return snapshot_id;
  // The snapshot may be the only copy of their hosts' writes.
  if (!converted_ids.empty()) {
    Snapshot snapshot = *map.find_snapshot(*snapshot_id);
    snapshot.held_volume_ids.assign(converted_ids.begin(), converted_ids.end());
    editor.replace_snapshots({snapshot});
  }
  for (const ReplicaChange& replica : replicas) {
    if (const Volume volume = *map.find_volume(replica.id); volume.size != replica.size) {
      SYMBLOCK_CHECK(resize_volume(editor, volume.name, replica.size).has_value());
    }
    Volume volume = *map.find_volume(replica.id);
    volume.is_replica = true;
    editor.put_volume(volume);
  }
  return snapshot_id;
}

Result<SnapshotId> snapshot_replicas(MapEditor& editor, const ReplicationRequest& request,
                                     const std::string& snapshot_name, uint64_t creation_time) {
  const ClusterMap& map = editor.get_map();
  RequestedNames names;
  const auto check = [&](const Volume& volume, const ReplicaChange& /*replica*/) -> Result<void> {
    names[volume.id] = snapshot_name;
    if (volume.rollback_version != request.version) {
      return make_error(ECANCELED, "another round has begun to write volume {:?}", volume.name);
    }
    if (volume.recovery_version != request.version || has_unaccepted_loss(map, volume)) {
      return make_error(ECANCELED, "volume {:?} has lost data or was deleted during the round",
                        volume.name);
    }
    return {};
  };
  const auto is_removed = [&](const Snapshot& snapshot, VolumeId id) {
    return names.contains(id) && is_discarded_snapshot(map, snapshot, id);
  };
  return parse_snapshot_name("volume@" + snapshot_name)
      .and_then([&](const auto&) { return check_replicas(map, request.replicas, false, check); })
      .and_then([&] { return check_new_snapshots(map, names, 1, is_removed); })
      .map([&] {
        remove_snapshot_volumes(editor, is_removed);
        const SnapshotId id = add_waiting_snapshots(editor, names, creation_time);
        Snapshot snapshot = *map.find_snapshot(id);
        snapshot.is_replicated = true;
        editor.replace_snapshots({snapshot});
        return id;
      });
}

Result<void> commit_replication(MapEditor& editor, std::span<const ReplicaChange> replicas,
                                uint32_t keep_count, std::span<const VolumeId> open_ids) {
  const ClusterMap& map = editor.get_map();
  const auto check = [&](const Volume& volume, const ReplicaChange& replica) -> Result<void> {
    if (replica.cut_version < volume.rollback_cut_version) {
      return make_error(ECANCELED, "another round has given volume {:?} a newer snapshot",
                        volume.name);
    }
    return check_snapshot_durable(map, volume, replica.cut_version);
  };
  return check_replicas(map, replicas, false, check).map([&] {
    for (const ReplicaChange& replica : replicas) {
      Volume volume = *map.find_volume(replica.id);
      volume.rollback_cut_version = replica.cut_version;
      editor.put_volume(volume);
    }
    delete_excess_snapshots(editor, replicas, keep_count, open_ids);
  });
}

}  // namespace symblock
