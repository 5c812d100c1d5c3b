// The steps of a round of replication, each of which edits nothing if it returns an error.
//
// A replica stays closed as in a rollback (map/volume_rollback.hpp), so only the newest round can
// write it, and a rollback to one of its snapshots is the failover. A round begins with a snapshot
// of the replica's present contents. The command copies the blocks in which that one, or the
// source's new snapshot, differs from a snapshot that both volumes have. It then snapshots the
// replicas, and commits that group once it is durable.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>

#include "map/volume_rollback.hpp"

namespace symblock {

inline constexpr size_t kMaxReplicationTargetCount = 4;  // Of one schedule.
// Leaves room for the snapshots of a round, and of one that was interrupted.
inline constexpr uint32_t kMaxReplicaKeepCount = 250;

// Each step names the fields that it uses.
struct ReplicaChange {
  VolumeId id = 0;
  MapVersion cut_version = 0;
  uint64_t size = 0;
  VolumeOrigin origin{};
  WritePolicy policy = WritePolicy::kWriteBack;
};

struct ReplicationRequest {
  std::vector<ReplicaChange> replicas;
  // The map version that the sender has examined or, once the round has begun, that began it.
  MapVersion version = 0;
  uint64_t target_cluster_id = 0;  // This and the next are as in ReplicationHold.
  uint64_t replicated_time = 0;
};

// All copies of a volume, in any cluster, have the same result.
VolumeOrigin get_volume_origin(const ClusterMap& map, const Volume& volume);

// In the source: replaces the schedule's hold for the target. Keeps the snapshots that are newer
// than all of `hold`, which a later round has added.
Result<void> hold_replicated_snapshots(MapEditor& editor, std::string_view schedule_name,
                                       ReplicationHold hold);
// Returns the results of make_snapshot_volume_id, only for the volumes that a schedule still has.
std::set<VolumeId> list_snapshots_held_for_replication(const ClusterMap& map);
// Returns the age of the group that the slowest target has, or the time since the first round
// began. `time` is as in Snapshot::creation_time.
std::optional<uint64_t> get_replication_lag_seconds(const Schedule& schedule, uint64_t time);
// Whether the lag exceeds two intervals and a minute.
bool is_replication_lagging(const Schedule& schedule, uint64_t time);

// Uses size, origin and policy. Returns the first of consecutive IDs.
Result<VolumeId> create_replicas(MapEditor& editor, std::span<const std::string> names,
                                 std::span<const ReplicaChange> replicas);

// Stops any earlier round, accepts the volumes' losses, and grows them. Uses id, size, and
// cut_version: the snapshot for a failover, if the volume only now becomes a replica. That needs
// `converts_volumes`. Returns the ID of the snapshot of the present contents.
Result<SnapshotId> begin_replication(MapEditor& editor, std::span<const ReplicaChange> replicas,
                                     const ClosingOptions& options, bool converts_volumes);

// Uses id. Fails with ECANCELED if anything but the round may have changed a volume.
Result<SnapshotId> snapshot_replicas(MapEditor& editor, const ReplicationRequest& request,
                                     const std::string& snapshot_name, uint64_t creation_time);

// Uses id and cut_version. Makes those durable snapshots the ones for a failover, and deletes each
// volume's replicated snapshots beyond the newest `keep_count`, unless they are held or in use.
Result<void> commit_replication(MapEditor& editor, std::span<const ReplicaChange> replicas,
                                uint32_t keep_count, std::span<const VolumeId> open_ids = {});

}  // namespace symblock
