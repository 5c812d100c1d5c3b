// Detects that this node's disk makes no progress, and has a pool node replaced meanwhile.
#pragma once

#include <vector>

#include "control/control_context.hpp"
#include "control/map_maintainer.hpp"
#include "control/metrics_collector.hpp"
#include "control/sequence_recorder.hpp"

namespace symblock {

class DiskWatchdog {
 public:
  DiskWatchdog(ControlContext& context, MetricsCollector& collector, MapMaintainer& maintainer,
               const SequenceRecorder& recorder)
      : context_(context),
        collector_(collector),
        maintainer_(maintainer),
        recorder_(recorder),
        shard_waits_(context.metrics.size()) {}

  void handle_tick();

 private:
  struct ObservedWait {
    uint64_t wait_id = 0;
    Timestamp start_time{};

    Duration measure_duration(const WaitIndicator& indicator, Timestamp now);
  };

  void update_disk_state();
  // Whether `map` lists this pool node as up while its disk has timed out.
  [[nodiscard]] bool is_blocking_requests(const ClusterMap& map) const;
  void compare_with_peers();
  void propose_eviction();

  ControlContext& context_;
  MetricsCollector& collector_;
  MapMaintainer& maintainer_;
  const SequenceRecorder& recorder_;
  std::vector<ObservedWait> shard_waits_;
  ObservedWait map_wait_;
  Timestamp last_long_wait_time_{};
  Timestamp next_comparison_time_{};
  bool is_proposing_ = false;
};

}  // namespace symblock
