// Decides from the maps of both clusters what a round of replication does, or that it must not run.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "map/snapshot_names.hpp"

namespace symblock {

struct ReplicationOptions {
  std::string schedule_name;
  std::string snapshot_name;      // If not empty, it is sent instead of the schedule's newest.
  bool accept_data_loss = false;  // Overwrites targets that may have data that the source lacks.
  bool switches = false;          // Converts open targets that have no write since their base.
  bool detaches = false;          // Even if they are attached.
  bool zeroes_lost_data = false;  // Also sends the zeros that replace a loss in the source's pool.
  std::vector<std::string> volume_names;  // If not empty, the options apply only to these sources.

  [[nodiscard]] bool applies_to(const Volume& source) const {
    return volume_names.empty() || std::ranges::count(volume_names, source.name) != 0;
  }
};

struct VolumePair {
  const Volume* source = nullptr;
  const Volume* target = nullptr;  // Null until the replica is created.
  // The newest intact snapshot that both have. Without one, all blocks with data are copied.
  const Snapshot* source_base = nullptr;
  const Snapshot* target_base = nullptr;
};

struct ReplicationPlan {
  MapPointer source_map;
  MapPointer target_map;
  const Schedule* schedule = nullptr;
  const Snapshot* snapshot = nullptr;  // The source's group that the target has after the round.
  std::vector<VolumePair> pairs;       // Not empty.
  std::string warning;

  [[nodiscard]] bool needs_copy(const VolumePair& pair) const {
    return pair.source_base != snapshot;
  }
};

// Returns the schedule's closed snapshot with the highest ID, or null.
const Snapshot* find_newest_snapshot(const ClusterMap& map, const Schedule& schedule);
// Throws CommandError if there is none.
const Schedule& require_schedule(const ClusterMap& map, const std::string& name);

// `source_map` was fetched after `target_map`. Throws GuardError if the round could destroy data
// that only the target has, and CommandError for any other failed precondition.
ReplicationPlan plan_replication(MapPointer source_map, MapPointer target_map,
                                 const ReplicationOptions& replication);

}  // namespace symblock
