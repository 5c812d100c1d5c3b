// The operations of MapDatabase as blocking etcd transactions.
//
// Keys, under /symblock/CLUSTER_ID/:
//   head              "FORMAT VERSION HASH" in decimal. Every change compares it.
//   delta/VERSION     The version has 10 digits, so that keys sort by it.
//   snapshot          The newest snapshot.
//   snapshot_version  Its version.
//   node/NAME         The record of a node.
//   audit/ID          The audit entries of one map version. The first one's ID has 20 digits.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "config/cluster_config.hpp"
#include "control/map_database.hpp"

namespace symblock {

class MemberConnections;

// What the clients of one process share. Thread-safe.
struct EtcdCluster {
  explicit EtcdCluster(const ClusterConfig& config);
  ~EtcdCluster();

  const std::string key_prefix;
  const std::unique_ptr<MemberConnections> connections;
  // The minimum. MemberConnections::get_timeout lengthens it for slow members.
  Duration request_timeout;
  // The member that gets the next request. It advances when a request to that member fails.
  std::atomic<size_t> member_index{0};
  // Consecutive timeouts of reads of deltas and snapshots, whose size is not known beforehand.
  std::atomic<uint32_t> download_timeout_count{0};
};

// Thread-safe. MapDatabase describes the operations.
class EtcdMapClient {
 public:
  explicit EtcdMapClient(EtcdCluster& cluster) : cluster_(cluster) {}

  AppendOutcome append_delta(MapHead expected, MapHead next, ByteSpan delta,
                             const std::vector<AuditEntry>& audit_entries = {});
  Result<std::vector<AuditEntry>> read_audit_entries(uint64_t first_id, uint64_t end_id);
  Result<MapHistory> read_history(MapVersion known_version);
  // Returns the version that one member has applied. Needs no quorum.
  Result<MapVersion> read_applied_version();
  // Also compacts etcd's own history up to the previous snapshot, which bounds its size.
  Result<void> store_snapshot(MapHead head, ByteSpan snapshot, MapVersion first_kept_version);
  // Atomically, if the head is `replaced_head`, sets the head and the snapshot and discards all
  // deltas. Otherwise fails with ESTALE, because the caller's read may be stale, and etcd may
  // execute a request long after its timeout. For `symblock etcd reseed`.
  Result<void> reseed_history(MapHead replaced_head, MapHead head, ByteSpan snapshot);
  Result<void> store_node_record(std::string_view node_name, ByteSpan record);
  Result<ByteVector> read_node_record(std::string_view node_name);
  // Returns the records by node name.
  Result<std::map<std::string, ByteVector>> read_node_records();
  // Fails with ESTALE unless the map is at `head` and the node's record is `expected`, which is
  // empty if it has none.
  Result<void> replace_node_record(MapHead head, std::string_view node_name, ByteSpan expected,
                                   ByteSpan record);

 private:
  Result<void> download_history(const std::string& revision, MapVersion base_version,
                                bool needs_snapshot, MapHistory& history);

  EtcdCluster& cluster_;
};

}  // namespace symblock
