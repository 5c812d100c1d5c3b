#include "map/volume_rollback.hpp"

#include <cerrno>
#include <set>

#include "base/test_hooks.hpp"
#include "map/affected_ranges.hpp"
#include "map/attachments.hpp"
#include "map/cut_transitions.hpp"
#include "map/data_loss.hpp"
#include "map/loss_transitions.hpp"
#include "map/snapshot_transitions.hpp"

namespace symblock {
namespace {

Result<void> check_volumes_closable(const ClusterMap& map, const KeptCuts& kept_cuts,
                                    const ClosingOptions& options) {
  for (const VolumeId id : std::views::keys(kept_cuts)) {
    const Volume& volume = *map.find_volume(id);
    if (volume.recovery_version <= options.known_version) continue;
    return make_error(ESTALE,
                      "volume {:?} was recovered, rolled back or replicated in map version {}, "
                      "after the request was made in version {}; repeat the command if it still "
                      "applies",
                      volume.name, volume.recovery_version, options.known_version);
  }
  for (const auto& [id, attachment] : *map.attachments) {
    if (options.allows_attached || attachment.cut_version != 0 ||
        !kept_cuts.contains(attachment.volume_id) || is_interrupted(map, attachment)) {
      continue;
    }
    const Volume& volume = *map.find_volume(attachment.volume_id);
    // The requests of a closed volume's clients fail already.
    if (volume.rollback_version != 0) continue;
    return make_error(EBUSY, "volume {:?} is attached by {:?}", volume.name,
                      get_client_name(map, attachment));
  }
  return {};
}

}  // namespace

bool has_pool_loss_since(const ClusterMap& map, const Volume& volume, MapVersion cut_version) {
  return map.newest_losses.pool >= cut_version &&
         (map.newest_losses.pool > get_ignored_losses(volume).pool ||
          volume.accepted_pool_losses.volume_size != 0 ||
          has_inherited_loss(map, volume, cut_version));
}

std::string format_discarded_snapshot_name(MapVersion rollback_version) {
  return fmt::format("rollback-{}", rollback_version);
}

bool is_discarded_snapshot(const ClusterMap& map, const Snapshot& snapshot, VolumeId id) {
  const MapVersion version = map.find_volume(id)->rollback_version;
  return version != 0 && snapshot.schedule_id == 0 && !snapshot.is_replicated &&
         snapshot.name == format_discarded_snapshot_name(version) &&
         !std::ranges::binary_search(snapshot.held_volume_ids, id);
}

Result<void> check_rollback_targets(const ClusterMap& map,
                                    std::span<const VolumeSnapshot> targets) {
  if (targets.empty()) return make_error(EINVAL, "the request names no snapshot");
  std::set<VolumeId> ids;
  for (const VolumeSnapshot& target : targets) {
    const Volume& volume = *target.volume;
    if (!ids.insert(volume.id).second) {
      return make_error(EINVAL, "volume {:?} is given twice", volume.name);
    }
    if (!is_closed(*target.snapshot)) {
      return make_error(EBUSY, "snapshot '{}' is being created", target.get_name());
    }
    if (volume.seal_version != 0) {
      return make_error(EBUSY, "volume '{}' is being deleted", volume.name);
    }
    if (has_pool_loss_since(map, volume, target.get_cut_version())) {
      return make_error(EIO, "the pool has lost data of snapshot '{}'", target.get_name());
    }
  }
  if (are_all_slices_served(map)) return {};
  return make_error(EAGAIN, "some slices are offline; see 'symblock status'");
}

Result<SnapshotId> close_volumes(MapEditor& editor, const KeptCuts& kept_cuts,
                                 const ClosingOptions& options) {
  const ClusterMap& map = editor.get_map();
  const std::string discarded_name = format_discarded_snapshot_name(map.version);
  RequestedNames requested_names;
  std::vector<std::string> volume_names;
  for (const VolumeId id : std::views::keys(kept_cuts)) {
    requested_names[id] = discarded_name;
    volume_names.push_back(map.find_volume(id)->name);
  }
  // A snapshot that still waits for its instant must not show a volume that is half restored.
  const auto is_removed = [&](const Snapshot& snapshot, VolumeId id) {
    const auto kept = kept_cuts.find(id);
    return kept != kept_cuts.end() &&
           (!is_closed(snapshot) ||
            (snapshot.cut_version != kept->second && is_discarded_snapshot(map, snapshot, id)));
  };
  const Result<void> result =
      check_volumes_closable(map, kept_cuts, options)
          .and_then([&] { return check_new_snapshots(map, requested_names, 1, is_removed); })
          .and_then([&] { return accept_loss(editor, volume_names, map.version); });
  if (!result) return tl::unexpected(result.error());

  remove_snapshot_volumes(editor, is_removed);
  for (const auto& [id, cut_version] : kept_cuts) {
    Volume volume = *map.find_volume(id);
    volume.rollback_version = map.version;
    volume.rollback_cut_version = cut_version;
    volume.is_replica = false;
    if (is_rule_enabled("map.rollback_fails_handles")) volume.recovery_version = map.version;
    editor.put_volume(volume);
  }
  return add_waiting_snapshots(editor, requested_names, options.creation_time);
}

Result<SnapshotId> begin_rollback(MapEditor& editor, const RollbackRequest& request) {
  const ClusterMap& map = editor.get_map();
  const auto targets = get_current_snapshots(VolumeView(map, ""), request.names, request.ids);
  if (!targets) return tl::unexpected(targets.error());
  if (auto result = check_rollback_targets(map, *targets); !result) {
    return tl::unexpected(result.error());
  }
  KeptCuts kept_cuts;
  for (const VolumeSnapshot& target : *targets) {
    if (!is_snapshot_durable(map, target.volume->id, target.get_cut_version())) {
      return make_error(EAGAIN, "snapshot '{}' is not durable", target.get_name());
    }
    kept_cuts[target.volume->id] = target.get_cut_version();
  }
  return close_volumes(editor, kept_cuts,
                       {request.known_version, request.allows_attached, request.creation_time});
}

Result<void> finish_rollback(MapEditor& editor, std::span<const VolumeId> ids,
                             MapVersion rollback_version) {
  const ClusterMap& map = editor.get_map();
  for (const VolumeId id : ids) {
    const Volume* volume = map.find_volume(id);
    if (volume == nullptr) return make_error(ENOENT, "volume {} has been deleted", id);
    if (volume->rollback_version == 0 || volume->rollback_version > rollback_version) {
      return make_error(ECANCELED, "another command has {} volume {:?} meanwhile",
                        volume->rollback_version == 0 ? "reopened" : "begun to roll back",
                        volume->name);
    }
  }
  // Hosts could write before the instant of such a snapshot.
  const std::set<VolumeId> opened_ids(ids.begin(), ids.end());
  remove_snapshot_volumes(editor, [&](const Snapshot& snapshot, VolumeId id) {
    return snapshot.is_replicated && !is_closed(snapshot) && opened_ids.contains(id);
  });
  for (const VolumeId id : ids) {
    Volume volume = *map.find_volume(id);
    volume.rollback_version = volume.rollback_cut_version = 0;
    volume.is_replica = false;
    // This stops a command that is still copying, and gives NVMe hosts new namespaces.
    if (is_rule_enabled("map.rollback_fails_handles")) volume.recovery_version = map.version;
    editor.put_volume(volume);
  }
  return {};
}

}  // namespace symblock
