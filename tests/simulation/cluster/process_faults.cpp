// Faults of processes, machines and disks.
#include <spdlog/spdlog.h>

#include "simulation/cluster/fault_injector.hpp"

namespace symblock::simulation {

FaultInjector::Undo FaultInjector::crash_node(SimulatedNode& node, bool erases_storage) {
  node.kill();
  if (erases_storage) node.erase_storage();
  // A restart before the failure is detected takes another path through the map.
  if (random_.draw_chance(0.2)) node.start();
  return [&node] { node.start(); };
}

FaultInjector::Undo FaultInjector::crash_controller() {
  return crash_node(draw_node(NodeRole::kController), false);
}

FaultInjector::Undo FaultInjector::crash_pool_node() {
  return crash_node(draw_node(NodeRole::kPool), false);
}

FaultInjector::Undo FaultInjector::erase_cache() {
  return crash_node(draw_node(NodeRole::kController), true);
}

FaultInjector::Undo FaultInjector::erase_disk() {
  return crash_node(draw_node(NodeRole::kPool), true);
}

FaultInjector::Undo FaultInjector::cut_machine_power() {
  const std::string host = draw_node().get_host();
  cluster_.cut_power(host);
  return [this, host] {
    for (SimulatedNode& node : cluster_.get_nodes()) {
      if (node.get_host() == host) node.start();
    }
  };
}

FaultInjector::Undo FaultInjector::crash_all_controllers() {
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.is_controller()) node.kill();
  }
  return [this] { restart_nodes_gradually(); };
}

FaultInjector::Undo FaultInjector::crash_slice_holders() {
  const MapPointer map = cluster_.get_map();
  const Slice& slice = map->get_slice(random_.draw_bits());
  for (const auto& copy : {slice.home, slice.mirror}) {
    if (copy) crash_node(cluster_.get_node(copy->shard), random_.draw_chance(0.4));
  }
  return [this] { restart_nodes_gradually(); };
}

FaultInjector::Undo FaultInjector::crash_pool_replicas() {
  const MapPointer map = cluster_.get_map();
  for (const PoolReplica& replica : map->get_base_slice(random_.draw_bits()).pool_replicas) {
    crash_node(cluster_.get_node(replica.shard), random_.draw_chance(0.6));
  }
  return [this] { restart_nodes_gradually(); };
}

FaultInjector::Undo FaultInjector::cut_site_power() {
  for (SimulatedNode& node : cluster_.get_nodes()) node.cut_power();
  return [this] { restart_nodes_gradually(); };
}

void FaultInjector::restart_nodes_gradually(std::string_view absent_host) {
  const Duration max_delay = random_.draw_value<Duration>({1ms, kMaxRestartDelay});
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (node.is_running() || node.get_host() == absent_host) continue;
    cluster_.get_world().schedule(random_.draw_duration(max_delay / 16, max_delay),
                                  [&node] { node.start(); });
  }
}

FaultInjector::Undo FaultInjector::pause_reactors(
    const std::vector<std::shared_ptr<SimulatedReactor>>& reactors) {
  for (const auto& reactor : reactors) {
    spdlog::info("pause {}", reactor->get_name());
    reactor->set_paused(true);
  }
  return [reactors] {
    for (const auto& reactor : reactors) reactor->set_paused(false);
  };
}

FaultInjector::Undo FaultInjector::pause_process() {
  const Process* process = draw_process();
  return process == nullptr ? nullptr : pause_reactors(process->get_reactors());
}

FaultInjector::Undo FaultInjector::pause_reactor() {
  const Process* process = draw_process();
  if (process == nullptr) return nullptr;
  return pause_reactors({random_.draw_element(process->get_reactors())});
}

FaultInjector::Undo FaultInjector::pause_host() {
  SimulatedHost& host = random_.draw_element(cluster_.get_hosts());
  return host.is_running() ? pause_reactors(host.get_process().get_reactors()) : nullptr;
}

FaultInjector::Undo FaultInjector::slow_down_process() {
  const Process* process = draw_process();
  if (process == nullptr) return nullptr;
  const Duration delay = random_.draw_duration(1ms, kFailureTimeout);
  for (const auto& reactor : process->get_reactors()) {
    spdlog::info("delay {} by up to {} ns", reactor->get_name(), delay.count());
    reactor->set_max_scheduling_delay(delay);
  }
  return [reactors = process->get_reactors()] {
    for (const auto& reactor : reactors) {
      reactor->set_max_scheduling_delay(SimulatedReactor::kDefaultSchedulingDelay);
    }
  };
}

FaultInjector::Undo FaultInjector::change_disk_options(const DiskOptions& options) {
  SimulatedNode& node = draw_node(NodeRole::kPool);
  spdlog::info("disks of {}: delay up to {} ns, errors: read {} write {} sync {}", node.get_name(),
               options.max_delay.count(), options.read_error_probability,
               options.write_error_probability, options.sync_error_probability);
  for (Disk& disk : node.get_disks()) disk.get_options() = options;
  return [&node] {
    for (Disk& disk : node.get_disks()) disk.get_options() = {};
  };
}

FaultInjector::Undo FaultInjector::fail_disk_operations() {
  return change_disk_options({.read_error_probability = random_.draw_value({0.0, 0.1, 1.0}),
                              .write_error_probability = random_.draw_value({0.0, 0.1, 1.0}),
                              .sync_error_probability = random_.draw_value({0.0, 0.3, 1.0})});
}

FaultInjector::Undo FaultInjector::slow_down_disk() {
  return change_disk_options(
      {.min_delay = 500us, .max_delay = random_.draw_duration(5ms, 3 * kFailureTimeout)});
}

FaultInjector::Undo FaultInjector::crash_host() {
  SimulatedHost& host = random_.draw_element(cluster_.get_hosts());
  if (host.is_running() && random_.draw_chance(0.3)) host.get_process().cut_power();
  host.kill();
  if (random_.draw_chance(0.5)) host.start();
  return [&host] { host.start(); };
}

}  // namespace symblock::simulation
