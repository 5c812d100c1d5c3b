// The cluster map's entries for volumes, snapshots and schedules.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "block/snapshot_cut.hpp"

namespace symblock {

enum class WritePolicy : uint8_t { kWriteBack, kWriteThrough, kBatteryBacked };

// Whether the caches may hold acknowledged writes of a volume that the pool does not.
enum class DirtyMark : uint8_t {
  kClear,     // They hold none. Writes go through to the pool.
  kSet,       // Never with WritePolicy::kWriteThrough.
  kClearing,  // They may hold some. Writes go through to the pool.
};

using HostId = uint32_t;  // Starts at 1 and is never reused.

// The losses of pool data that have been accepted for a volume. Their ranges follow from each
// BaseSlice::pool_loss_version, so this takes constant space.
struct AcceptedPoolLosses {
  MapVersion after_version = 0;  // Losses up to this map version did not affect the volume.
  uint64_t volume_size = 0;      // At the last acceptance, or 0 if there was none.
};

// Refuses the delayed requests for the host's grant that were made before it.
struct Revocation {
  HostId host_id = 0;
  MapVersion version = 0;
};

// The size that a volume had until the map version `end_version`.
struct EarlierSize {
  MapVersion end_version = 0;
  uint64_t size = 0;

  friend bool operator==(const EarlierSize&, const EarlierSize&) = default;
};

inline constexpr uint32_t kDefaultVolumeWeight = 100;

// For all hosts of a volume together (map/volume_limits.hpp). A rate of 0 is no limit.
struct VolumeLimits {
  uint64_t max_iops = 0;
  uint64_t max_bandwidth = 0;      // In bytes per second.
  uint64_t burst_nanoseconds = 0;  // An idle volume saves the tokens of this long a time.
  uint32_t weight = kDefaultVolumeWeight;
  MapVersion version = 0;  // The map version that last set them.

  [[nodiscard]] bool has_rate_limit() const { return max_iops != 0 || max_bandwidth != 0; }
  friend bool operator==(const VolumeLimits&, const VolumeLimits&) = default;
};

// A snapshot that a clone reads. It may be deleted, and so may its volume.
struct Ancestor {
  VolumeId volume_id = 0;
  SnapshotCut cut;
  uint64_t size = 0;

  [[nodiscard]] uint64_t get_block_count() const { return (size + kBlockSize - 1) / kBlockSize; }
  friend bool operator==(const Ancestor&, const Ancestor&) = default;
};

// The snapshot that a volume was cloned from, and then the ancestors of that snapshot's volume.
using Ancestors = std::span<const Ancestor>;

// A volume that is an ancestor of clones (map/clone_parents.hpp).
struct CloneParent {
  std::vector<Ancestor> ancestors;
  std::map<SnapshotCut, uint32_t> clone_counts;  // Of all levels. None is 0.
  std::vector<SnapshotCut> retained_cuts;        // Those, and the cuts of its snapshots.
};

// The volume from which all copies of a replicated volume descend (map/volume_replication.hpp).
struct VolumeOrigin {
  uint64_t cluster_id = 0;  // Random, or derived from the cluster for a volume without an origin.
  VolumeId volume_id = 0;

  friend auto operator<=>(const VolumeOrigin&, const VolumeOrigin&) = default;
};

// The vhost-user guest whose first write to a volume is the newest (vhost/successor_check.hpp).
struct NewestGuest {
  uint64_t attachment_id = 0;       // Of the connection that sent that write.
  MapVersion version = 0;           // The map version that recorded it.
  MapVersion previous_version = 0;  // The same for the guest before it.

  bool operator==(const NewestGuest&) const = default;
};

struct Volume {
  static constexpr size_t kRequiredFieldCount = 20;

