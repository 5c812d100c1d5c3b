// One fault at a time without background noise, which allows stricter checks.
#include <spdlog/spdlog.h>

#include "base/test_hooks.hpp"
#include "simulation/cluster/fault_injector.hpp"

namespace symblock::simulation {

void FaultInjector::run_isolated_faults(int fault_count) {
  cluster_.wait_for_quiescence();
  cluster_.set_map_observer(std::bind_front(&FaultInjector::check_healthy_nodes, this));
  for (; fault_count > 0; --fault_count) {
    faulty_hosts_.clear();
    isolated_host_.clear();
    are_slices_changing_ = true;
    wait_for_trigger();
    const FaultKind& kind = draw_tolerated_kind();
    const Undo undo = inject_fault(kind);
    if (kind.inject == &FaultInjector::isolate_machine) isolated_host_ = *faulty_hosts_.begin();
    cluster_.run_for(random_.draw_duration(1ms, 4 * kFailureTimeout));
    are_slices_changing_ = false;
    if (has_two_healthy_pool_domains()) require_progress();
    spdlog::info("end of {}", kind.name);
    if (undo) undo();
    cluster_.wait_for_quiescence();
    // An idle stream would otherwise be damaged during the next fault.
    network_.cancel_bit_flips();
    if (cluster_.get_map()->newest_losses != LossVersions()) {
      throw SimulationFailure(fmt::format("data loss after the isolated {}", kind.name));
    }
  }
  cluster_.set_map_observer(nullptr);
}

void FaultInjector::check_healthy_nodes(const ClusterMap& previous, const ClusterMap& map) {
  for (const auto& [id, node] : *map.nodes) {
    const Node* old_node = previous.find_node(id);
    if (old_node == nullptr || faulty_hosts_.contains(node.control_endpoint.host)) continue;
    // A broken link may evict either end.
    const Node* peer = map.find_node(node.unreachable_peer);
    if (peer != nullptr && peer->control_endpoint.host == isolated_host_) continue;
    if (old_node->is_up && !node.is_up) {
      cluster_.get_environment().report_failure("false eviction: version {} evicts the healthy {}",
                                                map.version, node.name);
    } else if (node.is_draining && !old_node->is_draining) {
      cluster_.get_environment().report_failure("false drain: version {} drains the healthy {}",
                                                map.version, node.name);
    }
  }
}

bool FaultInjector::has_two_healthy_pool_domains() const {
  std::set<std::string> domains;
  const MapPointer map = cluster_.get_map();
  for (const auto& [id, node] : *map->nodes) {
    if (node.role == NodeRole::kPool && !faulty_hosts_.contains(node.control_endpoint.host)) {
      domains.insert(node.failure_domain);
    }
  }
  return domains.size() >= 2;
}

void FaultInjector::require_progress() {
  record_probe("simulation.progress_required");
  workload_.submit_burst();
  cluster_.run_for(2ms);
  cluster_.wait_for_requests();
}

}  // namespace symblock::simulation
