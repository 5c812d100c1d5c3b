// Finds the nodes that answer far later than their peers do, or lose far more packets. It does no
// I/O. journal/slow-nodes.md explains the rules.
#pragma once

#include <bitset>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "control/control_options.hpp"
#include "control/node_messages.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

// Each value has one window's evidence, as a clause that follows "whose".
using SlowNodes = std::map<NodeId, std::string>;

class SlowNodeDetector {
 public:
  explicit SlowNodeDetector(const SlowDrainOptions& options) : options_(options) {}

  void record_report(NodeId sender, const LatencyReport& report);
  // Judges the reports since the last call. Returns the nodes that are slow in this window, and
  // have been in enough recent ones for a verdict.
  SlowNodes finish_window(const ClusterMap& map);
  // Returns in how many recent windows the node was slow.
  [[nodiscard]] size_t count_slow_windows(NodeId node) const;

 private:
  static constexpr size_t kHistoryWindowCount = 25;
  using NodeLatencies = std::map<NodeId, LatencySummary>;
  using Reports = std::map<NodeId, LatencyReport>;  // Of one window, by sender.

  // Leaves out the reports of `excluded_senders`, and of nodes that are drained as slow.
  [[nodiscard]] static NodeLatencies sum_latencies(const ClusterMap& map, const Reports& reports,
                                                   LinkRequestKind kind,
                                                   const std::set<NodeId>& excluded_senders);
  void find_slow_nodes(const ClusterMap& map, LinkRequestKind kind, SlowNodes& slow_nodes) const;
  void find_lossy_controller(const ClusterMap& map, SlowNodes& slow_nodes) const;
  [[nodiscard]] std::optional<double> compute_reference(const ClusterMap& map, LinkRequestKind kind,
                                                        NodeId node) const;
  // Returns by how much the minimum latency for a drain of `node` is raised.
  [[nodiscard]] int get_latency_factor(const ClusterMap& map, NodeId node) const;
  [[nodiscard]] bool is_overloaded(const ClusterMap& map, NodeId node) const;
  [[nodiscard]] bool has_verdict(const ClusterMap& map, NodeId node) const;

  const SlowDrainOptions& options_;
  Reports reports_;
  std::deque<Reports> previous_reports_;                             // The latest first.
  std::map<NodeId, std::bitset<kHistoryWindowCount>> slow_windows_;  // Bit 0 is the latest.
};

}  // namespace symblock
