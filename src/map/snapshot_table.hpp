// The map's table of volume snapshots: its limits, its validation, and the cuts derived from it.
#pragma once

#include <array>
#include <functional>

#include "map/cluster_map.hpp"

namespace symblock {

inline constexpr size_t kMaxSnapshotNameSize = 63;
inline constexpr size_t kMaxSnapshotCount = 32768;
inline constexpr size_t kMaxSnapshotMemberCount = 524288;  // The sum over Snapshot::volume_ids.
// The planner erases a snapshot that is not closed after this long.
inline constexpr Duration kSnapshotCreationTimeout = std::chrono::seconds(60);

// Whether the snapshot has its close_version, and so its contents.
inline bool is_closed(const Snapshot& snapshot) { return snapshot.state >= SnapshotState::kCached; }
// Whether the snapshot is part of the cut in progress.
inline bool is_being_cut(const Snapshot& snapshot) {
  return !is_closed(snapshot) && snapshot.arbiter.node != 0;
}

inline bool has_snapshot_volume(const Snapshot& snapshot, VolumeId id) {
  return std::ranges::binary_search(snapshot.volume_ids, id);
}

using MemberPredicate = std::function<bool(const Snapshot&, VolumeId)>;
// Returns copies of the snapshots that have a volume for which `is_removed` holds, without those.
std::vector<Snapshot> reduce_snapshots(const ClusterMap& map, const MemberPredicate& is_removed);

// Whether the pool has all blocks of the volume's snapshot with that cut. False if there is none.
// Takes logarithmic time.
bool is_snapshot_durable(const ClusterMap& map, VolumeId volume_id, MapVersion cut_version);

// Whether `cuts` has each of the two versions that is not 0.
inline bool has_cuts(SnapshotCuts cuts, MapVersion cut_version, MapVersion base_cut_version) {
  return std::ranges::all_of(std::array{cut_version, base_cut_version}, [&](MapVersion version) {
    return version == 0 || find_cut(cuts, version) != nullptr;
  });
}

// Returns the size that `volume` had at the cut.
uint64_t get_snapshot_size(const Volume& volume, MapVersion cut_version);

// Returns a version below which every snapshot, and every clone's parent, is durable. Takes linear
// time.
MapVersion get_durable_cut_limit(const ClusterMap& map);

// No acceptance ends such a loss.
inline bool is_snapshot_range_lost(const BaseSlice& base, MapVersion cut_version) {
  return base.pool_loss_version >= cut_version &&
         std::ranges::none_of(base.intact_cuts, [=](CutRange range) {
           return range.first <= cut_version && cut_version < range.limit;
         });
}
// The same for the changes since `base_cut_version`, or for the whole snapshot if that is 0.
inline bool is_snapshot_range_lost(const BaseSlice& base, MapVersion cut_version,
                                   MapVersion base_cut_version) {
  return is_snapshot_range_lost(base, cut_version) ||
         (base_cut_version != 0 && is_snapshot_range_lost(base, base_cut_version));
}

// Returns ClusterMap::volume_cuts of `map`, from that of `base`, which may be null.
EntryTable<VolumeId, std::vector<SnapshotCut>> index_volume_cuts(const ClusterMap& map,
                                                                 const ClusterMap* base);

// Part of check_map_structure.
Result<void> check_snapshots(const ClusterMap& map, const ClusterMap* checked_map);

}  // namespace symblock