  VolumeId id = 0;
  std::string name;
  uint64_t size = 0;  // A multiple of kSectorSize. It never decreases.
  WritePolicy policy = WritePolicy::kWriteBack;
  // Losses up to this map version do not affect the volume: it is newer, or they were accepted.
  MapVersion accepted_loss_version = 0;
  DirtyMark mark = DirtyMark::kClear;
  MapVersion marked_version = 0;    // The map version that last changed the mark from kClear.
  MapVersion clearing_version = 0;  // The map version that last changed the mark to kClearing.
  // The volume had no block in the range of any unaccepted loss up to this map version.
  MapVersion exempt_loss_version = 0;
  // Handles from before this map version fail. An accepted loss, both ends of a rollback, a round
  // of replication and an undeletion raise it.
  MapVersion recovery_version = 0;
  MapVersion policy_version =
      0;  // The map version that last set the policy of the existing volume.
  // A write was damaged in every cache, and no flush has failed for it (map/write_damage.hpp).
  bool has_unreported_damage = false;
  MapVersion damage_version = 0;  // The map version that last recorded or reported such damage.
  MapVersion seal_version = 0;    // The map version that sealed it for its deletion, or 0.
  HostId unused_revoked_host_id = 0;
  MapVersion dropped_revocation_version = 0;  // `revocations` may lack those up to this version.
  // Its snapshots with a close_version up to this one have all their blocks in the pool.
  MapVersion durable_version = 0;
  // The pool drops the block versions that no snapshot of this map version needs.
  MapVersion prune_version = 0;
  AcceptedPoolLosses accepted_pool_losses;
  std::vector<Revocation> revocations{};  // Those that a request can still precede, oldest first.
  // While it exceeds durable_version, homes destage the volume's blocks from before it at once.
  MapVersion flush_version = 0;
  std::vector<EarlierSize> earlier_sizes{};  // Those that its snapshots have, oldest first.
  SessionId sole_writer_id = 0;              // Or 0. See map/sole_writers.hpp.
  MapVersion sole_writer_version = 0;        // The map version that last set or revoked it.
  bool is_sole_writer_revoked = false;
  // While it is closed for a rollback (map/volume_rollback.hpp): the map version that began the
  // newest attempt, and the cut of the snapshot that it restores. Otherwise both are 0.
  MapVersion rollback_version = 0;
  MapVersion rollback_cut_version = 0;
  // While it is deleted but not purged (map/deleted_volumes.hpp): the map version of the deletion,
  // and its time in nanoseconds since the Unix epoch. Otherwise both are 0.
  MapVersion deletion_version = 0;
  uint64_t deletion_time = 0;
  VolumeLimits limits{};
  std::vector<Ancestor> ancestors{};  // Empty unless it is a clone. They never change.
  VolumeOrigin origin{};              // Zeros if 0.4.0 or earlier created it. It never changes.
  // Replication keeps it closed. rollback_version then began the newest round, and
  // rollback_cut_version is the cut of the snapshot for a failover, or 0.
  bool is_replica = false;
  NewestGuest newest_guest{};
  // Of the last pinned name that a command of release 0.4.0 requested (map/pinned_name.hpp).
  MapVersion untagged_pin_version = 0;
  // The map version that last undeleted it. Connections to its snapshots from before that fail.
  MapVersion undeletion_version = 0;

  [[nodiscard]] bool is_deleted() const { return deletion_version != 0; }
  [[nodiscard]] bool is_rolling_back() const { return rollback_version != 0 && !is_replica; }
};

using SnapshotId = uint64_t;  // Starts at 1 and is never reused.
using ScheduleId = uint32_t;  // The same.

enum class SnapshotState : uint8_t {
  kPreparing,  // It has only a prepare_version.
  kCut,        // It has no close_version yet.
  kCached,     // Some of its blocks may be only in the caches.
  kDurable,    // The pool has the blocks of all its volumes.
};

// One instant of a group of volumes (block/snapshot_cut.hpp).
struct Snapshot {
  static constexpr size_t kRequiredFieldCount = 12;

  SnapshotId id = 0;
  std::string name;
  uint64_t creation_time = 0;  // In nanoseconds since the Unix epoch.
  SnapshotState state = SnapshotState::kPreparing;
  // The map versions of its first three states, or 0.
  MapVersion prepare_version = 0;
  MapVersion cut_version = 0;
  MapVersion close_version = 0;
  // The controller shard whose adoption of cut_version is the instant. Node 0 while the snapshot
  // waits for its cut to begin.
  ShardId arbiter;
  std::vector<VolumeId> volume_ids;  // Ascending, and not empty.
  SnapshotId first_id = 0;           // Of the snapshots of its request, which share their cut.
  std::vector<VolumeId> held_volume_ids{};  // Ascending. Their snapshots cannot be deleted.
  ScheduleId schedule_id = 0;               // If a schedule has taken it. May be deleted.
  bool is_replicated = false;  // It has the name, the creation_time and the data of its source.
};

// What a schedule does while the pool is nearly full.
enum class FullPoolAction : uint8_t { kKeep, kDeleteOldest };

// The snapshots that the replication of a schedule to one cluster needs.
struct ReplicationHold {
  uint64_t target_cluster_id = 0;
  std::vector<SnapshotId> snapshot_ids;  // Ascending. They may be deleted with their volumes.
  uint64_t replicated_time = 0;  // The creation_time of the newest one that the target has, or 0.
  uint64_t start_time = 0;       // Of the first round.

  friend bool operator==(const ReplicationHold&, const ReplicationHold&) = default;
};

// Takes a snapshot of its volumes once in each interval (map/schedule_runs.hpp).
struct Schedule {
  static constexpr size_t kRequiredFieldCount = 11;

  ScheduleId id = 0;
  std::string name;
  std::vector<VolumeId> volume_ids;  // Ascending. May be empty, and may have deleted volumes.
  uint32_t interval_seconds = 0;
  uint32_t keep_count = 0;  // The snapshots that each volume keeps.
  FullPoolAction full_pool_action = FullPoolAction::kKeep;
  MapVersion change_version = 0;  // The map version of an administrator's last change.
  uint64_t creation_time = 0;     // As in Snapshot.
  uint64_t last_run_time = 0;     // The creation_time of its last snapshot that was closed, or 0.
  uint32_t skipped_volume_count = 0;  // Those that its last snapshot lacks.
  uint32_t unpruned_count = 0;        // Expirations since it last raised Volume::prune_version.
  std::vector<ReplicationHold> replication_holds{};

  friend bool operator==(const Schedule&, const Schedule&) = default;
};

}  // namespace symblock
