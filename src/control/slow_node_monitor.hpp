// Sends the shards' request latencies to the planner, which drains and resumes slow nodes.
// The planner also derives the lower bound of every controller's pause timeout from them.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "control/control_context.hpp"
#include "control/peak_delay.hpp"
#include "control/slow_node_detector.hpp"

namespace symblock {

class SlowNodeMonitor {
 public:
  explicit SlowNodeMonitor(ControlContext& context) : context_(context) {}

  void record_latencies(const LinkLatencies& latencies) { add_latencies(latencies_, latencies); }
  void handle_report(NodeId sender, const LatencyReport& report);
  void handle_tick();

 private:
  struct NodeState {
    uint64_t incarnation = 0;
    Timestamp recovery_time{};    // Since when it has been drained, and not slow.
    Timestamp last_drain_time{};  // The last time at which it was seen draining, or first seen.
    uint64_t used_bytes = 0;
    uint64_t capacity_bytes = 0;
    std::optional<PeakDelay> mirror_latency;  // Of the node's own requests.
  };

  // Of the shards' counters.
  struct Totals {
    uint64_t work = 0;
    uint64_t host_operation_count = 0;
    uint64_t datagram_request_count = 0;
    uint64_t loss_count = 0;
    uint64_t received_bytes = 0;
    uint64_t read_bytes = 0;
  };

  void send_report();
  void add_busy_times(LatencyReport& report);
  void finish_window(SlowNodeDetector& detector);
  [[nodiscard]] Duration compute_common_peak_latency() const;
  [[nodiscard]] Duration get_resume_delay(const Node& node) const;
  [[nodiscard]] bool has_space_to_drain(const Node& node) const;
  void propose_drain(const Node& node, std::string_view evidence);
  void propose_change(const Node& node, Transition transition, const char* probe_name,
                      std::string log_message);

  ControlContext& context_;
  // Since the last report.
  LinkLatencies latencies_;
  Timestamp report_time_{};
  Timestamp report_running_time_{};
  Totals reported_totals_;
  std::vector<Duration> reported_busy_times_ = std::vector<Duration>(context_.metrics.size());

  // Only in the planner.
  std::optional<SlowNodeDetector> detector_;
  std::map<NodeId, NodeState> nodes_;
  Timestamp window_start_time_{};
  bool is_proposing_ = false;
};

}  // namespace symblock
