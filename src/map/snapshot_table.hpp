// The map's table of volume snapshots: its limits, its validation, and the cuts derived from it.
#pragma once

#include "map/cluster_map.hpp"

namespace symblock {

inline constexpr size_t kMaxSnapshotNameSize = 63;

// Returns ClusterMap::volume_cuts of `map`, from that of `base`, which may be null.
EntryTable<VolumeId, std::vector<SnapshotCut>> index_volume_cuts(const ClusterMap& map,
                                                                 const ClusterMap* base);

// Part of check_map_structure.
Result<void> check_snapshots(const ClusterMap& map, const ClusterMap* checked_map);

}  // namespace symblock
