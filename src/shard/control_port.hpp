// What the shards of a node and its control loop know of each other.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <set>
#include <span>

#include "base/counter.hpp"
#include "base/request_metrics.hpp"
#include "base/types.hpp"
#include "base/wait_indicator.hpp"
#include "block/routing.hpp"
#include "map/map_editor.hpp"
#include "map/mark_transitions.hpp"
#include "map/slice_report.hpp"
#include "map/sole_writers.hpp"
#include "shard/clean_volume_table.hpp"
#include "shard/link_latency.hpp"
#include "shard/request_sampler.hpp"
#include "shard/revoked_write.hpp"
#include "shard/shard_counters.hpp"
#include "shard/stored_block_counts.hpp"

namespace symblock {

// Every home of a shard had a valid shutdown marker during this request, at this map version.
struct alignas(uint64_t) DestageCompletion {
  uint32_t request_number = 0;
  MapVersion map_version = 0;

  friend bool operator==(const DestageCompletion&, const DestageCompletion&) = default;
};

inline constexpr size_t kMaxDamagedExtentCount = 1024;  // Of one shard, and of one node.

// Written by one shard and read by the control loop.
struct ShardMetrics : ShardCounters<Counter> {
  Counter progress_count;   // Advances at least every 50 ms while the shard's event loop runs.
  RequestMetrics requests;  // Of hosts for a controller shard, and of homes for a pool shard.
  WaitIndicator disk_wait;

  // Pool shards: the fields of the log's durable SequenceNumber. Neither ever decreases.
  Counter log_start_version;
  Counter log_sequence;
  // Set by the control loop: the highest log_sequence that the shard may acknowledge.
  mutable std::atomic<uint64_t> max_acknowledged_sequence{UINT64_MAX};
  std::atomic<uint64_t> awaited_sequence{0};  // The highest that it has compared with that limit.
  StoredBlockCounts stored_blocks;
  // The first blocks of up to kMaxDamagedExtentCount extents that have an unrepairable block.
  std::vector<BlockAddress> damaged_extents;
  mutable std::mutex damage_mutex;

  // Controller shards.
  // Every session closed up to this version is refused, and none has an unfinished write here that
  // revoked_writes lacks. The two change together, under fence_mutex.
  std::atomic<MapVersion> fenced_map_version{0};
  std::set<RevokedWrite> revoked_writes;
  mutable std::mutex fence_mutex;
  // The homes of this version have stored all volumes that await destage in it.
  std::atomic<MapVersion> stored_map_version{0};
  // The homes of this version have finished its step of the cut in progress.
  std::atomic<MapVersion> cut_map_version{0};
  // The homes of this version have no dirty block from before the oldest close_version among the
  // snapshots that are cached in it.
  std::atomic<MapVersion> destaged_map_version{0};
  // The homes of this version have no dirty block of a volume from before its flush_version.
  std::atomic<MapVersion> flushed_map_version{0};
  // The pool's replies to this shard prove no rollback that this version does not account for.
  std::atomic<MapVersion> checked_map_version{0};
  // Set by the control loop: not 0 while the homes are to keep shutdown markers in the pool.
  mutable std::atomic<uint32_t> destage_request_number{0};
  std::atomic<DestageCompletion> destage_completion;
  CleanVolumeTable clean_volumes;  // Read by the node's other shards.
  mutable RequestSampler sampler;  // Draining it changes none of the figures above.

  [[nodiscard]] SequenceNumber get_sequence_number() const {
    return {static_cast<MapVersion>(log_start_version), log_sequence};
  }
};

// The control loop's services. Thread-safe.
class ControlPort {
 public:
  virtual ~ControlPort() = default;
  // Of all shards of this node, by index.
  [[nodiscard]] virtual std::span<const ShardMetrics> get_shard_metrics() const { return {}; }
  // Retries until `transition` is committed or returns an error. The shard sees the outcome as a
  // new map version. A transition that succeeds without an edit still creates a version.
  virtual void propose(Transition transition) = 0;
  // The same for a transition that hosts wait for: it is neither batched nor backed off.
  virtual void propose_urgently(Transition transition) { propose(std::move(transition)); }
  // As propose, but another node may commit the reports.
  virtual void report_slices(std::vector<SliceReport> reports) {
    propose(make_report_transition(std::move(reports)));
  }
  // The volumes have had plain writes, so they need their dirty marks. Repeated while that lasts.
  virtual void report_written_volumes(const std::vector<VolumeId>& ids) {
    propose([ids](MapEditor& editor) -> Result<void> {
      set_marks(editor, ids);
      return {};
    });
  }
  // Repeated while the requests matter.
  virtual void request_sole_writers(const SoleWriterRequests& /*requests*/) {}
  // A shard has waited for `node` for longer than the failure timeout, or cannot connect to it.
  // Repeated while that lasts.
  virtual void report_unresponsive(NodeId node) = 0;
  // A shard has had no reply from `node`, a mirror of its slices, for `duration`. Repeated at each
  // tick while that lasts.
  virtual void report_wait(NodeId /*node*/, Duration /*duration*/) {}
  // Returns whether the node has stored map `version` or a later one. If not, it starts to.
  virtual bool try_save_map(MapVersion /*version*/) { return true; }
  // The samples since the shard's last report.
  virtual void report_latencies(const LinkLatencies& /*latencies*/) {}
};

}  // namespace symblock
