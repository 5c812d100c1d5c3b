#include "control/pause_detector.hpp"

#include <algorithm>

#include "control/node_selection.hpp"
#include "map/drain_transitions.hpp"
#include "map/move_transitions.hpp"

namespace symblock {
namespace {

constexpr int kMinTimeoutDivisor = 8;  // Of the failure timeout.
constexpr int kPeakLatencyFactor = 4;
constexpr int kPeakPeriod = 5;  // In failure timeouts.
// A shard repeats its report at each of its ticks.
constexpr int kReportLifetimeTickCount = 3;

}  // namespace

std::optional<Duration> find_peak_mirror_latency(const ClusterMap& map,
                                                 const LinkLatencies& latencies) {
  std::optional<Duration> peak;
  for (const auto& [key, summary] : latencies) {
    const auto [kind, node] = key;
    if (kind != LinkRequestKind::kMirror || is_drained_as_slow(map.find_node(node))) continue;
    peak = std::max(peak.value_or(Duration()),
                    duration_cast<Duration>(std::chrono::duration<double>(summary.max_seconds)));
  }
  return peak;
}

PauseDetector::PauseDetector(const ControlOptions& options, const UnansweredTimes& unanswered_times)
    : options_(options),
      unanswered_times_(unanswered_times),
      latency_(kPeakPeriod * options.failure_timeout, options.failure_timeout) {}

void PauseDetector::set_time(Timestamp running_time) {
  now_ = running_time;
  std::erase_if(waits_, [&](const auto& entry) {
    return now_ - entry.second.report_time >= kReportLifetimeTickCount * options_.tick_interval;
  });
}

void PauseDetector::record_wait(const ClusterMap& map, NodeId node, Duration duration) {
  if (duration < get_timeout() / 4 || !map.is_node_up(node)) {
    return;
  }
  // After the takeover, writes would wait for the machine's pool node.
  const Node& awaited_node = *map.find_node(node);
  for (const auto& [id, entry] : *map.nodes) {
    if (!entry.is_up || !is_same_machine(entry, awaited_node)) continue;
    Wait& wait = waits_[id];
    if (wait.incarnation != entry.incarnation) wait = {.incarnation = entry.incarnation};
    wait.duration = wait.report_time == now_ ? std::max(wait.duration, duration) : duration;
    wait.report_time = now_;
  }
}

void PauseDetector::record_reply(NodeId sender, std::span<const NodeId> silent_nodes) {
  for (auto& [id, wait] : waits_) {
    if (id == sender) {
      wait.observers.clear();
    } else if (std::ranges::count(silent_nodes, id) != 0) {
      wait.observers.insert(sender);
    } else {
      wait.observers.erase(sender);
    }
  }
}

Duration PauseDetector::get_timeout() const {
  if (!options_.is_timeout_adaptive) return Duration::max();
  return std::max(options_.failure_timeout / kMinTimeoutDivisor,
                  kPeakLatencyFactor * std::max(latency_.get_peak(), common_peak_latency_));
}

Duration PauseDetector::get_silence(NodeId node) const {
  const auto position = unanswered_times_.find(node);
  return position == unanswered_times_.end() ? Duration() : now_ - position->second;
}

std::vector<NodeId> PauseDetector::list_awaited_nodes() const {
  const auto ids = std::views::keys(waits_);
  return {ids.begin(), ids.end()};
}

std::vector<NodeId> PauseDetector::list_late_nodes() const {
  std::vector<NodeId> nodes = list_awaited_nodes();
  std::erase_if(nodes, [this](NodeId id) { return get_silence(id) == Duration(); });
  return nodes;
}

std::vector<Eviction> PauseDetector::list_evictions(const ClusterMap& map, NodeId self,
                                                    std::span<const NodeId> neighbors) const {
  if (self == 0 || map.settings.is_stopping) return {};
  const auto is_in_other_domain = [&](NodeId id) {
    return map.is_node_up(id) &&
           map.find_node(id)->failure_domain != map.find_node(self)->failure_domain;
  };
  std::vector<Eviction> evictions;
  bool has_controller = false;
  for (const auto& [id, wait] : waits_) {
    if (wait.duration < get_timeout() || get_silence(id) < get_min_silence() ||
        !map.is_node_up(id)) {
      continue;
    }
    const Node& node = *map.find_node(id);
    const size_t voter_count = std::ranges::count_if(
        neighbors, [&](NodeId voter) { return !is_same_machine(*map.find_node(voter), node); });
    if (2 * wait.observers.size() > voter_count &&
        std::ranges::any_of(wait.observers, is_in_other_domain)) {
      evictions.push_back({id, wait.incarnation, 0, "answers neither requests nor heartbeats"});
      has_controller |= node.role == NodeRole::kController;
    }
  }
  // During a repair the node may have a slice's only copy, which no other could take over.
  if (!has_controller || has_repair_copies(map)) return {};
  return evictions;
}

}  // namespace symblock
