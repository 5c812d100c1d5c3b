// Users name the snapshot of one volume as VOLUME@NAME.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "map/volume_access.hpp"

namespace symblock {

struct SnapshotName {
  std::string_view volume_name;
  std::string_view name;
};

// One volume of a snapshot. Valid while the map is. Where a name may also denote the volume itself,
// `snapshot` is then null.
struct VolumeSnapshot {
  const Volume* volume = nullptr;
  const Snapshot* snapshot = nullptr;

  [[nodiscard]] std::string get_name() const {
    return snapshot != nullptr ? volume->name + '@' + snapshot->name : volume->name;
  }
  [[nodiscard]] MapVersion get_cut_version() const {
    return snapshot != nullptr ? snapshot->cut_version : 0;
  }
  [[nodiscard]] VolumeId get_snapshot_volume_id() const {
    return make_snapshot_volume_id(volume->id, get_cut_version());
  }
  [[nodiscard]] uint64_t get_size() const;
  [[nodiscard]] bool is_held() const {
    return std::ranges::binary_search(snapshot->held_volume_ids, volume->id);
  }

  friend bool operator==(const VolumeSnapshot&, const VolumeSnapshot&) = default;
};

constexpr bool is_snapshot_name(std::string_view text) {
  return text.find('@') != std::string_view::npos;
}

// Fails with EINVAL or ENAMETOOLONG. The result refers to `text`.
Result<SnapshotName> parse_snapshot_name(std::string_view text);

// Fails with ENOENT, or with EACCES if the view's access to its snapshots is below `min_access`.
Result<const Volume*> get_snapshot_volume(const VolumeView& view, std::string_view volume_name,
                                          VolumeAccess min_access);

// Returns one element for each of `names`, which may name snapshots that are not closed yet.
Result<std::vector<VolumeSnapshot>> get_named_snapshots(const VolumeView& view,
                                                        std::span<const std::string> names);

// For opening the snapshot: also fails, with EBUSY, until it is closed and while its volume is
// sealed. It may not be durable yet.
Result<VolumeSnapshot> get_readable_snapshot(const VolumeView& view, std::string_view name);

// Both pointers are null if the volume has no closed snapshot with that cut.
VolumeSnapshot find_snapshot(const ClusterMap& map, VolumeId volume_id, MapVersion cut_version);

// Returns the snapshots that the view may read, ordered by volume ID and then by age.
std::vector<VolumeSnapshot> list_volume_snapshots(const VolumeView& view);

}  // namespace symblock
