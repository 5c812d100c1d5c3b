// The cluster map's entries for controllers and pool nodes.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "base/types.hpp"
#include "io/reactor.hpp"

namespace symblock {

// Nodes of releases before this version cannot run beside newer ones.
inline constexpr uint32_t kFirstClusterVersion = 4;
// The formats and messages of release 0.5.0 are written and sent only from this cluster version on.
inline constexpr uint32_t kClusterVersion5 = 5;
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
  // Random, and stored in a file that the process locks. No two processes that run have the same.
  uint64_t machine_id = 0;

  [[nodiscard]] Endpoint get_endpoint(uint32_t shard_index) const {
    const uint32_t port_offset = shard_index == kControlShardIndex ? 0 : shard_index + 1;
    return {control_endpoint.host, static_cast<uint16_t>(control_endpoint.port + port_offset)};
  }
};

}  // namespace symblock
