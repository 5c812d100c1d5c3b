// Decides before the failure timeout that a controller for which requests wait is paused or cut
// off. It does no I/O. docs/control-plane.md has the rules.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "control/failure_detector.hpp"
#include "control/peak_delay.hpp"
#include "shard/link_latency.hpp"

namespace symblock {

// When the oldest heartbeat that each node has not answered was sent.
using UnansweredTimes = std::map<NodeId, Timestamp>;

// Returns the longest request to a mirror in `latencies`, except to those that are drained as slow.
std::optional<Duration> find_peak_mirror_latency(const ClusterMap& map,
                                                 const LinkLatencies& latencies);

class PauseDetector {
 public:
  PauseDetector(const ControlOptions& options, const UnansweredTimes& unanswered_times);

  // `running_time` excludes the periods in which this process did not run.
  void set_time(Timestamp running_time);
  // A shard's request to a mirror was answered after `latency`.
  void record_latency(Duration latency) { latency_.record_delay(latency, now_); }
  void set_common_peak_latency(Duration latency) { common_peak_latency_ = latency; }
  // A shard has had no reply from the controller `node` for `duration`.
  void record_wait(const ClusterMap& map, NodeId node, Duration duration);
  void record_reply(NodeId sender, std::span<const NodeId> silent_nodes);

  [[nodiscard]] Duration get_timeout() const;
  // Returns the time for which a heartbeat must be unanswered to confirm a shard's wait.
  [[nodiscard]] Duration get_min_silence() const { return get_timeout() / 3; }
  [[nodiscard]] Duration get_silence(NodeId node) const;
  // Returns the nodes that are to get a heartbeat at each tick.
  [[nodiscard]] std::vector<NodeId> list_awaited_nodes() const;
  // Returns those of them about which the neighbors are to be asked.
  [[nodiscard]] std::vector<NodeId> list_late_nodes() const;
  [[nodiscard]] std::vector<Eviction> list_evictions(const ClusterMap& map, NodeId self,
                                                     std::span<const NodeId> neighbors) const;

 private:
  struct Wait {
    uint64_t incarnation = 0;
    Duration duration{};
    Timestamp report_time{};
    std::set<NodeId> observers;  // Those whose heartbeats the node does not answer either.
  };

  const ControlOptions& options_;
  const UnansweredTimes& unanswered_times_;
  Timestamp now_{};
  PeakDelay latency_;
  Duration common_peak_latency_{};
  std::map<NodeId, Wait> waits_;
};

}  // namespace symblock
