#include "map/snapshot_transitions.hpp"

#include <cerrno>
#include <map>
#include <set>

#include "map/attachments.hpp"
#include "map/cut_transitions.hpp"
#include "map/data_loss.hpp"
#include "map/volume_replication.hpp"

namespace symblock {
namespace {

Result<RequestedNames> resolve_requested_names(const VolumeView& view,
                                               std::span<const std::string> names) {
  if (names.empty()) return make_error(EINVAL, "the request names no snapshot");
  RequestedNames requested_names;
  for (const std::string& text : names) {
    const Result<SnapshotName> name = parse_snapshot_name(text);
    if (!name) return tl::unexpected(name.error());
    const auto volume =
        get_snapshot_volume(view, name->volume_name, VolumeAccess::kReadWrite).and_then([&](auto) {
          return view.get_volume(name->volume_name);
        });
    if (!volume) return tl::unexpected(volume.error());
    if (has_unaccepted_loss(view.get_map(), **volume)) {
      return make_error(EIO, "volume {:?} has lost data; see 'symblock recover'", (*volume)->name);
    }
    if (!requested_names.emplace((*volume)->id, name->name).second) {
      return make_error(EINVAL, "volume {:?} is given twice", (*volume)->name);
    }
  }
  return requested_names;
}

Result<void> check_snapshots_detached(const ClusterMap& map,
                                      std::span<const VolumeSnapshot> snapshots) {
  std::map<VolumeId, const Attachment*> attachments;
  for (const auto& [id, attachment] : *map.attachments) {
    if (attachment.cut_version == 0 || is_interrupted(map, attachment)) continue;
    attachments[make_snapshot_volume_id(attachment.volume_id, attachment.cut_version)] =
        &attachment;
  }
  for (const VolumeSnapshot& entry : snapshots) {
    const auto attachment = attachments.find(entry.get_snapshot_volume_id());
    if (attachment == attachments.end()) continue;
    return make_error(EBUSY, "snapshot '{}' is attached by {}", entry.get_name(),
                      get_client_name(map, *attachment->second));
  }
  return {};
}

}  // namespace

Result<void> check_new_snapshots(const ClusterMap& map, const RequestedNames& requested_names,
                                 size_t new_snapshot_count,
                                 const std::function<bool(const Snapshot&, VolumeId)>& is_removed) {
  size_t member_count = requested_names.size();
  size_t snapshot_count = new_snapshot_count;
  std::map<VolumeId, size_t> volume_counts;
  for (const auto& [id, snapshot] : *map.snapshots) {
    size_t kept_count = snapshot.volume_ids.size();
    for (const VolumeId volume_id : snapshot.volume_ids) {
      const auto requested = requested_names.find(volume_id);
      if (requested == requested_names.end()) continue;
      if (is_removed && is_removed(snapshot, volume_id)) {
        --kept_count;
        continue;
      }
      if (requested->second == snapshot.name) {
        return make_error(EEXIST, "snapshot '{}@{}' already exists",
                          map.find_volume(volume_id)->name, snapshot.name);
      }
      if (++volume_counts[volume_id] == kMaxVolumeSnapshotCount) {
        return make_error(ENOSPC, "volume {:?} has {} snapshots, which is the limit",
                          map.find_volume(volume_id)->name, kMaxVolumeSnapshotCount);
      }
    }
    member_count += kept_count;
    if (kept_count != 0) ++snapshot_count;
  }
  if (snapshot_count <= kMaxSnapshotCount && member_count <= kMaxSnapshotMemberCount) return {};
  return make_error(
      ENOSPC, "the cluster would have {} snapshots in {} groups, and the limits are {} and {}",
      member_count, snapshot_count, kMaxSnapshotMemberCount, kMaxSnapshotCount);
}

Result<std::vector<VolumeSnapshot>> get_current_snapshots(const VolumeView& view,
                                                          std::span<const std::string> names,
                                                          std::span<const SnapshotId> ids) {
  Result<std::vector<VolumeSnapshot>> snapshots = get_named_snapshots(view, names);
  for (size_t index = 0; snapshots && index < std::min(names.size(), ids.size()); ++index) {
    const SnapshotId id = (*snapshots)[index].snapshot->id;
    if (id == ids[index]) continue;
    return make_error(ECANCELED, "snapshot '{}' now has ID {} instead of {}, and was not changed",
                      names[index], id, ids[index]);
  }
  return snapshots;
}

Result<void> check_snapshot_released(const VolumeSnapshot& entry) {
  if (!entry.is_held()) return {};
  return make_error(ETXTBSY, "snapshot '{0}' is held; see 'symblock snapshot release {0}'",
                    entry.get_name());
}

Result<SnapshotId> create_snapshots(MapEditor& editor, std::string_view host_name,
                                    std::span<const std::string> names, uint64_t creation_time) {
  const ClusterMap& map = editor.get_map();
  const auto requested_names = resolve_requested_names(VolumeView(map, host_name), names);
  if (!requested_names) return tl::unexpected(requested_names.error());
  const auto new_names = std::views::values(*requested_names);
  return check_new_snapshots(map, *requested_names,
                             std::set(new_names.begin(), new_names.end()).size())
      .map([&] { return add_waiting_snapshots(editor, *requested_names, creation_time); });
}

SnapshotId add_waiting_snapshots(MapEditor& editor, const RequestedNames& requested_names,
                                 uint64_t creation_time) {
  std::map<std::string_view, std::vector<VolumeId>> volume_ids;
  for (const auto& [volume_id, name] : requested_names) volume_ids[name].push_back(volume_id);
  const SnapshotId first_id = editor.get_map().settings.next_snapshot_id;
  std::vector<Snapshot> snapshots;
  snapshots.reserve(volume_ids.size());
  for (auto& [name, ids] : volume_ids) {
    snapshots.push_back({.id = editor.edit_settings().next_snapshot_id++,
                         .name = std::string(name),
                         .creation_time = creation_time,
                         .prepare_version = editor.get_map().version,
                         .volume_ids = std::move(ids),
                         .first_id = first_id});
  }
  editor.replace_snapshots(snapshots);
  return first_id;
}

Result<void> flush_snapshots(MapEditor& editor, std::string_view host_name,
                             std::span<const std::string> names, std::span<const SnapshotId> ids) {
  const ClusterMap& map = editor.get_map();
  const auto snapshots = get_current_snapshots(VolumeView(map, host_name), names, ids);
  if (!snapshots) return tl::unexpected(snapshots.error());
  std::vector<Volume> volumes;
  for (const auto& [volume, snapshot] : *snapshots) {
    if (!is_closed(*snapshot)) {
      return make_error(EBUSY, "snapshot '{}@{}' is being created", volume->name, snapshot->name);
    }
    if (volume->flush_version < snapshot->close_version &&
        !is_snapshot_durable(map, volume->id, snapshot->cut_version)) {
      volumes.emplace_back(*volume).flush_version = map.version;
    }
  }
  for (const Volume& volume : volumes) editor.put_volume(volume);
  return {};
}

Result<void> delete_snapshots(MapEditor& editor, std::span<const std::string> names,
                              std::span<const SnapshotId> ids, bool allows_attached) {
  const ClusterMap& map = editor.get_map();
  const auto snapshots = get_current_snapshots(VolumeView(map, ""), names, ids);
  if (!snapshots) return tl::unexpected(snapshots.error());
  const std::set<VolumeId> replicated_ids = list_snapshots_held_for_replication(map);
  std::set<std::pair<SnapshotId, VolumeId>> keys;
  for (const VolumeSnapshot& entry : *snapshots) {
    if (auto result = check_snapshot_released(entry); !result) return result;
    if (entry.volume->rollback_version != 0 &&
        entry.volume->rollback_cut_version == entry.get_cut_version()) {
      return make_error(ETXTBSY, "snapshot '{}' is the target of {}", entry.get_name(),
                        entry.volume->is_replica ? "a failover" : "an unfinished rollback");
    }
    if (replicated_ids.contains(entry.get_snapshot_volume_id())) {
      return make_error(ETXTBSY,
                        "snapshot '{}' is held for replication; see 'symblock schedule set "
                        "--end-replication'",
                        entry.get_name());
    }
    keys.emplace(entry.snapshot->id, entry.volume->id);
  }
  if (!allows_attached) {
    if (auto result = check_snapshots_detached(map, *snapshots); !result) return result;
  }
  remove_snapshot_volumes(editor, [&](const Snapshot& snapshot, VolumeId volume_id) {
    return keys.contains({snapshot.id, volume_id});
  });
  return {};
}

Result<void> set_snapshots_held(MapEditor& editor, std::span<const std::string> names,
                                std::span<const SnapshotId> ids, bool is_held) {
  const auto snapshots = get_current_snapshots(VolumeView(editor.get_map(), ""), names, ids);
  if (!snapshots) return tl::unexpected(snapshots.error());
  std::map<SnapshotId, Snapshot> edited_snapshots;
  for (const auto& [volume, snapshot] : *snapshots) {
    std::vector<VolumeId>& held_ids =
        edited_snapshots.try_emplace(snapshot->id, *snapshot).first->second.held_volume_ids;
    std::erase(held_ids, volume->id);
    if (is_held) held_ids.insert(std::ranges::lower_bound(held_ids, volume->id), volume->id);
  }
  const auto values = std::views::values(edited_snapshots);
  editor.replace_snapshots({values.begin(), values.end()});
  return {};
}

Result<void> check_snapshots_deletable(const ClusterMap& map,
                                       std::span<const std::string> volume_names,
                                       bool includes_snapshots) {
  if (map.snapshots->empty()) return {};
  std::map<VolumeId, const Volume*> volumes;
  for (const std::string& name : volume_names) {
    if (const Volume* volume = map.find_volume(name)) volumes.emplace(volume->id, volume);
  }
  for (const auto& [id, snapshot] : *map.snapshots) {
    for (const VolumeId volume_id :
         includes_snapshots ? snapshot.held_volume_ids : snapshot.volume_ids) {
      const auto volume = volumes.find(volume_id);
      if (volume == volumes.end()) continue;
      if (includes_snapshots) return check_snapshot_released({volume->second, &snapshot});
      return make_error(ENOTEMPTY, "volume '{}' has snapshots", volume->second->name);
    }
  }
  return {};
}

void remove_snapshot_volumes(MapEditor& editor, const MemberPredicate& is_removed) {
  std::set<VolumeId> pruned_ids;
  editor.replace_snapshots(
      reduce_snapshots(editor.get_map(), [&](const Snapshot& snapshot, VolumeId id) {
        if (!is_removed(snapshot, id)) return false;
        if (snapshot.cut_version != 0) pruned_ids.insert(id);
        return true;
      }));
  raise_prune_versions(editor, pruned_ids);
}

}  // namespace symblock
