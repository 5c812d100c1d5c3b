#include "control/slow_node_detector.hpp"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "map/drain_transitions.hpp"

namespace symblock {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kMinOutlierRatio = 5;
constexpr double kMinRetransmissionFraction = 0.005;
constexpr uint64_t kMinRetransmissionCount = 3;  // Per window.
constexpr int kDiskLatencyFactor = 5;            // Multiplies min_latency for requests to the pool.
// Multiplies min_latency in an idle cluster, whose few probes include the wake-up of a sleeping
// CPU.
constexpr int kIdleLatencyFactor = 10;
// Likewise for a cache that is more than half dirty while the peers' latency shows a high load.
// Its drain would make writes wait for space.
constexpr int kFullCacheLatencyFactor = 5;
constexpr Seconds kLoadedPeerLatency = std::chrono::microseconds(400);
constexpr double kMaxWorkRatio = 1.5;
// A shard that computes for this fraction of the time is late because of its own queue.
constexpr double kMinSaturatedFraction = 0.75;
// Up to this ratio of CPU time per unit of work, the balancer relieves a saturated node.
constexpr double kMaxCostRatio = 3;
// Of the median peer's traffic in both directions. A smaller surplus in one does not fill a link.
constexpr double kMinSurplusFraction = 0.1;
// A full link does not explain why a control loop is paused for this fraction of the time.
constexpr double kMinPausedFraction = 0.1;
// A verdict needs this many more slow windows for each one of an average peer.
constexpr size_t kNoiseFactor = 8;
// An idle mirror is probed at least once in this many windows.
constexpr size_t kProbeWindowCount = 3;

// Returns the other nodes of the same role that are up, and not drained as slow.
std::vector<const Node*> list_peers(const ClusterMap& map, NodeId node) {
  std::vector<const Node*> peers = map.list_up_nodes(map.find_node(node)->role);
  std::erase_if(peers,
                [&](const Node* peer) { return peer->id == node || is_drained_as_slow(peer); });
  return peers;
}

std::string_view describe_requests(LinkRequestKind kind) {
  if (kind == LinkRequestKind::kMirror) return "acknowledgements as a mirror";
  return kind == LinkRequestKind::kPoolRead ? "reads" : "writes";
}

// Returns nothing for fewer than two values.
std::optional<double> compute_upper_quartile(std::vector<double> values) {
  if (values.size() < 2) return std::nullopt;
  std::ranges::sort(values);
  return values[values.size() * 3 / 4];
}

}  // namespace

void SlowNodeDetector::record_report(NodeId sender, const LatencyReport& report) {
  LatencyReport& sum = reports_[sender];
  add_latencies(sum.latencies, report.latencies);
  sum.work += report.work;
  sum.used_bytes = report.used_bytes;
  sum.capacity_bytes = report.capacity_bytes;
  sum.host_operation_count += report.host_operation_count;
  sum.datagram_request_count += report.datagram_request_count;
  sum.loss_count += report.loss_count;
  sum.received_bytes += report.received_bytes;
  sum.read_bytes += report.read_bytes;
  sum.paused_nanoseconds += report.paused_nanoseconds;
  sum.busy_nanoseconds += report.busy_nanoseconds;
  sum.max_busy_nanoseconds += report.max_busy_nanoseconds;
}

SlowNodes SlowNodeDetector::finish_window(const ClusterMap& map) {
  using enum LinkRequestKind;
  SlowNodes slow_nodes;
  for (const LinkRequestKind kind : {kMirror, kPoolRead, kPoolWrite}) {
    find_slow_nodes(map, kind, slow_nodes);
  }
  find_lossy_controller(map, slow_nodes);
  previous_reports_.push_front(std::exchange(reports_, {}));
  if (previous_reports_.size() > kProbeWindowCount) previous_reports_.pop_back();
  for (auto& [id, windows] : slow_windows_) windows <<= 1;
  std::erase_if(slow_windows_, [](const auto& entry) { return entry.second.none(); });
  for (const auto& [id, slowness] : slow_nodes) slow_windows_[id].set(0);
  std::erase_if(slow_nodes, [&](const auto& entry) { return !has_verdict(map, entry.first); });
  return slow_nodes;
}

size_t SlowNodeDetector::count_slow_windows(NodeId node) const {
  const auto position = slow_windows_.find(node);
  return position == slow_windows_.end() ? 0 : position->second.count();
}

