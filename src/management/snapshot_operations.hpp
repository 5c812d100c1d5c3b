// The commands for snapshots. `names` are VOLUME@NAME. Each throws CommandError.
#pragma once

#include <string>
#include <vector>

#include "management/cluster_connection.hpp"
#include "management/description.hpp"

namespace symblock {

struct SnapshotSelection {
  std::vector<std::string> names;
  bool awaits_durability = false;  // For a creation.
  bool detaches = false;           // Deletes them even if they are attached. Erases their marks.
};

// Returns the descriptions of the new snapshots.
Json create_snapshots(ClusterConnection& connection, const SnapshotSelection& selection);
// Returns what their creation has returned, or nothing unless they exist and have one instant.
// Waits while they are being created.
std::optional<Json> describe_created_snapshots(ClusterConnection& connection,
                                               const SnapshotSelection& selection);
// Without `volume_names`, describes the snapshots of all volumes. Ordered by volume, oldest first.
Json describe_snapshots(ClusterConnection& connection,
                        const std::vector<std::string>& volume_names);
// Returns the ranges that were written or trimmed between two snapshots of one volume.
Json describe_snapshot_changes(ClusterConnection& connection, const std::string& base_name,
                               const std::string& target_name);
// Throws GuardError if one is attached.
void delete_snapshots(ClusterConnection& connection, const SnapshotSelection& selection);
void hold_snapshots(ClusterConnection& connection, const SnapshotSelection& selection);
void release_snapshots(ClusterConnection& connection, const SnapshotSelection& selection);

struct CloneCreation {
  std::string snapshot_name;
  std::vector<std::string> names;
};

// Makes the snapshot durable, and then creates all clones or none.
void create_clones(ClusterConnection& connection, const CloneCreation& creation);

}  // namespace symblock
