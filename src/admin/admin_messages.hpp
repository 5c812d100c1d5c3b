// Requests from hosts and administrators to a controller's control loop, encoded with
// base/serialization.hpp. Queries other than metrics are computed by the caller from the map.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "admin/etcd_member_status.hpp"
#include "balancer/load_messages.hpp"
#include "base/types.hpp"
#include "block/routing.hpp"
#include "map/attachments.hpp"
#include "map/audit_entry.hpp"
#include "map/cluster_map.hpp"
#include "map/host_transitions.hpp"
#include "map/volume_limits.hpp"
#include "map/volume_replication.hpp"
#include "security/credential.hpp"
#include "shard/revoked_write.hpp"
#include "shard/shard_counters.hpp"

namespace symblock {

inline constexpr size_t kMaxAdminRequestSize = size_t{6} << 20;
inline constexpr Duration kOpenVolumeReportInterval = std::chrono::milliseconds(500);
inline constexpr Duration kOpenVolumeTimeout = 6 * kOpenVolumeReportInterval;
// Keeps a reply to kListOpenVolumes below kMaxAdminRequestSize, even with the longest peer names.
inline constexpr size_t kMaxOpenVolumePageSize = 8192;

// An NBD connection to a volume, or a library's handle of it.
struct OpenVolume {
  VolumeId volume_id = 0;  // From make_snapshot_volume_id for a snapshot.
  MapVersion open_version = 0;
};

// A volume and a host's name.
using OpenVolumeKey = std::pair<VolumeId, std::string>;

struct HostOpenVolume {
  std::string host_name;
  OpenVolume open_volume;

  [[nodiscard]] OpenVolumeKey get_key() const { return {open_volume.volume_id, host_name}; }
};

struct OpenVolumePage {
  std::vector<HostOpenVolume> entries;  // Ordered by key, and without a gap up to the last one.
  bool has_more = false;
  // Whether every host that can reach a controller has had the time to report.
  bool has_all_reports = false;
  std::vector<WriterId> library_ids;  // Of the library processes whose reports are current.
};

// Each operation names the fields of AdminRequest that it uses. admin/admin_operations.hpp has its
// other properties.
enum class AdminOperation : uint8_t {
  // Changes nothing. Afterward the caller's map includes every change that completed before.
  kFetchMap = 1,
  // The reply has the metrics of every pool node, and every controller that is up, that answers
  // within half of the failure timeout. It needs no map database.
  kGetMetrics = 2,
  // name (the owner), count, owner_node, host_name. The IDs are consecutive, from
  // AdminReply::first_id. A library also sets library_id, and AdminClient max_cluster_version.
  kOpenSessions = 3,
  // ids, and every session of host_name whose owner is `name`. Returns once no write of theirs can
  // take effect. With a name or without ids, that covers all closed sessions of host_name, or of
  // everyone if it is empty. With returns_at_commit it does not wait. names are for the audit log.
  kCloseSessions = 4,
  // ids. AdminClient sends it for the sessions that it opened.
  kRenewSessions = 5,
  // names, size, policy. All or none. The IDs are consecutive, from AdminReply::first_id.
  kCreateVolumes = 6,
  kResizeVolume = 7,  // name, size.
  kRenameVolume = 8,  // name, new_name.
  // names, and optionally ids: the ID that each name must still have. All or none.
  kDeleteVolumes = 9,
  kAcceptLoss = 10,   // names and ids, as for kDeleteVolumes.
  kStopCluster = 11,  // Returns once every slice is clean.
  kResumeCluster = 12,
  kDrainNode = 13,   // name. Returns at once; the copies move in the background.
  kResumeNode = 14,  // name.
  // name, accept_data_loss, is_powered_off. The node must be down or drained. ENOTEMPTY asks for
  // accept_data_loss, and EHOSTUNREACH for is_powered_off.
  kRemoveNode = 15,
  // name of a pool node, or empty for all. Starts a scrub, and replies with those nodes' metrics.
  kScrubPool = 17,
  // names, policy. All or none. Returns once every home applies the policy and, for
  // WritePolicy::kWriteThrough, all earlier writes are in the pool.
  kSetVolumePolicy = 24,
  // open_volumes, host_name, ids (a first and a last volume ID). Replaces that range of the
  // connection's previous reports, and changes no map. A library also sets library_id.
  kReportOpenVolumes = 25,
  // As kGetMetrics, with AdminReply::stored_block_counts.
  kGetVolumeUsage = 26,
  // Returns a page of the reported volumes that follow last_open_volume. It needs no map database.
  kListOpenVolumes = 27,
  // The steps of map/volume_seals.hpp. Each uses names and ids, as kDeleteVolumes does.
  // The first returns once no write can take effect, and AdminReply::first_id is its seal_version.
  // With returns_at_commit it does not wait. With detaches_clients, NBD connections are no
  // obstacle.
  kSealVolumes = 28,
  kUnsealVolumes = 29,        // seal_version.
  kDeleteSealedVolumes = 30,  // seal_version.
  kPauseBalancer = 32,
  kResumeBalancer = 33,
  // ids (one routing key), placement. Returns at once; the slice moves in the background.
  kMoveSlice = 34,

