// One immutable version of the cluster map. Versions share their unchanged parts.
#pragma once

#include <algorithm>
#include <bit>
#include <compare>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/admin_role.hpp"
#include "base/persistent_map.hpp"
#include "base/persistent_vector.hpp"
#include "base/result.hpp"
#include "base/types.hpp"
#include "block/routing.hpp"
#include "block/snapshot_cut.hpp"
#include "io/reactor.hpp"

namespace symblock {

// Nodes of releases before this version cannot run beside newer ones.
inline constexpr uint32_t kFirstClusterVersion = 4;
// The highest ClusterSettings::cluster_version of this program. map/map_schema.cpp defines it.
extern const uint32_t kMaxClusterVersion;

enum class NodeRole : uint8_t { kController, kPool };

// Only an administrator's drain outlasts a restart of the node.
enum class DrainReason : uint8_t {
  kAdministrator,
  kShutdown,
  kSlow,
  kFileSystemFull,
  kAdministratorAndFull,  // Becomes kAdministrator when kFileSystemFull would end.
};

// Change times of a cache file. Another program has written or replaced the file if a process's
// `found` differs from its predecessor's `opened`.
struct ChangeTimes {
  uint64_t found = 0;
  uint64_t opened = 0;
};

// Orders the states of a cache or of a pool shard's file. Only a rollback lowers it.
struct SequenceNumber {
  MapVersion start_version = 0;  // The Node::start_version of the last process that advanced it.
  uint64_t counter = 0;

  friend auto operator<=>(const SequenceNumber&, const SequenceNumber&) = default;
};

struct ReplicaSize {
  uint32_t base_index = 0;
  uint64_t bytes = 0;

  friend bool operator==(const ReplicaSize&, const ReplicaSize&) = default;
};

// A pool shard's last report about its replicas that have been in sync (map/pool_space.hpp).
struct PoolUsage {
  uint64_t capacity_bytes = 0;  // 0 if the shard has not reported.
  uint64_t used_bytes = 0;
  std::vector<ReplicaSize> large_replicas{};  // Ordered by base index.
  uint64_t mean_replica_bytes = 0;            // Of the others.
  bool has_blocked_copy = false;              // A rebuild or a catch-up finds no space.

  friend bool operator==(const PoolUsage&, const PoolUsage&) = default;
};

struct Node {
  static constexpr size_t kRequiredFieldCount = 25;

  NodeId id = 0;
  std::string name;
  NodeRole role = NodeRole::kController;
  std::string failure_domain;
  Endpoint control_endpoint;  // Shard i listens on the control port + 1 + i.
  uint32_t shard_count = 0;
  uint64_t incarnation = 0;  // Random, and new at each start of the process.
  uint64_t storage_id = 0;   // Names the cache file or the disk. Random, set when it is formatted.
  bool is_up = false;        // Admitted with this incarnation and not evicted since.
  bool is_draining = false;  // Gets no new copies, and its copies move to other nodes.
  MapVersion start_version = 0;  // The map version that first admitted this incarnation.
  // If not 0, the node was evicted because of its broken link to this one.
  NodeId unreachable_peer = 0;
  DrainReason drain_reason = DrainReason::kAdministrator;  // If is_draining.
  bool is_shutting_down = false;  // The process is about to exit, or has exited, on purpose.
  uint32_t slow_drain_count = 0;  // Recent drains of this incarnation with DrainReason::kSlow.
  // From a pool node's shutdown until a timeout, or a failure of its next process.
  bool is_restarting = false;
  ChangeTimes cache_change_times;
  // The last admission that found the cache modified by another program (map/rollback.hpp).
  MapVersion cache_modified_version = 0;
  // What this incarnation is known to have reached: one for a cache, or one for each pool shard.
  std::vector<SequenceNumber> sequence_numbers;
  MapVersion rollback_version = 0;  // The last admission that found a lower sequence number.
  uint64_t shard_capacity = 0;  // The bytes of data that each pool shard can hold, or 0 if unknown.
  // At its exit, this controller process or its crash guard marks the cache's contents as final.
  bool marks_final_state = false;
  // This controller's replies prove no rollback of a pool node that started up to this version.
  MapVersion checked_version = 0;
  MapVersion drain_version = 0;  // The map version of an administrator's last drain.
  // The highest ClusterSettings::cluster_version that this incarnation supports, or 0 if unknown.
  uint32_t max_cluster_version = 0;
  Endpoint nvme_endpoint{};  // As discovery lists it. The port is 0 if the node serves no NVMe.
  uint16_t nvme_first_controller_id = 0;  // Of its lease (map/nvme_transitions.hpp), or 0.
  std::vector<PoolUsage> shard_usages{};  // By shard index. Empty until a pool shard reports.

