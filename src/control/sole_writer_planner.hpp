// Collects the inputs for the changes of sole writers, which share the map versions of the dirty
// marks and their rate limit.
#pragma once

#include "control/control_context.hpp"
#include "control/metrics_collector.hpp"
#include "control/version_barrier.hpp"
#include "map/sole_writers.hpp"

namespace symblock {

class SoleWriterPlanner {
 public:
  SoleWriterPlanner(ControlContext& context, MetricsCollector& collector)
      : context_(context), collector_(collector) {}

  // `requests` are from this node's shards.
  void submit_requests(const SoleWriterRequests& requests) {
    merge_sole_writer_requests(unforwarded_requests_, requests);
  }
  // `requests` are from any node.
  void record_requests(const SoleWriterRequests& requests) {
    merge_sole_writer_requests(requests_, requests);
  }
  void handle_map(const ClusterMap* previous);
  void handle_tick();

  [[nodiscard]] bool has_changes() const {
    return !requests_.empty() ||
           (oldest_revocation_version_ != 0 && oldest_revocation_version_ <= adopted_version_);
  }
  void apply_changes(MapEditor& editor) const;
  // A request that is dropped costs only time: the shards repeat it.
  void drop_requests() { requests_.clear(); }

 private:
  void collect_adopted_versions();

  ControlContext& context_;
  MetricsCollector& collector_;
  SoleWriterRequests unforwarded_requests_;
  SoleWriterRequests requests_;
  VersionBarrier barrier_;
  MapVersion adopted_version_ = 0;  // By an active home of every key.
  // The range of sole_writer_version over the revoked sole writers. Both are 0 without any.
  MapVersion oldest_revocation_version_ = 0;
  MapVersion newest_revocation_version_ = 0;
  Timestamp next_collection_time_{};
};

}  // namespace symblock
