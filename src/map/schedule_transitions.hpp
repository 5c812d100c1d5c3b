// The changes of schedules that administrators request. Each edits nothing if it returns an error.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "map/map_editor.hpp"

namespace symblock {

inline constexpr size_t kMaxScheduleCount = 4096;
// With the time of a run, it must fit the name of a snapshot.
inline constexpr size_t kMaxScheduleNameSize = 46;
inline constexpr uint32_t kMaxScheduleIntervalSeconds = 366 * 24 * 3600;
// A volume has one snapshot more from a run until the next expiration.
inline constexpr uint32_t kMaxScheduleKeepCount = kMaxVolumeSnapshotCount - 1;

// Fails with ENOENT.
Result<Schedule> get_schedule(const ClusterMap& map, std::string_view name);

// Stores `schedule`, after adding and removing the named volumes. It is new if its ID is 0. Fails
// with ENOSPC if the snapshots that all schedules keep would exceed a limit.
Result<void> store_schedule(MapEditor& editor, Schedule schedule,
                            std::span<const std::string> added_names,
                            std::span<const std::string> removed_names);
// Its snapshots remain, and no longer expire.
void delete_schedule(MapEditor& editor, Schedule schedule);

// Part of check_map_structure.
Result<void> check_schedules(const ClusterMap& map, const ClusterMap* checked_map);

}  // namespace symblock
