#include "frontend/export_lookup.hpp"

#include <cerrno>

#include "map/attachments.hpp"
#include "map/pinned_name.hpp"

namespace symblock {
namespace {

Result<const Volume*> find_volume_export(const VolumeView& view, std::string_view name) {
  if (view.is_blocked()) return view.get_volume(name);
  const ClusterMap& map = view.get_map();
  if (const auto pin = parse_pinned_name(map, name)) {
    const Volume* volume = map.find_volume(pin->volume_id);
    const bool is_visible = volume != nullptr && view.get_access(volume->id) != VolumeAccess::kNone;
    return view.get_volume(is_visible ? volume->name : name);
  }
  const Volume* named_volume = map.find_volume(name);
  for (const auto& [id, attachment] : *map.attachments) {
    if (attachment.host_id != view.get_host_id() || attachment.export_name != name) continue;
    // Release 0.2.0 could record an attachment after its name had passed to another volume.
    if (named_volume != nullptr && named_volume->id != attachment.volume_id) {
      return make_error(EACCES,
                        "name {:?} has passed to another volume since a client opened it; stop "
                        "that client, and run 'symblock volume detach' with the name",
                        name);
    }
    // The server of an open attachment may not have noticed its interruption yet.
    if (named_volume == nullptr && view.get_access(attachment.volume_id) != VolumeAccess::kNone) {
      named_volume = map.find_live_volume(attachment.volume_id);
    }
  }
  return view.get_volume(named_volume != nullptr ? named_volume->name : name);
}

// A client that reconnects during a backup must not continue with another snapshot of that name.
Result<VolumeSnapshot> find_snapshot_export(const VolumeView& view, std::string_view name) {
  const ClusterMap& map = view.get_map();
  Result<VolumeSnapshot> snapshot = get_readable_snapshot(view, name);
  for (const auto& [id, attachment] : *map.attachments) {
    if (attachment.export_name != name) continue;
    const VolumeSnapshot attached =
        find_snapshot(map, attachment.volume_id, attachment.cut_version);
    if (!snapshot && attached.snapshot != nullptr && !attached.volume->is_deleted() &&
        attachment.host_id == view.get_host_id()) {
      snapshot = get_readable_snapshot(view, attached.get_name());
    } else if (snapshot && *snapshot != attached &&
               may_return_as(attachment, map.find_host(view.get_host_id()), snapshot->volume->id)) {
      return make_error(EACCES,
                        "name {:?} has passed to another snapshot since a client opened it; {}",
                        name, describe_detachment(map, attachment));
    }
  }
  return snapshot;
}

}  // namespace

Result<VolumeSnapshot> find_export(const VolumeView& view, std::string_view name) {
  if (is_snapshot_name(name)) return find_snapshot_export(view, name);
  return find_volume_export(view, name).map([](const Volume* volume) {
    return VolumeSnapshot{.volume = volume};
  });
}

}  // namespace symblock
