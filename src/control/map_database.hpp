// The replicated store of the map's history: etcd in the product, memory in the simulator.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "map/audit_entry.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

// Deltas and snapshots are opaque to the database and at most this large. The limits on slices,
// volumes, sessions and attachments ensure that. It exceeds etcd's default --max-request-bytes.
inline constexpr size_t kMaxMapValueSize = size_t{32} << 20;

enum class AppendOutcome : uint8_t {
  kCommitted,
  kConflict,  // The head was not the expected one, and nothing changed.
  kUnknown,   // Timeout or error. The append may have committed, or may still commit.
};

// One linearizable view of the database.
struct MapHistory {
  MapHead head;  // All zeros if the database is empty.
  // The newest snapshot if it is newer than known_version and the delta of known_version + 1 has
  // been discarded. Otherwise empty.
  ByteVector snapshot;
  // In order, the deltas after the snapshot, or after known_version if there is no snapshot. To
  // bound the reply they may stop before the head, and the caller then reads again.
  std::vector<ByteVector> deltas;
};

// Belongs to one reactor. Every callback runs exactly once, from the event loop and within a
// bounded time: after a timeout of 300 ms or more, the next request goes to another member. Several
// requests may be in flight. Destroying the database cancels its callbacks.
class MapDatabase {
 public:
  using AppendCallback = std::function<void(AppendOutcome)>;
  using ReadCallback = std::function<void(Result<MapHistory>)>;
  using RecordCallback = std::function<void(Result<ByteVector>)>;
  using AuditCallback = std::function<void(Result<std::vector<AuditEntry>>)>;
  using Callback = std::function<void(Result<void>)>;

  virtual ~MapDatabase() = default;

  // Atomically, if the head is `expected` (all zeros: if the database is empty), stores `delta` as
  // version next.version and sets the head to `next`. Must not resend after an unknown outcome.
  // The same transaction stores `audit_entries`, and discards those beyond kMaxAuditEntryCount.
  virtual void append(MapHead expected, MapHead next, ByteVector delta,
                      std::vector<AuditEntry> audit_entries, AppendCallback callback) = 0;
  virtual void read(MapVersion known_version, ReadCallback callback) = 0;
  // Atomically, if the head is `head`, replaces the snapshot and discards the deltas of versions
  // below `first_kept_version`. Fails with ESTALE for another head.
  virtual void store_snapshot(MapHead head, ByteVector snapshot, MapVersion first_kept_version,
                              Callback callback) = 0;

  // Returns, in order, the entries of each append whose first ID is in [first_id, end_id).
  virtual void read_audit_entries(uint64_t first_id, uint64_t end_id, AuditCallback callback) = 0;

  // Each node name has one small value outside the map's history, which is empty at first.
  virtual void store_node_record(std::string node_name, ByteVector record, Callback callback) = 0;
  virtual void read_node_record(std::string node_name, RecordCallback callback) = 0;
};

}  // namespace symblock
