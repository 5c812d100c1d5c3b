// The control plane of one controller or pool node: admission, map changes, failure detection,
// repair and admin requests. docs/control-plane.md describes it.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>

#include "admin/admin_messages.hpp"
#include "control/control_options.hpp"
#include "control/map_database.hpp"
#include "control/map_proposer.hpp"
#include "io/reactor.hpp"
#include "map/map_store.hpp"
#include "map/rollback.hpp"
#include "shard/control_port.hpp"
#include "shard/map_confirmation.hpp"

namespace symblock {

// All run on the control loop's thread and must not block. Only handle_fatal_error is required.
struct NodeMetrics;

struct ControlHooks {
  // The process must stop: its admission was refused, another process has its name, or the node was
  // removed. The loop does nothing more. It must not be destroyed inside the call.
  std::function<void(const Error&)> handle_fatal_error;
  // Replaces the node's durable copy of the map (I6). At the next start, pass its snapshot to
  // MapStore::apply_update before constructing the loop.
  std::function<void(MapPointer map)> save_map;
  const WaitIndicator* save_map_wait = nullptr;  // Of the thread that writes that copy.
  // As ControlPort::try_save_map. The shards' threads call it too.
  std::function<bool(MapVersion version)> try_save_map;
  // Fills in the state of the etcd members and of the cache file.
  std::function<void(NodeMetrics&)> add_process_metrics = [](NodeMetrics& /*metrics*/) {};
  // Returns the shard's CPU time without idle polling.
  std::function<Duration(uint32_t shard_index)> get_busy_time;
  // Starts a scrub on every shard of a pool node.
  std::function<void()> start_scrub;
  // Returns the local resource that the process has run out of, or "".
  std::function<std::string()> get_resource_shortage = [] { return std::string(); };
  // Returns the CPU time of the shard's thread, which also advances within a batch.
  std::function<Duration(uint32_t shard_index)> get_cpu_time = [](uint32_t) { return Duration(); };
  MapConfirmation* map_confirmation = nullptr;  // Of a controller's front ends, if it has any.
};

struct NodeStorage {
  uint64_t id = 0;
  // The rest is for a controller. Pool shards publish their sequence numbers in their metrics.
  uint64_t external_change_time = 0;    // Of the last change to the cache by another program.
  MapVersion exited_start_version = 0;  // Of the process whose final state the cache has, or 0.
  // Advances the cache's sequence number unless `start_version` is 0, and returns it. Runs on the
  // loop's thread, at least once per tick.
  std::function<SequenceNumber(MapVersion start_version)> update_cache_header;
  // As in CacheHistory.
  std::function<void(const ClusterMap&)> record_admission = [](const ClusterMap&) {};
  std::function<bool(const ClusterMap&)> is_admission_in_history = [](const ClusterMap&) {
    return true;
  };
  // Whether a cache that is not in the map's history may join, with its data distrusted.
  std::function<bool(const ClusterMap&)> may_join_distrusted = [](const ClusterMap&) {
    return false;
  };
  MapVersion exit_map_version = 0;  // The newest map version of that final state, or 0 if unknown.
  bool marks_final_state = false;   // As in Node.
  // For a pool node: what its last process that exited in order has stored beside its files.
  SequenceRecord final_record{};
};

// Needs a reactor that no shard shares, so that heartbeats never queue behind data.
class ControlLoop final : public ControlPort {
 public:
  // `node` describes this process; only its name, role, failure_domain, control_endpoint,
  // shard_count, incarnation and machine_id are used.
  // `metrics` has one entry per shard. All references outlive the loop. `database` belongs to
  // `reactor`, and is destroyed with the loop.
  ControlLoop(Reactor& reactor, MapStore& store, MapDatabase& database, Node node,
              std::span<const ShardMetrics> metrics, const ControlOptions& options,
              ControlHooks hooks);
  ~ControlLoop() override;

  // Listens on the control endpoint and asks for admission. Call it once every shard listens.
  Result<void> start(NodeStorage storage);
  // Hands the node's work to other nodes as far as possible, and then runs `callback`, which must
  // not destroy the loop. Call it at most once, after start, on the loop's thread.
  void shut_down(std::function<void()> callback);
  // Call it on the loop's thread.
  [[nodiscard]] NodeMetrics read_metrics() const;
  // Asks some other nodes to read the database now. Call it on the loop's thread.
  void request_peer_reads();

  [[nodiscard]] std::span<const ShardMetrics> get_shard_metrics() const override {
    return metrics_;
  }
  void propose(Transition transition) override;
  void propose_urgently(Transition transition) override;
  void report_slices(std::vector<SliceReport> reports) override;
  void report_written_volumes(const std::vector<VolumeId>& ids) override;
  void request_sole_writers(const SoleWriterRequests& requests) override;
  void report_unresponsive(NodeId node) override;
  void report_wait(NodeId node, Duration duration) override;
  void report_latencies(const LinkLatencies& latencies) override;
  bool try_save_map(MapVersion version) override {
    return !try_save_map_ || try_save_map_(version);
  }

 private:
  class Implementation;

  // Calls `method` of the implementation on the loop's thread, unless the loop is destroyed first.
  template <typename Method, typename... Arguments>
  void post_call(Method method, Arguments... arguments);

  Reactor& reactor_;
  std::span<const ShardMetrics> metrics_;
  const std::function<bool(MapVersion)> try_save_map_;
  std::shared_ptr<Implementation> implementation_;
};

}  // namespace symblock
