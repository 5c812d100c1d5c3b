// The cluster map's entries for hosts, administrators, sessions and attachments.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/admin_role.hpp"
#include "base/types.hpp"
#include "map/node_entries.hpp"
#include "map/volume_entries.hpp"

namespace symblock {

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

// The homes keep the completion records of this session after its close
// (map/retained_sessions.hpp).
struct SessionRetention {
  AttachmentId attachment_id = 0;  // Of the connection whose writes may be repeated.
  SessionId session_id = 0;
};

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
  // 0 unless its server orders connections (frontend/connection_order.hpp). The session's
  // connections to the volume have finished the writes that precede attachments of this version.
  MapVersion finished_version = 0;
  MapVersion report_version = 0;  // The map version that last stored finished_version.
  // Of a vhost-user connection and of the marks that were merged into it, oldest first.
  std::vector<SessionRetention> retentions{};
};

}  // namespace symblock
