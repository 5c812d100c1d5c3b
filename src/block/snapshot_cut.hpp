// A snapshot is a threshold on write versions. Caches and pools keep a replaced version of a block
// while a snapshot contains it and not its successor.
#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>
#include <span>

#include "base/types.hpp"

namespace symblock {

inline constexpr size_t kMaxVolumeSnapshotCount = 256;
// Those of one volume that have clones. The pool retains them also after their deletion.
inline constexpr size_t kMaxClonedSnapshotCount = 48;
inline constexpr size_t kMaxRetainedCutCount = kMaxVolumeSnapshotCount + kMaxClonedSnapshotCount;
inline constexpr MapVersion kOpenCloseVersion = std::numeric_limits<MapVersion>::max();

struct SnapshotCut {
  MapVersion cut_version = 0;
  MapVersion close_version = kOpenCloseVersion;

  friend auto operator<=>(const SnapshotCut&, const SnapshotCut&) = default;
};

// The cuts of one volume, ascending. Two are equal, or one closes before the other begins, so each
// snapshot contains every version that an earlier one does.
using SnapshotCuts = std::span<const SnapshotCut>;

// From cut_version until close_version, an odd version belongs to a write across slices that began
// before the cut, and every other write has an even one.
constexpr bool is_in_snapshot(WriteVersion version, SnapshotCut cut) {
  return get_map_version(version) < (version % 2 == 1 ? cut.close_version : cut.cut_version);
}

constexpr bool is_in_any_snapshot(WriteVersion version, SnapshotCuts cuts) {
  return !cuts.empty() && is_in_snapshot(version, cuts.back());
}

constexpr bool has_cut_after(SnapshotCuts cuts, MapVersion map_version) {
  return !cuts.empty() && cuts.back().cut_version > map_version;
}

// Returns the oldest snapshot that contains `version`, or null.
constexpr const SnapshotCut* find_oldest_cut(WriteVersion version, SnapshotCuts cuts) {
  const auto oldest = std::ranges::partition_point(
      cuts, [version](SnapshotCut cut) { return !is_in_snapshot(version, cut); });
  return oldest != cuts.end() ? &*oldest : nullptr;
}

// Whether a snapshot contains `version` and not `next_version`, a higher one of the same block.
constexpr bool is_retained(WriteVersion version, WriteVersion next_version, SnapshotCuts cuts) {
  const SnapshotCut* oldest = find_oldest_cut(version, cuts);
  return oldest != nullptr && !is_in_snapshot(next_version, *oldest);
}

// Names a snapshot in tables that are keyed by volume. With a `cut_version` of 0 it is `volume_id`.
inline constexpr unsigned kVolumeIdBits = 34;
constexpr VolumeId make_snapshot_volume_id(VolumeId volume_id, MapVersion cut_version) {
  return volume_id | VolumeId{cut_version} << kVolumeIdBits;
}
constexpr VolumeId get_base_volume_id(VolumeId id) { return id % (VolumeId{1} << kVolumeIdBits); }

// Returns null if no cut has `cut_version`.
constexpr const SnapshotCut* find_cut(SnapshotCuts cuts, MapVersion cut_version) {
  const auto cut = std::ranges::lower_bound(cuts, cut_version, {}, &SnapshotCut::cut_version);
  return cut != cuts.end() && cut->cut_version == cut_version ? &*cut : nullptr;
}

}  // namespace symblock
