#include "map/snapshot_names.hpp"

#include <cerrno>
#include <map>

#include "map/map_check.hpp"
#include "map/snapshot_table.hpp"

namespace symblock {

uint64_t VolumeSnapshot::get_size() const {
  return snapshot != nullptr ? get_snapshot_size(*volume, snapshot->cut_version) : volume->size;
}

Result<SnapshotName> parse_snapshot_name(std::string_view text) {
  const size_t separator = text.find('@');
  if (separator == std::string_view::npos) {
    return make_error(EINVAL, "{:?} is not of the form VOLUME@NAME", text.substr(0, kMaxNameSize));
  }
  const SnapshotName name{text.substr(0, separator), text.substr(separator + 1)};
  if (name.name.size() > kMaxSnapshotNameSize) {
    return make_error(ENAMETOOLONG, "snapshot name {:?}... has {} bytes, and the limit is {}",
                      name.name.substr(0, 32), name.name.size(), kMaxSnapshotNameSize);
  }
  return check_name(name.volume_name, "volume")
      .and_then([&] { return check_name(name.name, "snapshot"); })
      .map([&] { return name; });
}

Result<const Volume*> get_snapshot_volume(const VolumeView& view, std::string_view volume_name,
                                          VolumeAccess min_access) {
  Result<const Volume*> volume = view.get_listed_volume(volume_name);
  if (!volume) return volume;
  const VolumeAccess access = view.get_snapshot_access((*volume)->id);
  if (access >= min_access) return volume;
  return make_error(EACCES, "the grant of volume '{}' to host '{}' {}", volume_name,
                    view.get_host_name(),
                    access == VolumeAccess::kNone ? "lacks --snapshots" : "is read-only");
}

Result<std::vector<VolumeSnapshot>> get_named_snapshots(const VolumeView& view,
                                                        std::span<const std::string> names) {
  std::vector<VolumeSnapshot> snapshots;
  std::map<std::string_view, std::multimap<VolumeId, size_t>> indexes;  // By name and volume.
  for (const std::string& text : names) {
    const Result<SnapshotName> name = parse_snapshot_name(text);
    if (!name) return tl::unexpected(name.error());
    const auto volume = get_snapshot_volume(view, name->volume_name, VolumeAccess::kReadOnly);
    if (!volume) return tl::unexpected(volume.error());
    indexes[name->name].emplace((*volume)->id, snapshots.size());
    snapshots.push_back({.volume = *volume});
  }
  for (const auto& [id, snapshot] : *view.get_map().snapshots) {
    const auto volume_indexes = indexes.find(snapshot.name);
    if (volume_indexes == indexes.end()) continue;
    for (const VolumeId volume_id : snapshot.volume_ids) {
      for (auto [entry, end] = volume_indexes->second.equal_range(volume_id); entry != end;
           ++entry) {
        snapshots[entry->second].snapshot = &snapshot;
      }
    }
  }
  const auto missing = std::ranges::find(snapshots, nullptr, &VolumeSnapshot::snapshot);
  if (missing == snapshots.end()) return snapshots;
  return make_error(ENOENT, "snapshot '{}' does not exist", names[missing - snapshots.begin()]);
}

Result<VolumeSnapshot> get_readable_snapshot(const VolumeView& view, std::string_view name) {
  const std::string text(name);
  const auto snapshots = get_named_snapshots(view, {&text, 1});
  if (!snapshots) return tl::unexpected(snapshots.error());
  const VolumeSnapshot& entry = snapshots->front();
  if (!is_closed(*entry.snapshot)) return make_error(EBUSY, "snapshot '{}' is being created", name);
  return view.get_unsealed_volume(entry.volume->name).map([&](const Volume* /*volume*/) {
    return entry;
  });
}

VolumeSnapshot find_snapshot(const ClusterMap& map, VolumeId volume_id, MapVersion cut_version) {
  for (const auto& [id, snapshot] : *map.snapshots) {
    if (snapshot.cut_version == cut_version && is_closed(snapshot) &&
        has_snapshot_volume(snapshot, volume_id)) {
      return {map.find_volume(volume_id), &snapshot};
    }
  }
  return {};
}

std::vector<VolumeSnapshot> list_volume_snapshots(const VolumeView& view) {
  std::vector<VolumeSnapshot> snapshots;
  for (const auto& [id, snapshot] : *view.get_map().snapshots) {
    for (const VolumeId volume_id : snapshot.volume_ids) {
      if (view.get_snapshot_access(volume_id) == VolumeAccess::kNone) continue;
      snapshots.push_back({view.get_map().find_volume(volume_id), &snapshot});
    }
  }
  std::ranges::stable_sort(snapshots, {},
                           [](const VolumeSnapshot& entry) { return entry.volume->id; });
  return snapshots;
}

}  // namespace symblock
