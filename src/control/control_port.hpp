// What the shards of a node and its control loop know of each other.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>

#include "balancer/request_sampler.hpp"
#include "base/request_metrics.hpp"
#include "base/types.hpp"
#include "map/map_editor.hpp"

namespace symblock {

// Written by one shard and read by the control loop.
struct ShardMetrics {
  // Advances at least every 20 ms while the shard's event loop runs.
  std::atomic<uint64_t> progress_count{0};

  // Controller shards.
  // Every session closed up to this version is refused, and none has an unfinished write here.
  std::atomic<MapVersion> settled_map_version{0};
  std::atomic<uint64_t> host_operation_count{0};  // Executed as home.
  std::atomic<uint64_t> mirrored_record_count{0};
  std::atomic<uint64_t> forwarded_request_count{0};
  std::atomic<uint64_t> read_miss_count{0};
  std::atomic<uint64_t> write_through_count{0};  // Records that waited for the pool.
  std::atomic<uint64_t> destaged_bytes{0};
  std::atomic<uint64_t> synced_bytes{0};
  std::atomic<uint64_t> dirty_bytes{0};           // As home.
  std::atomic<uint64_t> single_copy_bytes{0};     // Dirty, as home of a slice without a mirror.
  std::atomic<uint64_t> inactive_slice_count{0};  // Home of these, and not serving them yet.

  // Pool shards.
  std::atomic<uint64_t> pool_written_bytes{0};    // For homes.
  std::atomic<uint64_t> pool_read_bytes{0};       // For homes.
  std::atomic<uint64_t> pool_copied_bytes{0};     // From other replicas.
  std::atomic<uint64_t> pool_relocated_bytes{0};  // By garbage collection.
  std::atomic<uint64_t> pool_scrubbed_bytes{0};
  std::atomic<uint64_t> pool_scrub_count{0};  // Completed scrubs.
  std::atomic<uint64_t> pool_repaired_block_count{0};
  std::atomic<uint64_t> pool_unrepairable_block_count{0};
  std::atomic<uint64_t> pool_disk_error_count{0};

  // Both roles: cache or log space.
  std::atomic<uint64_t> capacity_bytes{0};
  std::atomic<uint64_t> used_bytes{0};
  RequestMetrics requests;  // Of hosts for a controller shard, and of homes for a pool shard.

  // Controller shards. Draining it changes none of the figures above.
  mutable RequestSampler sampler;
};

// The control loop's services. Thread-safe.
class ControlPort {
 public:
  virtual ~ControlPort() = default;
  // Retries until `transition` is committed or returns an error. The shard sees the outcome as a
  // new map version. A transition that succeeds without an edit still creates a version.
  virtual void propose(Transition transition) = 0;
  // The same for a transition that hosts wait for: it is neither batched nor backed off.
  virtual void propose_urgently(Transition transition) { propose(std::move(transition)); }
  // A shard has waited for `node` for longer than the failure timeout, or cannot connect to it.
  // Repeated while that lasts.
  virtual void report_unresponsive(NodeId node) = 0;
};

}  // namespace symblock
