// Losses of every copy of cached data, and their acceptance during requests and other faults.
#include "simulation/cluster/fault_injector.hpp"

namespace symblock::simulation {

FaultInjector::Undo FaultInjector::lose_slice_caches() {
  wait_for_durable_response();
  const MapPointer map = cluster_.get_map();
  const Slice& slice = map->get_slice(*workload_.draw_keys().begin());
  for (const auto& copy : {slice.home, slice.mirror}) {
    if (copy) cluster_.get_node(copy->shard).cut_power();
  }
  return [this] { restart_and_accept_losses(); };
}

FaultInjector::Undo FaultInjector::lose_all_caches() {
  wait_for_durable_response();
  const bool includes_pool = random_.draw_chance(0.5);
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (includes_pool || node.is_controller()) node.cut_power();
  }
  return [this] { restart_and_accept_losses(); };
}

// A response that came too early is visible only if the loss precedes the destage.
void FaultInjector::wait_for_durable_response() {
  if (random_.draw_chance(0.3)) return;
  const PromiseChecker& checker = cluster_.get_checker();
  const uint64_t count = checker.get_durable_response_count() + random_.draw_between(1U, 3U);
  cluster_.run_until([&] { return checker.get_durable_response_count() >= count; },
                     2 * kFailureTimeout);
}

void FaultInjector::restart_and_accept_losses() {
  restart_nodes_gradually();
  for (int count = 0; count < 3; ++count) {
    cluster_.get_world().schedule(random_.draw_duration(20ms, 8 * kFailureTimeout),
                                  [this] { accept_losses(); });
  }
}

// The operator accepts only the losses that it has seen, so it fetches the map first.
FaultInjector::Undo FaultInjector::accept_losses() {
  submit_in_background({.operation = AdminOperation::kFetchMap}, [this](bool) {
    const MapPointer map = cluster_.get_map();
    for (const VolumeId id : summarize_health(*map).lost_volumes) {
      submit_in_background(
          {.operation = AdminOperation::kAcceptLoss, .names = {map->find_volume(id)->name}});
    }
  });
  return nullptr;
}

}  // namespace symblock::simulation
