// A deleted volume stays in the map until it is purged, with its blocks, snapshots, dirty mark and
// losses. It has no grants, and neither its name nor its handles reach it.
#pragma once

#include <chrono>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "map/map_editor.hpp"

namespace symblock {

inline constexpr Duration kDeletedVolumeRetention = std::chrono::hours(24);

// Returns them in the order of their deletion.
std::vector<const Volume*> list_deleted_volumes(const ClusterMap& map);

inline size_t count_live_volumes(const ClusterMap& map) { return map.volume_ids->size(); }

// Each of the next three edits nothing if it returns an error. All times are since the Unix epoch.
Result<void> mark_volumes_deleted(MapEditor& editor, std::span<const std::string> names,
                                  uint64_t deletion_time);
// These two refuse a volume whose deletion is newer than `known_version`. The handles from before
// an undeletion stay invalid.
Result<void> undelete_volume(MapEditor& editor, VolumeId id, const std::string& name,
                             MapVersion known_version);
Result<void> purge_volumes(MapEditor& editor, std::span<const VolumeId> ids,
                           MapVersion known_version);

// Purges those of `ids` that have stayed deleted since `known_version`, with an audit entry that
// states `reason`. Fails with ESTALE if there is none.
Transition make_purge_transition(std::vector<VolumeId> ids, MapVersion known_version,
                                 std::string reason, uint64_t wall_time);

// Purges the oldest deleted volumes while the map has more than kMaxVolumeCount volumes.
void purge_excess_volumes(MapEditor& editor, uint64_t wall_time);

}  // namespace symblock