  [[nodiscard]] Endpoint get_endpoint(uint32_t shard_index) const {
    const uint32_t port_offset = shard_index == kControlShardIndex ? 0 : shard_index + 1;
    return {control_endpoint.host, static_cast<uint16_t>(control_endpoint.port + port_offset)};
  }
};

// A shard's cached copy of a slice.
struct CacheCopy {
  ShardId shard;
  // The map version that added the copy. A shard discards what it held of the range before.
  MapVersion since_epoch = 0;
  // Only for a retained copy of a slice without a home: the newest write that the copy shared with
  // a witness, as reported by its shard. 0 until reported.
  WriteVersion shared_version = 0;
  MapVersion in_sync_epoch = 0;  // When it stopped syncing. See get_complete_epoch.

  friend bool operator==(const CacheCopy&, const CacheCopy&) = default;
};

struct Placement {
  ShardId home;
  ShardId mirror;

  friend bool operator==(const Placement&, const Placement&) = default;
};

// A range of routing keys and its cached copies. No node has two copies of one slice, except that
// the syncing copy may be a retained copy, or on another shard of the mirror's node.
struct Slice {
  static constexpr size_t kRequiredFieldCount = 15;

  RoutingKey first_key = 0;
  RoutingKey last_key = 0;
  MapVersion epoch = 0;  // The map version at which this entry last changed.
  // The home, the mirror and the syncing copy are on nodes that are up.
  std::optional<CacheCopy> home;
  std::optional<CacheCopy> mirror;   // In sync.
  std::optional<CacheCopy> syncing;  // Replaces the mirror once it is in sync.
  std::vector<CacheCopy> retained;   // Empty if there is a mirror or the slice is clean.
  bool may_be_dirty = false;
  // The home is a former retained copy. It serves nothing, destages, and marks the slice clean.
  bool is_recovering = false;
  // The map version at which every cached copy of this dirty range was last found destroyed.
  MapVersion loss_version = 0;
  // Requests that the home completes once no record or lock prevents it.
  std::vector<RoutingKey> split_keys;  // Ascending. Each is to start a new slice.
  bool merges_with_next = false;
  std::optional<Placement> target;  // Of a move that has steps left (map/move_transitions.hpp).
  // The retained copies may have dirty blocks that the pool has lost and the home has dropped as
  // clean. Reads wait, since a takeover would bring those blocks back.
  bool has_pre_loss_copies = false;
  // Shutdown markers up to this version are void (map/shutdown_markers.hpp).
  WriteVersion void_marker_version = 0;
  // The map version of its first interim home (map/interim_homes.hpp), or 0 once it is clean.
  MapVersion interim_version = 0;

  friend bool operator==(const Slice&, const Slice&) = default;
};

enum class ReplicaState : uint8_t {
  kInSync,    // Takes writes and serves reads.
  kSyncing,   // Takes writes.
  kRetained,  // Gets no requests from homes.
};

// A disk that has returned after a crash, and may have been rolled back to a moment after its last
// record (map/replica_verification.hpp).
struct UnverifiedDisk {
  SequenceNumber found;             // Has the start version of the process that crashed.
  MapVersion recorded_version = 0;  // The record covers the replies from before this map version.

  friend bool operator==(const UnverifiedDisk&, const UnverifiedDisk&) = default;
};

// A replica that was unverified when it was merged.
struct MergeSource {
  ShardId shard;
  SequenceNumber found;
};

struct PoolReplica {
  static constexpr size_t kRequiredFieldCount = 8;