  // All of these use host_name. Those that take access away return once no write that needed it can
  // take effect.
  kCreateHost = 48,  // nvme. AdminReply::first_id is the key_version.
  kRekeyHost = 49,   // The same. An empty `nvme` keeps the host's.
  kDeleteHost = 50,  // detaches_clients.
  kFenceHost = 51,
  kUnfenceHost = 52,
  kGrantVolumes = 53,   // names, grant_mode. All or none.
  kRevokeVolumes = 54,  // names. All or none.
  // ids (an NVMe namespace ID and a Volume::damage_version). A gateway sends it.
  kRecordDamageReport = 55,

  kUpdateAttachments = 80,  // ids (one session), attachments.
  kDetachClients = 81,      // ids of the attachments to erase. names are for the audit log.
  // ids (one volume), and name for the audit log. AdminReply::first_id is a map version that no
  // other pinned name of the volume has.
  kPinVolume = 82,

  // In all of these, names are VOLUME@NAME, and the change applies to all or none.
  // creation_time. Returns once the snapshots, which have one instant, are at least cached.
  // AdminReply::first_id is their Snapshot::first_id.
  kCreateSnapshots = 96,
  // The others also take optional ids: the snapshot ID that each name must still have.
  kFlushSnapshots = 97,   // Returns once they are durable, and so can be read.
  kDeleteSnapshots = 98,  // detaches_clients.
  kHoldSnapshots = 99,
  kReleaseSnapshots = 100,
  // The steps of map/volume_rollback.hpp. The first takes names and ids as kFlushSnapshots does,
  // detaches_clients and creation_time. It returns as kCreateSnapshots does, for the snapshot of
  // the discarded contents.
  kBeginRollback = 104,
  kFinishRollback = 105,  // ids of volumes, and rollback_version. names are for the audit log.
  // name, schedule, and names and ids of the volumes to add, as for kDeleteVolumes.
  kCreateSchedule = 106,  // creation_time.
  kSetSchedule = 107,
  kDeleteSchedule = 108,  // Only name.

  // name (VOLUME@NAME, which is durable), names, and optionally ids, as for kFlushSnapshots. All or
  // none. The IDs are consecutive, from AdminReply::first_id.
  kCloneVolumes = 112,

  // The steps of map/volume_replication.hpp. All use `replication`, and the target's have the names
  // of its volumes.
  kHoldReplicatedSnapshots = 113,  // name (the schedule), ids (of snapshots), creation_time.
  kCreateReplicas = 114,
  // accept_data_loss, detaches_clients, creation_time. Returns as kBeginRollback does.
  kBeginReplication = 115,
  kSnapshotReplicas = 116,   // name, creation_time. Returns as kCreateSnapshots does.
  kCommitReplication = 117,  // count (the snapshots to keep), ids (the open snapshots).

  // names, limits. All or none. Returns at once; each host applies it with its next map.
  kSetVolumeLimits = 120,

  kSetPoolReplicas = 128,  // count. Returns at once; replicas are copied in the background.
  kUndeleteVolume = 129,   // ids (one deleted volume), new_name. `name` is for the audit log.
  kPurgeVolumes = 130,     // ids of deleted volumes. All or none. names are for the audit log.
  kUpgradeCluster = 131,   // count: the new cluster_version.

