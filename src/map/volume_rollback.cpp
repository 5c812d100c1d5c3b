#include "map/volume_rollback.hpp"

#include <cerrno>
#include <set>

#include "base/test_hooks.hpp"
#include "map/attachments.hpp"
#include "map/cut_transitions.hpp"
#include "map/data_loss.hpp"
#include "map/loss_transitions.hpp"
#include "map/snapshot_transitions.hpp"

namespace symblock {
namespace {

bool has_pool_loss_since(const ClusterMap& map, const Volume& volume, MapVersion cut_version) {
  return map.newest_losses.pool >= cut_version &&
         (map.newest_losses.pool > get_ignored_losses(volume).pool ||
          volume.accepted_pool_losses.volume_size != 0);
}

Result<void> check_rollback_request(const ClusterMap& map, const RollbackRequest& request,
                                    std::span<const VolumeSnapshot> targets) {
  std::set<VolumeId> ids;
  for (const auto& [volume, snapshot] : targets) {
    ids.insert(volume->id);
    if (volume->recovery_version > request.known_version) {
      return make_error(ESTALE,
                        "volume {:?} was recovered or rolled back in map version {}, after the "
                        "request was made in version {}; repeat the command if it still applies",
                        volume->name, volume->recovery_version, request.known_version);
    }
    if (!is_snapshot_durable(map, volume->id, snapshot->cut_version)) {
      return make_error(EAGAIN, "snapshot '{}@{}' is not durable", volume->name, snapshot->name);
    }
  }
  for (const auto& [id, attachment] : *map.attachments) {
    if (request.allows_attached || attachment.cut_version != 0 ||
        !ids.contains(attachment.volume_id) || is_interrupted(map, attachment)) {
      continue;
    }
    return make_error(EBUSY, "volume {:?} is attached by {:?}",
                      map.find_volume(attachment.volume_id)->name,
                      get_client_name(map, attachment));
  }
  return {};
}

}  // namespace

std::string format_discarded_snapshot_name(MapVersion rollback_version) {
  return fmt::format("rollback-{}", rollback_version);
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

Result<SnapshotId> begin_rollback(MapEditor& editor, const RollbackRequest& request) {
  const ClusterMap& map = editor.get_map();
  const auto targets = get_current_snapshots(VolumeView(map, ""), request.names, request.ids);
  if (!targets) return tl::unexpected(targets.error());
  const std::string discarded_name = format_discarded_snapshot_name(map.version);
  RequestedNames requested_names;
  std::vector<std::string> volume_names;
  std::map<VolumeId, MapVersion> cut_versions;
  for (const VolumeSnapshot& target : *targets) {
    requested_names[target.volume->id] = discarded_name;
    volume_names.push_back(target.volume->name);
    cut_versions[target.volume->id] = target.get_cut_version();
  }
  const Result<void> result =
      check_rollback_targets(map, *targets)
          .and_then([&] { return check_rollback_request(map, request, *targets); })
          .and_then([&] { return check_new_snapshots(map, requested_names, 1); })
          .and_then([&] { return accept_loss(editor, volume_names, map.version); });
  if (!result) return tl::unexpected(result.error());

  // A snapshot that still waits for its instant must not show a volume that is half restored.
  remove_snapshot_volumes(editor, [&](const Snapshot& snapshot, VolumeId id) {
    const auto target = cut_versions.find(id);
    if (target == cut_versions.end()) return false;
    const MapVersion earlier_version = map.find_volume(id)->rollback_version;
    return !is_closed(snapshot) ||
           (earlier_version != 0 && snapshot.cut_version != target->second &&
            snapshot.name == format_discarded_snapshot_name(earlier_version) &&
            !std::ranges::binary_search(snapshot.held_volume_ids, id));
  });
  for (const auto& [id, cut_version] : cut_versions) {
    Volume volume = *map.find_volume(id);
    volume.rollback_version = map.version;
    volume.rollback_cut_version = cut_version;
    if (is_rule_enabled("map.rollback_fails_handles")) volume.recovery_version = map.version;
    editor.put_volume(volume);
  }
  return add_waiting_snapshots(editor, requested_names, request.creation_time);
}

Result<void> finish_rollback(MapEditor& editor, std::span<const VolumeId> ids,
                             MapVersion rollback_version) {
  const ClusterMap& map = editor.get_map();
  std::vector<Volume> volumes;
  for (const VolumeId id : ids) {
    const Volume* volume = map.find_volume(id);
    if (volume == nullptr) return make_error(ENOENT, "volume {} has been deleted", id);
    if (volume->rollback_version == 0 || volume->rollback_version > rollback_version) {
      return make_error(ECANCELED, "another command has {} volume {:?} meanwhile",
                        volume->rollback_version == 0 ? "reopened" : "begun to roll back",
                        volume->name);
    }
    volumes.push_back(*volume);
  }
  for (Volume& volume : volumes) {
    volume.rollback_version = volume.rollback_cut_version = 0;
    // This stops a command that is still copying, and gives NVMe hosts new namespaces.
    if (is_rule_enabled("map.rollback_fails_handles")) volume.recovery_version = map.version;
    editor.put_volume(volume);
  }
  return {};
}

}  // namespace symblock
