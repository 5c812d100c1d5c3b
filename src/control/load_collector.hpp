// On the planner: collects a round of load reports every second, or sooner for a flooded home, and
// keeps the balancer's state. None of it is stored. A controller that becomes the planner has all
// it needs after three rounds.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>

#include "balancer/load_model.hpp"
#include "control/control_context.hpp"
#include "control/metrics_collector.hpp"

namespace symblock {

class LoadCollector {
 public:
  LoadCollector(ControlContext& context, MetricsCollector& collector);

  void handle_tick();
  // Returns null unless this node is the planner and has collected enough rounds.
  [[nodiscard]] const LoadModel* find_model() const;
  // Likewise, but the planner's successor has one too.
  [[nodiscard]] const LoadModel* find_takeover_model() const;
  // `decisions` are those of map version `version`.
  void record_decisions(std::span<const Decision> decisions, MapVersion version);

 private:
  using ClientTable = std::map<uint64_t, ClientLoad>;

  void add_round(std::vector<NodeMetrics> metrics);
  void update_clients(ClientTable& table, std::span<const LoadReport> reports,
                      std::vector<ClientLoad> LoadReport::* clients) const;
  [[nodiscard]] std::vector<ClientLoad> list_hosts() const;
  void update_status();
  [[nodiscard]] std::optional<BalancerStatus> get_status() const;

  ControlContext& context_;
  MetricsCollector& collector_;
  std::optional<LoadModel> model_;  // Only on the planner.
  Timestamp round_time_{};
  // Load reports that were late or not requested. The next round uses them unless it has newer
  // ones.
  std::map<NodeId, NodeMetrics> pending_metrics_;
  bool has_flood_report_ = false;
  ClientTable volumes_;
  ClientTable sessions_;
  BalancerStatus status_;                                 // Without the decisions.
  std::deque<std::pair<Timestamp, Decision>> decisions_;  // Newest first.
};

}  // namespace symblock
