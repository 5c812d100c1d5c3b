// The map database in memory: linearizable, with delays, timeouts, outages and rollback.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "control/map_database.hpp"
#include "simulation/engine/process.hpp"

namespace symblock::simulation {

struct DatabaseOptions {
  Duration min_delay = std::chrono::microseconds(100);  // Each way.
  Duration max_delay = std::chrono::milliseconds(2);
  Duration delay_per_appended_byte{0};
  Duration request_timeout = std::chrono::milliseconds(300);
  // A request that times out is lost, executed at once, or executed up to max_late_delay later.
  double timeout_probability = 0;
  Duration max_late_delay = std::chrono::seconds(1);
  bool is_available = true;
};

class MemoryDatabase {
 public:
  // Isolate or block this host in the network to cut clients off from the database.
  static constexpr const char* kHost = "database";

  struct Contents {
    MapHead head;
    ByteVector snapshot;
    MapVersion snapshot_version = 0;
    std::map<MapVersion, ByteVector> deltas;
    std::map<std::string, ByteVector> node_records;
    std::map<uint64_t, std::vector<AuditEntry>> audit_entries;  // By the first one's ID.
  };
  using CommitObserver = std::function<void(MapHead head, ByteSpan delta)>;

  explicit MemoryDatabase(World& world) : world_(world) {}

  DatabaseOptions& get_options() { return options_; }
  // Assign an earlier copy to roll the database back.
  Contents& get_contents() { return contents_; }
  // Replaces the contents with `map`, as `symblock etcd reseed` does.
  void reseed(const ClusterMap& map);
  // Of all appends that have arrived, also of those that conflicted.
  [[nodiscard]] uint64_t get_appended_bytes() const { return appended_bytes_; }
  [[nodiscard]] uint64_t get_append_count() const { return append_count_; }
  [[nodiscard]] uint64_t get_read_count() const { return read_count_; }
  void set_commit_observer(CommitObserver observer) { commit_observer_ = std::move(observer); }

  // This object outlives the client.
  std::unique_ptr<MapDatabase> connect(SimulatedReactor& reactor);

 private:
  class Client;

  AppendOutcome append(MapHead expected, MapHead next, const ByteVector& delta);
  MapHistory read(MapVersion known_version);

  World& world_;
  DatabaseOptions options_;
  Contents contents_;
  uint64_t appended_bytes_ = 0;
  uint64_t append_count_ = 0;
  uint64_t read_count_ = 0;
  CommitObserver commit_observer_;
};

}  // namespace symblock::simulation
