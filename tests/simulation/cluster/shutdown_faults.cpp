// Shutdowns of all nodes that start from a degraded cluster, or after which a machine stays down.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/test_hooks.hpp"
#include "simulation/cluster/fault_injector.hpp"

namespace symblock::simulation {

void FaultInjector::run_shutdowns(int shutdown_count) {
  for (; shutdown_count > 0; --shutdown_count) {
    cluster_.wait_for_quiescence();
    wait_for_trigger();
    if (cluster_.get_environment().options.marks_final_state && random_.draw_chance(0.2)) {
      shut_down_without_pool();
    } else if (random_.draw_chance(0.5)) {
      shut_down_degraded_cluster();
    } else {
      restart_without_one_machine();
    }
    cluster_.run_for(kMaxRestartDelay);
    recover_cluster();
    if (cluster_.get_map()->newest_losses != LossVersions()) {
      throw SimulationFailure("data loss after a shutdown and one fault");
    }
  }
}

// Each node gets a signal with `signal_probability` per millisecond.
void FaultInjector::shut_down_all_nodes(double signal_probability) {
  workload_.submit_burst();
  auto& nodes = cluster_.get_nodes();
  // The signal is repeated, because a simulated node ignores it until it has opened its disks.
  cluster_.poll_until("every node exits", [&] {
    for (SimulatedNode& node : nodes) {
      if (random_.draw_chance(signal_probability)) node.shut_down();
    }
    return std::ranges::none_of(nodes, &SimulatedNode::is_running);
  });
}

void FaultInjector::cut_power_without_images() {
  for (SimulatedNode& node : cluster_.get_nodes()) {
    node.cut_power();
    node.delete_cache_image();
  }
}

// Only the cache images keep the dirty data.
void FaultInjector::shut_down_without_pool() {
  workload_.submit_burst();
  cluster_.run_for(random_.draw_duration(10us, kFailureTimeout));
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (!node.is_controller()) node.kill();
  }
  shut_down_all_nodes(random_.draw_value({0.01, 0.2, 1.0}));
  for (SimulatedNode& node : cluster_.get_nodes()) node.cut_power();
  restart_nodes_gradually();
}

// A crashed node may still be down. Any other fault has just ended, but not the recovery from it.
void FaultInjector::shut_down_degraded_cluster() {
  Undo undo = inject_fault(draw_tolerated_kind());
  workload_.submit_burst();
  cluster_.run_for(random_.draw_duration(1ms, 4 * kFailureTimeout));
  const bool are_all_running =
      std::ranges::all_of(cluster_.get_nodes(), &SimulatedNode::is_running);
  if (undo && (are_all_running || random_.draw_chance(0.5))) std::exchange(undo, nullptr)();
  if (!cluster_.is_redundant()) record_probe("simulation.degraded_shutdown");
  shut_down_all_nodes(random_.draw_value({0.01, 0.2, 1.0}));
  cut_power_without_images();
  if (undo) undo();
  restart_nodes_gradually();
}

void FaultInjector::restart_without_one_machine() {
  if (random_.draw_chance(0.5)) {
    // After staggered signals, the last pool node may have the only current replicas. That is the
    // known failure RecoveryRace.ReadsWorkWithoutThePoolNodeThatShutDownLast.
    shut_down_all_nodes(1.0);
  } else {
    cluster_.run_admin_request({.operation = AdminOperation::kStopCluster});
  }
  cut_power_without_images();
  faulty_hosts_.clear();
  const std::string absent_host = draw_node().get_host();
  spdlog::info("{} stays down", absent_host);
  restart_nodes_gradually(absent_host);
  cluster_.run_for(kMaxRestartDelay);
  if (has_two_healthy_pool_domains()) require_progress();
}

}  // namespace symblock::simulation
