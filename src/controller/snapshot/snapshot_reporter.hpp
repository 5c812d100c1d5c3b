// Reports the progress of a shard's homes that the planner awaits: the steps of a cut, the destage
// of cached snapshots, and the flushes of their volumes, which it also starts.
#pragma once

#include <set>

#include "map/cluster_map.hpp"
#include "wire/io_messages.hpp"

namespace symblock {

class SliceHome;
struct ShardContext;

class SnapshotReporter {
 public:
  explicit SnapshotReporter(ShardContext& context) : context_(context) {}

  // Call it once the homes have adopted the map.
  void handle_map(const ClusterMap* previous);
  // Returns whether the planner is waiting for a report that is normally due within a few ticks.
  bool handle_tick();
  // For each call of ShardFlusher::start_local_flush.
  void handle_flush_end(IoStatus status);

 private:
  [[nodiscard]] bool has_finished_cut_step(SliceHome& home) const;
  void report_cut_step();
  void report_destage();
  void start_flushes();

  ShardContext& context_;
  MapVersion oldest_cached_version_ = 0;  // From find_oldest_cached_version.
  size_t destaged_home_count_ = 0;        // Those at the start of SliceTable::get_homes.
  std::set<VolumeId> unflushed_ids_;      // The volumes that await a flush.
  MapVersion flush_map_version_ = 0;      // At the start of the flushes, or 0 once one has failed.
  size_t pending_flush_count_ = 0;
  Timestamp next_flush_time_{};
};

}  // namespace symblock