SlowNodeDetector::NodeLatencies SlowNodeDetector::sum_latencies(
    const ClusterMap& map, const Reports& reports, LinkRequestKind kind,
    const std::set<NodeId>& excluded_senders) {
  NodeLatencies sums;
  for (const auto& [sender, report] : reports) {
    if (excluded_senders.contains(sender) || is_drained_as_slow(map.find_node(sender))) continue;
    for (const auto& [key, summary] : report.latencies) {
      if (key.first == kind && summary.weight_seconds > 0 && summary.weighted_sum >= 0) {
        sums[key.second] += summary;
      }
    }
  }
  std::erase_if(sums, [&](const auto& entry) { return !map.is_node_up(entry.first); });
  return sums;
}

void SlowNodeDetector::find_slow_nodes(const ClusterMap& map, LinkRequestKind kind,
                                       SlowNodes& slow_nodes) const {
  const Seconds min_latency =
      options_.min_latency * (kind == LinkRequestKind::kMirror ? 1 : kDiskLatencyFactor);
  const auto compare_with_peers = [&](NodeId id, double latency) {
    const std::optional<double> reference = compute_reference(map, kind, id);
    if (reference && latency >= kMinOutlierRatio * *reference) {
      slow_nodes[id] = fmt::format("{} take {:.1f} ms, against {:.1f} ms for its peers",
                                   describe_requests(kind), latency * 1e3, *reference * 1e3);
    }
  };
  // A node with a slow link measures high latencies to its partners, so only the worst one counts.
  std::pair<double, NodeId> worst;
  for (const auto& [id, sum] : sum_latencies(map, reports_, kind, {})) {
    // A few slow requests in an otherwise idle window are weak evidence.
    const double latency =
        sum.weighted_sum / std::max(sum.weight_seconds, Seconds(options_.window).count() / 2);
    if (latency < min_latency.count()) continue;
    if (is_drained_as_slow(map.find_node(id))) {
      compare_with_peers(id, latency);
    } else if (latency > worst.first) {
      worst = {latency, id};
    }
  }
  if (worst.second != 0 && !is_overloaded(map, worst.second) &&
      worst.first >= get_latency_factor(map, worst.second) * min_latency.count()) {
    compare_with_peers(worst.second, worst.first);
  }
}

// Packet loss raises the hosts' p99 long before it raises the mean latency.
void SlowNodeDetector::find_lossy_controller(const ClusterMap& map, SlowNodes& slow_nodes) const {
  // Requests over TCP say nothing about loss, and neither do a few datagrams without one.
  std::map<NodeId, double> fractions;
  std::pair<double, NodeId> worst;
  for (const auto& [id, report] : reports_) {
    const auto loss_count = static_cast<double>(report.loss_count);
    const double request_count = static_cast<double>(report.datagram_request_count) + loss_count;
    if (report.host_operation_count == 0 || request_count == 0 || !map.is_node_up(id)) continue;
    fractions[id] = std::max(loss_count, 1.0) / request_count;
    if (report.loss_count >= kMinRetransmissionCount &&
        loss_count >=
            kMinRetransmissionFraction * static_cast<double>(report.host_operation_count)) {
      worst = std::max(worst, {fractions[id], id});
    }
  }
  const auto [fraction, id] = worst;
  if (fractions.erase(id) == 0 || is_overloaded(map, id)) return;
  const auto peer_fractions = std::views::values(fractions);
  const std::optional<double> reference =
      compute_upper_quartile({peer_fractions.begin(), peer_fractions.end()});
  if (reference && fraction >= kMinOutlierRatio * *reference) {
    slow_nodes.emplace(
        id,
        fmt::format("hosts retransmit {:.1f}% of their datagrams, against {:.1f}% for its peers",
                    fraction * 100, *reference * 100));
  }
}