  ShardId shard;
  ReplicaState state = ReplicaState::kSyncing;
  // The map version that added the replica. A shard discards what it held of the range before.
  MapVersion since_epoch = 0;
  // The map version at which it stopped taking writes, if it is retained, or has been in sync and
  // is syncing again.
  MapVersion retained_epoch = 0;
  bool was_last_in_sync = false;   // Retained, and no write has been acknowledged without it.
  bool is_rolled_back = false;     // Retained, and counted as destroyed: its disk is an old copy.
  bool was_never_in_sync = false;  // Retained, and was an unfinished copy. See is_partial.
  std::optional<UnverifiedDisk> unverified{};  // Only if it is retained.
  // Retained, and two others have since served in sync without it. It only shortens a catch-up.
  bool is_outdated = false;

  friend bool operator==(const PoolReplica&, const PoolReplica&) = default;
};

struct BaseSlice {
  static constexpr size_t kRequiredFieldCount = 11;

  MapVersion pool_epoch = 0;  // The map version at which pool_replicas last changed.
  std::vector<PoolReplica> pool_replicas;
  std::vector<Slice> slices;  // Ordered by key, and covering the base slice's range.
  // Pool replicas whose disks were destroyed since the base slice last had two in sync.
  uint32_t destroyed_replica_count = 0;
  // The map version at which every pool replica of some data was last found destroyed.
  MapVersion pool_loss_version = 0;
  // The digest of the only replica that a new home has loaded from, until a retained one takes
  // writes or a replacement ends.
  std::optional<uint64_t> sole_replica_digest;
  // False from the eviction of one of two in-sync replicas, until a replica that is alone reports
  // that it runs. Meanwhile no single replica takes a write or confirms a read.
  bool may_use_sole_replica = true;
  // Of the last merge. The count is its destroyed_replica_count, plus the sources that have since
  // been found rolled back.
  std::vector<MergeSource> merge_sources{};
  uint32_t merge_destroyed_count = 0;
  // With sole_replica_digest: the replacement has no space, so a load copies nothing to it.
  bool loads_without_replacement = false;
  // The map version that ended the last pool epoch with two active replicas, or 0 if unknown.
  MapVersion writable_end_version = 0;
  // From the eviction of one of three in-sync replicas, until one that is in sync reports that it
  // runs. Meanwhile no write is acknowledged, so each of the three stays complete.
  bool has_three_complete_replicas = false;
};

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
  uint64_t cluster_id = 0;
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
  MapVersion recovery_version = 0;  // The map version that last accepted a loss that affected it.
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
  VolumeOrigin origin{};              // Zeros unless replication created it. It never changes.
  // Replication keeps it closed. rollback_version then began the newest round, and
  // rollback_cut_version is the cut of the snapshot for a failover, or 0.
  bool is_replica = false;
  NewestGuest newest_guest{};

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

// A map version for each kind of loss (map/data_loss.hpp).
struct LossVersions {
  MapVersion cache = 0;
  MapVersion pool = 0;

  friend bool operator==(const LossVersions&, const LossVersions&) = default;
};

struct Grant {
  static constexpr size_t kRequiredFieldCount = 4;

  VolumeId volume_id = 0;
  bool is_writable = false;
  MapVersion since_version = 0;  // The map version that last made it writable or read-only.
  // The map version that created the grant or last changed its access. An older handle may still
  // hold a forbidden write.
  MapVersion min_open_version = 0;
  bool allows_snapshots = false;  // The host may read them and, with is_writable, create them.
  // Only if the host has an NQN: the NVMe namespace ID, and the map version that assigned it.
  uint32_t namespace_id = 0;
  MapVersion namespace_version = 0;
  // The Volume::damage_version for which the NVMe host has received a flush's error, or 0.
  MapVersion reported_damage_version = 0;

  // Whether a handle or an NBD connection that was opened at `open_version` may write.
  [[nodiscard]] bool allows_writes(MapVersion open_version) const {
    return is_writable && open_version >= min_open_version;
  }
};

struct NvmeIdentity {
  std::string nqn;  // Empty if the host may not use NVMe.
  // If there are any, the host connects only from them, and does not authenticate.
  std::vector<std::string> addresses;

  friend bool operator==(const NvmeIdentity&, const NvmeIdentity&) = default;
};

// A machine with its own key, which reaches only the volumes granted to it.
struct Host {
  static constexpr size_t kRequiredFieldCount = 6;