  // name, admin_role. AdminReply::first_id is the ID, and the reply has masked_key.
  kCreateAdministrator = 160,
  kDeleteAdministrator = 161,  // name. Returns once none of its writes can take effect.
  // ids (a first and an end ID). The reply has the entries of each map version whose first entry is
  // in that range.
  kReadAuditLog = 162,
};

// The fields of Schedule that a request sets.
struct ScheduleOptions {
  std::optional<uint32_t> interval_seconds;
  std::optional<uint32_t> keep_count;
  std::optional<FullPoolAction> full_pool_action;
  std::vector<std::string> removed_names;  // Of volumes.
  bool ends_replication = false;
};

enum class ObjectKind : uint8_t { kVolume, kSnapshot, kHost, kSchedule, kAdministrator };

// The request fails if the name belongs to an object with another ID (admin/expected_objects.hpp).
struct ExpectedObject {
  ObjectKind kind{};
  std::string name;
  uint64_t id = 0;
};

struct AdminRequest {
  AdminOperation operation{};
  std::string name;
  std::string new_name;
  std::vector<std::string> names;
  std::vector<uint64_t> ids;
  uint64_t size = 0;
  uint32_t count = 0;
  NodeId owner_node = 0;
  WritePolicy policy = WritePolicy::kWriteBack;
  bool accept_data_loss = false;
  Placement placement;
  std::string host_name;  // In a host's request, the controller sets it to that host.
  GrantMode grant_mode = GrantMode::kExclusive;
  AttachmentUpdate attachments;
  WriterId library_id = 0;  // As in Session.
  std::vector<OpenVolume> open_volumes;
  OpenVolumeKey last_open_volume;
  MapVersion seal_version = 0;
  bool returns_at_commit = false;
  bool detaches_clients = false;  // The option --detach.
  // A grant also covers the volumes' snapshots, or a deletion of volumes also deletes them.
  bool includes_snapshots = false;
  uint64_t creation_time = 0;  // As in Snapshot.
  NvmeIdentity nvme;
  ScheduleOptions schedule;
  MapVersion rollback_version = 0;
  bool purges = false;            // A deletion of volumes cannot be undone.
  AdministratorId sender_id = 0;  // The controller sets it. 0 for a host and for the cluster key.
  AdminRole admin_role = AdminRole::kViewer;
  LimitChange limits{};
  uint32_t max_cluster_version = kFirstClusterVersion;  // As in Session.
  ReplicationRequest replication{};
  std::vector<ExpectedObject> expected_objects{};
  bool is_powered_off = false;  // The option --powered-off.
};

// The body of kAdminRequest. Retries repeat it unchanged, and the map's receipts ensure that it
// takes effect at most once.
struct AdminEnvelope {
  uint64_t token = 0;           // Random.
  MapVersion base_version = 0;  // The sender's map version when it chose the token.
  AdminRequest request;
};

struct NodeMetrics {
  NodeId node = 0;
  MapVersion fenced_map_version = 0;   // The lowest of the shards'.
  bool is_ahead_of_reply = false;      // A shard's fenced_map_version exceeds the frame's version.
  bool has_unrecorded_writes = false;  // A pool node's sequence numbers in the database are old.
  // Why the node cannot use the map database. Empty if it can.
  std::string database_error;
  std::string resource_shortage;        // The local resource that the node has run out of, if any.
  uint64_t disk_wait_milliseconds = 0;  // The longest current wait for the disk of data_dir.
  bool is_disk_stalled = false;         // See DiskState.
  ShardSample total;                    // The sum over the shards.
  std::vector<ShardSample> shards;
  // Sent to syncing cached copies, or received by pool replicas, over at most the last 5 s.
  uint64_t copy_bytes_per_second = 0;
  std::optional<LoadReport> load;          // Only in a reply to the planner's load query.
  std::optional<BalancerStatus> balancer;  // Only from the planner.
  std::vector<EtcdMemberStatus> etcd_members;
  bool is_cache_file_deleted = false;
  // The lowest of the shards', or 0 if one of them is newer than the frame's map version.
  MapVersion stored_map_version = 0;
  OpenVolumePage open_volumes;                       // Only between nodes, for kListOpenVolumes.
  std::map<VolumeId, uint64_t> stored_block_counts;  // Only between nodes, for kGetVolumeUsage.
  // The map version of the last request that failed for each reason, or 0 if none did recently.
  MapVersion no_space_version = 0;
  MapVersion lost_data_version = 0;
  std::vector<NodeId> slow_nodes;            // Only from the planner. They need not be draining.
  int64_t pause_timeout_nanoseconds = 0;     // See ControlContext::pause_timeout.
  std::vector<RevokedWrite> revoked_writes;  // Only for MetricsRequest::needs_revoked_writes.
  std::optional<bool> has_ecc_memory;        // Unset if the machine cannot tell.
  // As stored_map_version, for the fields of ShardMetrics with these names.
  MapVersion cut_map_version = 0;
  MapVersion destaged_map_version = 0;
  MapVersion flushed_map_version = 0;
  std::vector<BlockAddress> damaged_extents;  // As in ShardMetrics.
  uint64_t wall_time = 0;  // In nanoseconds since the Unix epoch, or 0 from release 0.4.0.
};

// The body of kAdminReply.
struct AdminReply {
  uint64_t token = 0;
  Error error;  // The code is 0 on success.
  uint64_t first_id = 0;
  std::vector<NodeMetrics> metrics;                  // Ordered by node.
  std::map<VolumeId, uint64_t> stored_block_counts;  // Of those nodes, with all replicas.
  // The envelope's base_version is older than the receipts, and this delivery was not executed.
  bool is_base_version_expired = false;
  OpenVolumePage open_volumes;
  // For the periodic requests: whether the controller reads etcd, and so would see its eviction.
  std::optional<bool> is_map_confirmed;
  std::optional<Secret> masked_key;  // See mask_administrator_key.
  std::vector<AuditEntry> audit_entries;
};

}  // namespace symblock