// Returns the 75th percentile of the peers' mean latencies, if at least two have had requests.
// The worst peer does not count if it is an outlier too, so two slow nodes do not hide each other.
std::optional<double> SlowNodeDetector::compute_reference(const ClusterMap& map,
                                                          LinkRequestKind kind, NodeId node) const {
  std::pair<double, NodeId> worst_peer;
  const auto compute_without = [&](const std::set<NodeId>& excluded_nodes) {
    NodeLatencies sums = sum_latencies(map, reports_, kind, excluded_nodes);
    // The probes of idle mirrors fall into different windows, so each peer's latest ones count.
    if (kind == LinkRequestKind::kMirror) {
      for (const Reports& reports : previous_reports_) {
        sums.merge(sum_latencies(map, reports, kind, excluded_nodes));
      }
    }
    std::vector<double> latencies;
    for (const Node* peer : list_peers(map, node)) {
      const auto sum = sums.find(peer->id);
      if (sum == sums.end() || excluded_nodes.contains(peer->id)) continue;
      latencies.push_back(sum->second.weighted_sum / sum->second.weight_seconds);
      worst_peer = std::max(worst_peer, {latencies.back(), peer->id});
    }
    return compute_upper_quartile(std::move(latencies));
  };
  const std::optional<double> reference = compute_without({node});
  const auto [worst_latency, worst_id] = worst_peer;
  const std::optional<double> remainder = compute_without({node, worst_id});
  if (!remainder || worst_latency < kMinOutlierRatio * *remainder) return reference;
  // The node must be an outlier without that peer's reports too.
  const LatencySummary own = sum_latencies(map, reports_, kind, {worst_id})[node];
  return own.weighted_sum > kMinOutlierRatio * *remainder * own.weight_seconds ? remainder
                                                                               : reference;
}

int SlowNodeDetector::get_latency_factor(const ClusterMap& map, NodeId node) const {
  const bool is_idle = std::ranges::none_of(reports_, [&](const auto& entry) {
    const Node* sender = map.find_node(entry.first);
    return sender != nullptr && sender->role == NodeRole::kController &&
           entry.second.work.get_rate() > 0;
  });
  if (is_idle) return kIdleLatencyFactor;
  const auto report = reports_.find(node);
  const bool is_cache_full = map.find_node(node)->role == NodeRole::kController &&
                             report != reports_.end() &&
                             2 * report->second.used_bytes > report->second.capacity_bytes;
  const bool are_peers_loaded =
      compute_reference(map, LinkRequestKind::kMirror, node) >= kLoadedPeerLatency.count();
  return is_cache_full && are_peers_loaded ? kFullCacheLatencyFactor : 1;
}

// A drain would only move a hot spot, or add to the work of a rebuild or a scrub.
bool SlowNodeDetector::is_overloaded(const ClusterMap& map, NodeId node) const {
  using Summary = WorkSummary LatencyReport::*;
  const std::vector<const Node*> peers = list_peers(map, node);
  if (peers.empty()) return false;
  const auto get_rate = [this](NodeId id, Summary summary) {
    const auto report = reports_.find(id);
    return report == reports_.end() ? 0.0 : (report->second.*summary).get_rate();
  };
  const auto get_median = [&](Summary summary) {
    std::vector<double> rates;
    rates.reserve(peers.size());
    for (const Node* peer : peers) rates.push_back(get_rate(peer->id, summary));
    std::ranges::sort(rates);
    return rates[(rates.size() - 1) / 2];
  };
  const auto get_surplus = [&](Summary summary) {
    return get_rate(node, summary) - kMaxWorkRatio * get_median(summary);
  };
  if (get_surplus(&LatencyReport::work) > 0) return true;
  // Near saturation, a tenth more work than a peer's multiplies the latency by ten.
  constexpr Summary kBusyTime = &LatencyReport::busy_nanoseconds;
  if (get_rate(node, &LatencyReport::max_busy_nanoseconds) >= kMinSaturatedFraction &&
      get_rate(node, kBusyTime) * get_median(&LatencyReport::work) <=
          kMaxCostRatio * get_median(kBusyTime) * get_rate(node, &LatencyReport::work)) {
    return true;
  }
  constexpr Summary kInput = &LatencyReport::received_bytes;
  constexpr Summary kOutput = &LatencyReport::read_bytes;
  return get_rate(node, &LatencyReport::paused_nanoseconds) < kMinPausedFraction &&
         std::max(get_surplus(kInput), get_surplus(kOutput)) >
             kMinSurplusFraction * (get_median(kInput) + get_median(kOutput));
}

// Where all nodes have occasional delays, as with uniform packet loss, a verdict needs more.
bool SlowNodeDetector::has_verdict(const ClusterMap& map, NodeId node) const {
  const std::vector<const Node*> peers = list_peers(map, node);
  size_t peer_window_count = 0;
  size_t max_window_count = 0;
  for (const Node* peer : peers) {
    peer_window_count += count_slow_windows(peer->id);
    max_window_count = std::max(max_window_count, count_slow_windows(peer->id));
  }
  // The worst peer may be a slow node itself.
  peer_window_count -= max_window_count;
  return count_slow_windows(node) * peers.size() >=
         options_.window_count * peers.size() + kNoiseFactor * peer_window_count;
}

}  // namespace symblock
