// Exchanges heartbeats, and proposes the evictions that the failure detector decides.
#pragma once

#include <map>

#include "control/congestion_tracker.hpp"
#include "control/control_context.hpp"
#include "control/failure_detector.hpp"
#include "control/map_maintainer.hpp"
#include "control/pause_detector.hpp"
#include "control/sequence_recorder.hpp"

namespace symblock {

class PeerMonitor {
 public:
  PeerMonitor(ControlContext& context, MapMaintainer& maintainer, const SequenceRecorder& recorder);

  void handle_tick();
  void handle_map();
  void handle_heartbeat(Channel& channel, const Heartbeat& heartbeat);
  void handle_heartbeat_reply(NodeId node, HeartbeatReply reply);
  // The outgoing channel to `node` has closed.
  void handle_close(NodeId node, bool was_established, int error);
  void report_unresponsive(NodeId node) { detector_.record_shard_report(node); }
  bool probe_liveness(NodeId node, Timestamp time) { return detector_.probe_liveness(node, time); }
  [[nodiscard]] bool has_suspects() const { return !detector_.list_suspects().empty(); }
  [[nodiscard]] Duration get_timeout() const { return detector_.get_timeout(); }
  void report_wait(NodeId node, Duration duration);
  void record_latencies(const LinkLatencies& latencies);

 private:
  void detect_own_congestion();
  void record_congestion_notice(const CongestionNotice& notice);
  // Returns the time before which congestion notices have expired.
  [[nodiscard]] Timestamp get_min_notice_time() const;
  // Returns whether the machine of `node`, or this one, is congested.
  [[nodiscard]] bool is_link_congested(NodeId node) const;
  [[nodiscard]] Heartbeat make_heartbeat() const;
  void send_heartbeats();
  // Sends a heartbeat to each of `nodes` that is up and has answered the previous one.
  void probe_nodes(std::span<const NodeId> nodes);
  void send_heartbeat(NodeId node, const Heartbeat& heartbeat);
  void defer_batches_to_eviction(size_t suspect_count);
  [[nodiscard]] std::vector<Eviction> list_evictions() const;
  bool should_await_planner(std::span<const Eviction> evictions);
  void propose_evictions();
  Result<void> evict_failed_nodes(MapEditor& editor);

  ControlContext& context_;
  MapMaintainer& maintainer_;
  const SequenceRecorder& recorder_;
  FailureDetector detector_;
  // From each node's last reply. Its eviction stores them in the map.
  std::map<NodeId, SequenceRecord> sequence_records_;
  UnansweredTimes unanswered_times_;
  PauseDetector pause_detector_{context_.options, unanswered_times_};
  CongestionTracker congestion_;
  uint64_t received_bytes_ = 0;    // By the shards, until the last tick.
  uint64_t congestion_bytes_ = 0;  // Those since the last notice, while all neighbors were late.
  Timestamp next_heartbeat_time_{};
  // The current or last period in which many nodes were suspects.
  Timestamp first_deferral_time_{};
  Timestamp last_deferral_time_{};
  std::optional<Timestamp> planner_deadline_;  // Set while an eviction is due.
  bool is_proposing_ = false;
  std::vector<Eviction> proposed_evictions_;
};

}  // namespace symblock
