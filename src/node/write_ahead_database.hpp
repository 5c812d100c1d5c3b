// Withholds each new map version from the process until a node has stored it, so that nothing
// depends on a version that only etcd has (journal/map-write-ahead.md).
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "control/map_database.hpp"
#include "node/stored_map.hpp"

namespace symblock {

// Every version enters the cluster through some node's append or read. This class delays their
// results until the local disk has the version, or a peer has supplied it, and so has stored it.
class WriteAheadDatabase final : public MapDatabase {
 public:
  // All references outlive the object, except `database`, which is destroyed in the same task.
  // `request_peer_reads` asks other nodes to read the database, if the local disk is slow or fails.
  WriteAheadDatabase(Reactor& reactor, MapDatabase& database, const MapStore& store,
                     MapWriter& writer, std::function<void()> request_peer_reads);

  void append(MapHead expected, MapHead next, ByteVector delta,
              std::vector<AuditEntry> audit_entries, AppendCallback callback) override;
  void read(MapVersion known_version, ReadCallback callback) override;
  void store_snapshot(MapHead head, ByteVector snapshot, MapVersion first_kept_version,
                      Callback callback) override {
    database_.store_snapshot(head, std::move(snapshot), first_kept_version, std::move(callback));
  }
  void read_audit_entries(uint64_t first_id, uint64_t end_id, AuditCallback callback) override {
    database_.read_audit_entries(first_id, end_id, std::move(callback));
  }
  void store_node_record(std::string node_name, ByteVector record, Callback callback) override {
    database_.store_node_record(std::move(node_name), std::move(record), std::move(callback));
  }
  void read_node_record(std::string node_name, RecordCallback callback) override {
    database_.read_node_record(std::move(node_name), std::move(callback));
  }

 private:
  struct PendingResult {
    MapExtension extension;
    Reactor::Task deliver;
    Duration
        wait_time{};  // The sum of the poll intervals, so a pause of the process expires nothing.
  };

  void deliver_when_stored(std::span<const ByteVector> deltas, Reactor::Task deliver);
  void deliver_due_results();

  Reactor& reactor_;
  MapDatabase& database_;
  const MapStore& store_;
  MapWriter& writer_;
  std::function<void()> request_peer_reads_;
  std::list<PendingResult> pending_results_;
  std::unique_ptr<Registration> timer_;  // Set while a result is pending.
};

}  // namespace symblock