  HostId id = 0;
  std::string name;
  MapVersion key_version = 0;          // The map version that issued its key.
  bool is_fenced = false;              // It has no sessions, and can open none.
  std::vector<Grant> grants;           // Ordered by volume.
  MapVersion restriction_version = 0;  // The map version that created it or last fenced it.
  NvmeIdentity nvme{};
  AdministratorId key_issuer_id = kFirstAdministratorId;  // May be deleted.

  [[nodiscard]] const Grant* find_grant(VolumeId volume_id) const;
};

// A person or a program with its own key (map/administrators.hpp).
struct Administrator {
  AdministratorId id = 0;
  std::string name;
  AdminRole role = AdminRole::kViewer;
  MapVersion creation_version = 0;
  AdministratorId creator_id = 0;  // 0 if the cluster key created it.

  friend bool operator==(const Administrator&, const Administrator&) = default;
};

struct Session {
  static constexpr size_t kRequiredFieldCount = 5;

  SessionId id = 0;
  std::string owner_name;   // The host, for display and for closing a restarted agent's sessions.
  NodeId owner_node = 0;    // If not 0, the controller whose eviction closes the session.
  HostId host_id = 0;       // The host whose grants apply. With 0, it reaches every volume.
  WriterId library_id = 0;  // Only for a library: random, and the same for its handle's sessions.
  AdministratorId administrator_id = 0;  // Who opened it, unless a host or a node did.
  uint32_t max_cluster_version = kFirstClusterVersion;  // Of the program that opened it.
};

using AttachmentId = uint64_t;  // Random.

enum class AttachmentProtocol : uint8_t { kNbd };

// A client's connection, or the mark of interrupted ones (map/attachments.hpp).
struct Attachment {
  AttachmentId id = 0;
  SessionId session_id = 0;  // May be closed.
  HostId host_id = 0;        // The session's.
  VolumeId volume_id = 0;    // May be deleted.
  std::string export_name;   // As the client sent it.
  bool is_writable = false;
  MapVersion since_version = 0;  // The map version that added it.
  // The connection has ended without NBD_CMD_DISC, and its writes are final.
  bool is_dropped = false;
  uint32_t unused_process_id = 0;
  uint64_t unused_process_namespace = 0;
  // If not 0, the version of its pinned name, or of the oldest mark that was merged into it.
  MapVersion first_version = 0;
  AttachmentProtocol protocol = AttachmentProtocol::kNbd;
  bool is_superseded = false;  // A newer connection with its pinned name has begun to write.
  MapVersion host_deletion_version = 0;  // 0 if the host exists, or an earlier release deleted it.
  MapVersion cut_version = 0;            // Of the exported snapshot, or 0 for the volume.
};

// The outcome of a recent admin request, which its retries get instead of being executed again.
struct Receipt {
  uint64_t id = 0;  // The request's token.
  MapVersion version = 0;
  uint64_t first_id = 0;  // Of the volumes or sessions that it created.
  Error error;
};

// The newest map version that one process has proposed (map/map_lineage.hpp).
struct Proposer {
  uint64_t id = 0;  // The process's incarnation.
  MapVersion version = 0;
};

// A write needs the minimum, whatever the cluster's target is.
inline constexpr uint32_t kMinPoolReplicaCount = 2;
inline constexpr uint32_t kMaxPoolReplicaCount = 3;

struct ClusterSettings {
  static constexpr size_t kRequiredFieldCount = 13;

