// The map's table of the volumes that clones read, which is derived from Volume::ancestors.
#pragma once

#include <set>

#include "map/cluster_map.hpp"

namespace symblock {

inline constexpr size_t kMaxCloneDepth = 8;
inline constexpr size_t kMaxAncestorCount = 65536;  // The sum over Volume::ancestors.

// Returns ClusterMap::parents of `map`, from that of `base`, which may be null. Requires
// ClusterMap::volume_cuts.
EntryTable<VolumeId, CloneParent> index_clone_parents(const ClusterMap& map,
                                                      const ClusterMap* base);

// Part of check_volume.
Result<void> check_ancestors(const Volume& volume);

// Whether `block_index` lies within the snapshot that the volume was cloned from.
inline bool may_inherit_block(Ancestors ancestors, uint64_t block_index) {
  return !ancestors.empty() && block_index < ancestors.front().get_block_count();
}

// Whether the map has the volume only as an ancestor of clones.
inline bool is_purged_parent(const ClusterMap& map, VolumeId id) {
  return map.parents->contains(id) && !map.volumes->contains(id);
}

// Counts the clones of all levels that read the volume's snapshot with that cut.
uint32_t count_clones(const ClusterMap& map, VolumeId id, MapVersion cut_version);

// Returns the volumes of which the pool can drop versions once the volumes `erased_ids` are erased
// from `map`: the erased ones that clones still read, and those whose deleted snapshot loses its
// last clone.
std::set<VolumeId> list_released_parents(const ClusterMap& map,
                                         const std::set<VolumeId>& erased_ids);

}  // namespace symblock
