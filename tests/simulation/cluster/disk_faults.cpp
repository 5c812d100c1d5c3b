// Disks that make no progress or have no space.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"
#include "block/storage_limits.hpp"
#include "map/failure_domains.hpp"
#include "simulation/cluster/fault_injector.hpp"

namespace symblock::simulation {

FaultInjector::Undo FaultInjector::stall_disks(const std::vector<SimulatedNode*>& nodes) {
  const uint32_t operations = random_.draw_between(1U, kAllDiskOperations);
  for (SimulatedNode* node : nodes) {
    spdlog::info("stall operations {:#x} on a disk of {}", operations, node->get_name());
    random_.draw_element(node->get_disks()).get_options().stalled_operations = operations;
  }
  workload_.submit_burst();
  // Most faults end before the disk timeout.
  if (random_.draw_chance(0.5)) cluster_.run_for(kDiskTimeout);
  return [nodes] {
    for (SimulatedNode* node : nodes) {
      for (Disk& disk : node->get_disks()) disk.get_options().stalled_operations = 0;
    }
  };
}

FaultInjector::Undo FaultInjector::stall_disk() {
  return stall_disks({&draw_node(NodeRole::kPool)});
}

FaultInjector::Undo FaultInjector::stall_all_disks() {
  std::vector<SimulatedNode*> nodes;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (!node.is_controller()) nodes.push_back(&node);
  }
  return stall_disks(nodes);
}

// Stops early if the pool is full.
Volume FaultInjector::write_filler_volume(uint64_t size) {
  ClusterOptions& options = cluster_.get_environment().options;
  Volume filler = cluster_.create_volume("filler", size, WritePolicy::kWriteBack);
  SimulatedHost& host = random_.draw_element(cluster_.get_hosts());
  cluster_.open_volume(host, filler);
  options.may_fill_pool = true;
  const uint64_t length = uint64_t{options.get_max_write_block_count()} * kBlockSize;
  for (uint64_t offset = 0; offset + length <= size; offset += length) {
    const RequestPointer write = make_request(RequestType::kWrite, filler, offset, length);
    host.submit(write);
    // A write waits if the caches are full of data that the pool has no space for.
    if (!cluster_.run_until([&] { return write->is_complete; }, 2s) || write->error != 0) break;
  }
  return filler;
}

void FaultInjector::prefill_pool(double utilization) {
  cluster_.wait_for_quiescence();
  const MapPointer map = cluster_.get_map();
  std::map<std::string_view, uint64_t> domain_capacities;
  for (const auto& [id, node] : *map->nodes) {
    domain_capacities[node.failure_domain] += node.shard_capacity * node.shard_count;
  }
  const auto capacity = static_cast<double>(
      compute_replicated_capacity(domain_capacities, map->settings.pool_replica_count));
  const auto size = static_cast<uint64_t>(utilization * capacity / kBlockSize) * kBlockSize;
  spdlog::info("prefill {} of {} bytes", size, capacity);
  write_filler_volume(size);
}

FaultInjector::Undo FaultInjector::fill_pool() {
  constexpr uint64_t kMaxPoolSize = 6 * kMinPoolShardCapacity;  // Bounds the time per seed.
  const ClusterOptions& options = cluster_.get_environment().options;
  uint64_t pool_size = 0;
  for (SimulatedNode& node : cluster_.get_nodes())
    pool_size += node.get_disks().size() * options.disk_size;
  if (pool_size > kMaxPoolSize) return nullptr;

  const Volume filler = write_filler_volume(pool_size);
  record_probe("simulation.pool_filled");
  run_with_full_pool([&] {
    cluster_.get_checker().begin_volume_deletion(filler.id);
    cluster_.run_admin_request(
        {.operation = AdminOperation::kDeleteVolumes, .names = {filler.name}});
  });
  return nullptr;
}

FaultInjector::Undo FaultInjector::fill_file_system() {
  cluster_.get_environment().options.may_fill_file_system = true;
  run_with_full_pool(change_disk_options(
      {.write_error_probability = random_.draw_value({0.3, 1.0}), .error_code = ENOSPC}));
  return nullptr;
}

// Afterward ENOSPC is a failure again.
void FaultInjector::run_with_full_pool(const Undo& free_space) {
  for (int count = random_.draw_between(1, 4); count > 0; --count) {
    workload_.submit_burst();
    cluster_.run_for(random_.draw_duration(100us, 3 * kFailureTimeout));
    if (random_.draw_chance(0.3)) move_slices();
    if (random_.draw_chance(0.3)) draw_node().kill();
    if (random_.draw_chance(0.3)) cluster_.start_all();
  }
  // An admin request needs a controller.
  if (std::ranges::none_of(cluster_.get_nodes(), [](const SimulatedNode& node) {
        return node.is_controller() && node.is_running();
      })) {
    cluster_.start_all();
  }
  free_space();
  cluster_.start_all();
  cluster_.wait_for_quiescence();
  cluster_.wait_for_requests();
  cluster_.get_environment().options.may_fill_pool = false;
  cluster_.get_environment().options.may_fill_file_system = false;
}

}  // namespace symblock::simulation