  uint64_t cluster_id = 0;
  VolumeId next_volume_id = 1;
  NodeId next_node_id = 1;
  // Set for a planned stop: no slice has a mirror, so all of them are destaged and marked clean.
  bool is_stopping = false;
  MapVersion stop_version = 0;             // The map version that last set is_stopping.
  MapVersion dropped_receipt_version = 0;  // Receipts up to this version may have been dropped.
  bool is_balancer_paused = false;
  HostId next_host_id = 1;
  // The map version that last removed a controller, or found its cache empty or perhaps old.
  MapVersion cache_loss_version = 0;
  // An earlier release may have left a write across slices that has not locked all its blocks yet.
  // New writes wait in their hosts.
  bool may_have_unstaged_writes = false;
  // Programs write and send only what this version of the formats and the protocol allows.
  uint32_t cluster_version = kFirstClusterVersion;
  SnapshotId next_snapshot_id = 1;
  // Random, and set by the first proposer. A history that starts anew in an empty etcd has another.
  uint64_t history_id = 0;
  // The snapshots with a close_version up to this one are SnapshotState::kDurable.
  MapVersion durable_version = 0;
  uint32_t next_namespace_id = 1;
  uint32_t pool_replica_count = kMinPoolReplicaCount;  // The target of each base slice.
  ScheduleId next_schedule_id = 1;
  AdministratorId next_administrator_id = kFirstAdministratorId + 1;
  uint64_t audit_entry_count = 0;  // Including those that the database has discarded.
  // The Volume::prune_version of the volumes that remain only as ancestors of clones.
  MapVersion parent_prune_version = 0;
};

// Ordered, so that iteration is deterministic.
template <typename Id, typename Entry>
using EntryTable = std::shared_ptr<const PersistentMap<Id, Entry>>;

// Identifies a map version together with its history.
struct MapHead {
  MapVersion version = 0;
  uint64_t hash = 0;

  friend bool operator==(const MapHead&, const MapHead&) = default;
};

struct ClusterMap {
  MapVersion version = 0;
  uint64_t hash = 0;  // Covers this version's delta and the predecessor's hash.
  ClusterSettings settings;
  EntryTable<NodeId, Node> nodes;
  EntryTable<VolumeId, Volume> volumes;
  EntryTable<SessionId, Session> sessions;  // The open sessions.
  EntryTable<uint64_t, Receipt> receipts;
  EntryTable<HostId, Host> hosts;
  EntryTable<AttachmentId, Attachment> attachments;
  EntryTable<uint64_t, Proposer> proposers;
  EntryTable<SnapshotId, Snapshot> snapshots;
  EntryTable<ScheduleId, Schedule> schedules;
  EntryTable<AdministratorId, Administrator> administrators;   // See map/administrators.hpp.
  EntryTable<std::string, VolumeId> volume_ids;                // By name; derived, if not deleted.
  EntryTable<VolumeId, std::vector<SnapshotCut>> volume_cuts;  // Derived from `snapshots`.
  // Derived from `volumes` and `volume_cuts`. A map under edit has its predecessor's.
  EntryTable<VolumeId, CloneParent> parents;
  // The count is a power of two, at least 2. An unchanged base slice keeps its pointer, except
  // across a snapshot.
  PersistentVector<std::shared_ptr<const BaseSlice>> base_slices;
  // Derived, so that routing takes one memory access: the home of each base slice that is not
  // split, and otherwise node 0. Empty in a map under edit.
  std::vector<ShardId> base_homes;
  uint32_t format_version = 0;  // Of the delta or the snapshot that this version was read from.
  // Derived: the maxima over all slices. A map under edit has its predecessor's.
  LossVersions newest_losses;
  // Derived: the limits of the volumes with a rate limit or another weight than the default. Null
  // if there is none. A map under edit has its predecessor's.
  EntryTable<VolumeId, VolumeLimits> volume_limits;

  [[nodiscard]] MapHead get_head() const { return {version, hash}; }
  [[nodiscard]] size_t get_base_index(RoutingKey key) const {
    return key >> (64 - std::countr_zero(base_slices.size()));
  }
  [[nodiscard]] const BaseSlice& get_base_slice(RoutingKey key) const {
    return *base_slices[get_base_index(key)];
  }
  [[nodiscard]] const Slice& get_slice(RoutingKey key) const {
    return *std::ranges::lower_bound(get_base_slice(key).slices, key, {}, &Slice::last_key);
  }

  // Returns the home of an unsplit base slice. If the result is node 0, use get_slice.
  [[nodiscard]] ShardId get_base_home(RoutingKey key) const {
    return base_homes[get_base_index(key)];
  }

  // Returns a range over all slices, in key order.
  [[nodiscard]] auto get_slices() const {
    const auto get_children = [](const auto& base) -> const auto& { return base->slices; };
    return base_slices | std::views::transform(get_children) | std::views::join;
  }

  // Returns the indexes of the base slices that changed since `previous`, or all if that is null.
  [[nodiscard]] std::vector<size_t> list_changed_bases(const ClusterMap* previous) const {
    return base_slices.list_changes(previous == nullptr ? nullptr : &previous->base_slices);
  }

