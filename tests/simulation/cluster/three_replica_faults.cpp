// The further faults of a cluster with three pool replicas.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "map/pool_replicas.hpp"
#include "simulation/cluster/fault_injector.hpp"

namespace symblock::simulation {

const std::vector<FaultInjector::FaultKind>& FaultInjector::get_three_replica_kinds() {
  static const std::vector<FaultKind> kinds = [] {
    using enum Severity;
    using Self = FaultInjector;
    std::vector<FaultKind> all_kinds = get_common_kinds();
    all_kinds.insert(
        all_kinds.end(),
        {{"fault.crash_two_replicas", kMultiple, 24, &Self::crash_two_replicas},
         {"fault.change_replica_count", kMultiple, 6, &Self::change_replica_count},
         {"fault.destroy_two_disks", kExclusive, 8, &Self::destroy_two_disks},
         {"fault.cut_power_and_lose_machine", kExclusive, 8, &Self::cut_power_and_lose_machine}});
    return all_kinds;
  }();
  return kinds;
}

FaultInjector::Undo FaultInjector::crash_two_replicas() {
  const MapPointer map = cluster_.get_map();
  const std::vector<PoolReplica>& replicas = map->get_base_slice(random_.draw_bits()).pool_replicas;
  if (replicas.empty()) return nullptr;
  const size_t first_index = random_.draw_below(replicas.size());
  for (const size_t index : {first_index, (first_index + 1) % replicas.size()}) {
    crash_node(cluster_.get_node(replicas[index].shard), random_.draw_chance(0.5));
    if (random_.draw_chance(0.5)) {
      workload_.submit_burst();
      cluster_.run_for(random_.draw_duration(1ms, 2 * kFailureTimeout));
    }
    if (cluster_.get_map()->nodes->size() != map->nodes->size()) break;  // A node was removed.
  }
  return [this] { restart_nodes_gradually(); };
}

FaultInjector::Undo FaultInjector::change_replica_count() {
  return submit_with_inverse(
      {.operation = AdminOperation::kSetPoolReplicas, .count = kMinPoolReplicaCount},
      {.operation = AdminOperation::kSetPoolReplicas, .count = kMaxPoolReplicaCount});
}

// The second disk fails at once, or during the rebuild.
FaultInjector::Undo FaultInjector::destroy_two_disks() {
  const MapPointer map = cluster_.get_map();
  if (map->settings.pool_replica_count != kMaxPoolReplicaCount) return nullptr;
  faulty_hosts_.clear();
  wait_for_trigger();
  while (faulty_hosts_.size() < 2) {
    SimulatedNode& node = draw_node(NodeRole::kPool);
    node.kill();
    node.erase_storage();
    if (random_.draw_chance(0.5)) cluster_.run_for(random_.draw_duration(1ms, 2 * kFailureTimeout));
  }
  if (has_two_healthy_pool_domains() && random_.draw_chance(0.7)) require_progress();
  restart_nodes_gradually();
  cluster_.run_for(kMaxRestartDelay);
  require_no_pool_loss(map->newest_losses.pool, "two destroyed disks");
  return nullptr;
}

// One machine does not start, or two return with empty disks.
FaultInjector::Undo FaultInjector::cut_power_and_lose_machine() {
  const MapPointer map = cluster_.get_map();
  if (map->settings.pool_replica_count != kMaxPoolReplicaCount) return nullptr;
  faulty_hosts_.clear();
  wait_for_trigger();
  for (SimulatedNode& node : cluster_.get_nodes()) node.cut_power();
  std::string absent_host;
  if (random_.draw_chance(0.7)) {
    absent_host = draw_node().get_host();
    spdlog::info("{} stays down", absent_host);
  } else {
    while (faulty_hosts_.size() < 2) draw_node(NodeRole::kPool).erase_storage();
  }
  restart_nodes_gradually(absent_host);
  cluster_.run_for(kMaxRestartDelay);
  cluster_.poll_until("every base slice has a replica in sync", [&] {
    return summarize_health(*cluster_.get_map()).pool_offline_count == 0;
  });
  if (!absent_host.empty()) require_progress_of_clear_volumes();
  workload_.submit_burst();
  cluster_.run_for(random_.draw_duration(1ms, 2 * kFailureTimeout));
  require_no_pool_loss(map->newest_losses.pool, "a power failure");
  return nullptr;
}

// No loss of caches affects these volumes, so they wait for no controller that is down.
void FaultInjector::require_progress_of_clear_volumes() {
  workload_.schedule_requests();
  cluster_.run_for(2ms);
  cluster_.wait_for_requests([&](const HostRequest& request) {
    const Volume* volume = cluster_.get_map()->find_volume(request.volume.id);
    return volume != nullptr && volume->mark == DirtyMark::kClear;
  });
}

void FaultInjector::require_no_pool_loss(MapVersion loss_version, std::string_view fault_name) {
  recover_cluster();
  if (cluster_.get_map()->newest_losses.pool != loss_version) {
    throw SimulationFailure(fmt::format("three replicas have lost data after {}", fault_name));
  }
}

}  // namespace symblock::simulation
