// A number that tells a volume from those with the same ID in another cluster or history.
#pragma once

#include <cstdint>

#include "map/cluster_map.hpp"

namespace symblock {

// Hosts store it in pinned names and NVMe UUIDs, so the formula must not change. Its inputs are
// random. The factor keeps a replica's origin from cancelling the IDs of the cluster it came from.
inline uint64_t get_volume_tag(const ClusterMap& map, const Volume& volume) {
  return map.settings.cluster_id ^ map.settings.history_id ^
         (volume.origin.cluster_id * 0x9e3779b97f4a7c15U);
}

// Whether release 0.4.0 may have served the volume, and so identified it without a tag.
inline bool precedes_volume_tags(const ClusterMap& map, const Volume& volume) {
  return map.settings.cluster_version < kClusterVersion5 ||
         volume.id < map.settings.upgrade_5_next_volume_id;
}

}  // namespace symblock