  // Each returns null if there is no such entry.
  [[nodiscard]] const Node* find_node(NodeId id) const;
  [[nodiscard]] const Node* find_node(std::string_view name) const;
  [[nodiscard]] const Volume* find_volume(VolumeId id) const;  // It may be deleted.
  [[nodiscard]] const Volume* find_live_volume(VolumeId id) const;
  [[nodiscard]] const Volume* find_volume(std::string_view name) const;  // It is not deleted.
  [[nodiscard]] const Session* find_session(SessionId id) const;
  [[nodiscard]] WriterId get_writer_id(SessionId id) const;
  [[nodiscard]] const Host* find_host(HostId id) const;
  [[nodiscard]] const Host* find_host(std::string_view name) const;
  [[nodiscard]] const Attachment* find_attachment(AttachmentId id) const;
  [[nodiscard]] const Receipt* find_receipt(uint64_t token) const;
  [[nodiscard]] const Snapshot* find_snapshot(SnapshotId id) const;
  [[nodiscard]] const VolumeLimits* find_limits(VolumeId id) const {
    return volume_limits == nullptr ? nullptr : volume_limits->find_value(id);
  }

  // Returns one cut for each snapshot of the volume that has a cut_version.
  [[nodiscard]] SnapshotCuts get_cuts(VolumeId id) const;
  // Also returns those of the deleted snapshots that clones read. The volume may be erased.
  [[nodiscard]] SnapshotCuts get_retained_cuts(VolumeId id) const;
  // The volume may remain only as an ancestor itself.
  [[nodiscard]] Ancestors get_ancestors(VolumeId id) const;

  [[nodiscard]] bool is_node_up(NodeId id) const;
  // Returns the nodes of `role` that are up, ordered by ID.
  [[nodiscard]] std::vector<const Node*> list_up_nodes(NodeRole role) const;
};

using MapPointer = std::shared_ptr<const ClusterMap>;

// Returns `table` of `map`, or null if `map` is null.
template <typename Table>
const Table* find_table(const ClusterMap* map, std::shared_ptr<const Table> ClusterMap::* table) {
  return map == nullptr ? nullptr : (map->*table).get();
}

// Returns the first key of a base slice, and 0 if `base_index` is `base_slice_count`.
constexpr RoutingKey get_first_base_key(size_t base_index, size_t base_slice_count) {
  return RoutingKey{base_index} << (64 - std::countr_zero(base_slice_count));
}

// Whether `predicate` holds for the home, the mirror, the syncing copy or a retained copy.
template <typename Predicate>
bool has_copy_if(const Slice& slice, Predicate predicate) {
  return (slice.home && predicate(*slice.home)) || (slice.mirror && predicate(*slice.mirror)) ||
         (slice.syncing && predicate(*slice.syncing)) ||
         std::any_of(slice.retained.begin(), slice.retained.end(), predicate);
}

// Returns the map version from which `copy` recognizes duplicates. It lacks the completion records
// of requests that were answered earlier, so it must refuse writes in older frames.
constexpr MapVersion get_complete_epoch(const CacheCopy& copy) {
  return std::max(copy.since_epoch, copy.in_sync_epoch);
}

inline bool has_copy_on_node(const Slice& slice, NodeId node) {
  return has_copy_if(slice, [node](const CacheCopy& copy) { return copy.shard.node == node; });
}

// Returns the number of consecutive blocks, starting with the one at `key`, that lie in both
// `slice` and that block's extent.
constexpr uint32_t count_blocks_in_slice(const Slice& slice, RoutingKey key) {
  const RoutingKey last_extent_key = key | (kBlocksPerExtent - 1);
  return static_cast<uint32_t>(std::min(slice.last_key, last_extent_key) - key + 1);
}

// As count_blocks_in_slice, but also stops at a requested split, which no new record may cross.
constexpr uint32_t count_blocks_in_record(const Slice& slice, RoutingKey key) {
  const uint32_t block_count = count_blocks_in_slice(slice, key);
  const auto split_key = std::upper_bound(slice.split_keys.begin(), slice.split_keys.end(), key);
  return split_key == slice.split_keys.end()
             ? block_count
             : static_cast<uint32_t>(std::min<uint64_t>(block_count, *split_key - key));
}

}  // namespace symblock
