#include "control/slow_node_monitor.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"
#include "control/pause_detector.hpp"
#include "map/drain_transitions.hpp"
#include "map/failure_domains.hpp"

namespace symblock {
namespace {

constexpr int kReportsPerWindow = 2;
constexpr uint32_t kMaxResumeDelayExponent = 7;
// Divides the resume delay while another slow node of the same role cannot be drained.
constexpr int kContendedResumeDivisor = 16;
// A node with at most this many recent slow windows has recovered.
constexpr size_t kMaxRecoveredWindowCount = 1;
// Of the remaining pool nodes after a drain.
constexpr double kMaxPoolUtilization = 0.7;
// The common peak latency is the highest that this many controllers have reached. One noisy machine
// raises only its own peak and those of its partners.
constexpr size_t kCommonPeakControllerCount = 9;
constexpr int kCommonPeakPeriod = 60;  // In failure timeouts.

// Operations for a controller, and bytes for a pool node.
uint64_t get_work(const ShardMetrics& shard) {
  return shard.host_operation_count + shard.mirrored_record_count + shard.pool_written_bytes +
         shard.pool_read_bytes + shard.pool_copied_bytes + shard.pool_relocated_bytes +
         shard.pool_scrubbed_bytes;
}

}  // namespace

void SlowNodeMonitor::handle_report(NodeId sender, const LatencyReport& report) {
  if (!detector_) return;
  detector_->record_report(sender, report);
  NodeState& state = nodes_[sender];
  state.used_bytes = report.used_bytes;
  state.capacity_bytes = report.capacity_bytes;
  if (const auto latency = find_peak_mirror_latency(*context_.get_map(), report.latencies)) {
    const Duration timeout = context_.options.failure_timeout;
    if (!state.mirror_latency)
      state.mirror_latency.emplace(kCommonPeakPeriod * timeout, Duration());
    state.mirror_latency->record_delay(*latency, context_.get_running_time());
  }
}

// Windows do not count running time, because the planner may be the node that pauses.
void SlowNodeMonitor::handle_tick() {
  const Timestamp now = context_.reactor.get_time();
  const SlowDrainOptions& options = context_.options.slow_drain;
  if (now - report_time_ >= options.window / kReportsPerWindow) send_report();
  if (!context_.is_planner()) {
    detector_.reset();
    nodes_.clear();
    context_.slow_nodes.clear();
  } else if (!detector_) {
    detector_.emplace(options);
    window_start_time_ = now;
  } else if (now - window_start_time_ >= options.window) {
    window_start_time_ = now;
    finish_window(*detector_);
    context_.common_peak_latency = compute_common_peak_latency();
  }
}

void SlowNodeMonitor::send_report() {
  const Timestamp now = context_.reactor.get_time();
  LatencyReport report{.latencies = std::exchange(latencies_, {})};
  Totals totals;
  for (const ShardMetrics& shard : context_.metrics) {
    totals.work += get_work(shard);
    totals.host_operation_count += shard.host_operation_count;
    totals.datagram_request_count += shard.datagram_request_count;
    totals.loss_count += shard.datagram_loss_count;
    totals.received_bytes += shard.received_bytes;
    totals.read_bytes += shard.requested_read_bytes;
    report.used_bytes += shard.used_bytes;
    report.capacity_bytes += shard.capacity_bytes;
  }
  const Totals previous = std::exchange(reported_totals_, totals);
  report.host_operation_count = totals.host_operation_count - previous.host_operation_count;
  report.datagram_request_count = totals.datagram_request_count - previous.datagram_request_count;
  report.loss_count = totals.loss_count - previous.loss_count;
  report.work = {totals.work - previous.work,
                 static_cast<uint64_t>((now - std::exchange(report_time_, now)).count())};
  const uint64_t period = report.work.nanoseconds;
  report.received_bytes = {totals.received_bytes - previous.received_bytes, period};
  report.read_bytes = {totals.read_bytes - previous.read_bytes, period};
  const Timestamp running_time = context_.get_running_time();
  const uint64_t running_period =
      (running_time - std::exchange(report_running_time_, running_time)).count();
  report.paused_nanoseconds = {period - std::min(period, running_period), period};
  add_busy_times(report);
  const NodeId self = context_.get_admitted_id(*context_.get_map());
  const NodeId planner = context_.get_planner_id();
  if (self == 0 || planner == 0) return;
  if (self == planner) return handle_report(self, report);
  send_encoded(context_.get_channel(planner), MessageType::kLatencyReport, report);
}

void SlowNodeMonitor::add_busy_times(LatencyReport& report) {
  if (!context_.hooks.get_busy_time) return;
  report.busy_nanoseconds = report.max_busy_nanoseconds = {0, report.work.nanoseconds};
  for (uint32_t index = 0; index < reported_busy_times_.size(); ++index) {
    const Duration total = context_.hooks.get_busy_time(index);
    const uint64_t nanoseconds =
        (total - std::exchange(reported_busy_times_[index], total)).count();
    report.busy_nanoseconds.amount += nanoseconds;
    report.max_busy_nanoseconds.amount = std::max(report.max_busy_nanoseconds.amount, nanoseconds);
  }
}

void SlowNodeMonitor::finish_window(SlowNodeDetector& detector) {
  const ClusterMap& map = *context_.get_map();
  const Timestamp now = context_.get_running_time();
  const SlowNodes verdicts = detector.finish_window(map);
  const auto has_recovered = [&](NodeId id) {
    return detector.count_slow_windows(id) <= kMaxRecoveredWindowCount;
  };
  std::erase_if(context_.slow_nodes, has_recovered);
  std::erase_if(nodes_, [&](const auto& entry) { return !map.is_node_up(entry.first); });
  for (auto& [id, state] : nodes_) {
    const Node& node = *map.find_node(id);
    const bool is_new = std::exchange(state.incarnation, node.incarnation) != node.incarnation;
    if (is_new || node.is_draining) state.last_drain_time = now;
    if (is_new || !is_drained_as_slow(&node) || !has_recovered(id)) state.recovery_time = now;

    if (const auto verdict = verdicts.find(id); verdict != verdicts.end()) {
      context_.slow_nodes.insert(id);
      if (!node.is_draining && has_space_to_drain(node)) propose_drain(node, verdict->second);
    } else if (now - state.recovery_time >= get_resume_delay(node)) {
      propose_change(
          node, [id = id](MapEditor& editor) { return resume_slow_node(editor, id); },
          "control.slow_resume", fmt::format("resuming {}, which is no longer slow", node.name));
    }
  }
}

// A controller's own few mirrors underestimate the pauses that occur somewhere in a large cluster.
Duration SlowNodeMonitor::compute_common_peak_latency() const {
  std::vector<Duration> peaks;
  for (const auto& [id, state] : nodes_) {
    if (state.mirror_latency) peaks.push_back(state.mirror_latency->get_peak());
  }
  if (peaks.size() < kCommonPeakControllerCount || !is_rule_enabled("control.share_peak_latency")) {
    return {};
  }
  const auto peak = peaks.begin() + kCommonPeakControllerCount - 1;
  std::ranges::nth_element(peaks, peak, std::greater());
  return *peak;
}

Duration SlowNodeMonitor::get_resume_delay(const Node& node) const {
  const bool is_contended = std::ranges::any_of(context_.slow_nodes, [&](NodeId id) {
    const Node* other = context_.get_map()->find_node(id);
    return other != nullptr && other->is_up && other->role == node.role && !other->is_draining;
  });
  const uint32_t exponent = std::min(node.slow_drain_count - 1, kMaxResumeDelayExponent);
  return context_.options.slow_drain.min_resume_delay * (1 << exponent) /
         (is_contended ? kContendedResumeDivisor : 1);
}

bool SlowNodeMonitor::has_space_to_drain(const Node& node) const {
  if (node.role == NodeRole::kController) return true;
  double used_bytes = 0;
  std::map<std::string_view, uint64_t> domain_capacities;
  for (const auto& [id, state] : nodes_) {
    const Node& other = *context_.get_map()->find_node(id);
    if (other.role != NodeRole::kPool) continue;
    used_bytes += static_cast<double>(state.used_bytes);
    if (id == node.id || other.is_draining) continue;
    domain_capacities[other.failure_domain] += state.capacity_bytes;
  }
  const uint32_t replica_count = context_.get_map()->settings.pool_replica_count;
  return used_bytes / replica_count <=
         kMaxPoolUtilization *
             static_cast<double>(compute_replicated_capacity(domain_capacities, replica_count));
}

void SlowNodeMonitor::propose_drain(const Node& node, std::string_view evidence) {
  if (!check_slow_drain(*context_.get_map(), node.id)) return;
  const bool is_backoff_reset =
      context_.get_running_time() - nodes_.at(node.id).last_drain_time >=
      context_.options.slow_drain.min_resume_delay * (1 << kMaxResumeDelayExponent);
  propose_change(
      node,
      [id = node.id, is_backoff_reset](MapEditor& editor) {
        return drain_slow_node(editor, id, is_backoff_reset);
      },
      "control.slow_drain", fmt::format("draining {}, whose {}", node.name, evidence));
}

void SlowNodeMonitor::propose_change(const Node& node, Transition transition,
                                     const char* probe_name, std::string log_message) {
  if (std::exchange(is_proposing_, true)) return;
  context_.proposer.propose(
      [id = node.id, incarnation = node.incarnation,
       transition = std::move(transition)](MapEditor& editor) -> Result<void> {
        const Node* current = editor.get_map().find_node(id);
        if (current == nullptr || current->incarnation != incarnation) {
          return make_error(ESTALE, "node {} has restarted", id);
        }
        return transition(editor);
      },
      Urgency::kImmediate,
      [this, probe_name, log_message = std::move(log_message)](const Result<void>& result) {
        is_proposing_ = false;
        if (!result) return;
        record_probe(probe_name);
        spdlog::warn("{}", log_message);
      });
}

}  // namespace symblock
