// The operator's uses of clones.
#include <algorithm>

#include "map/snapshot_table.hpp"
#include "simulation/cluster/simulated_cluster.hpp"

namespace symblock::simulation {

AdminRequest SnapshotHandle::make_clone_command(const std::string& clone_name) const {
  return {.operation = AdminOperation::kCloneVolumes,
          .name = fmt::format("{}@{}", volume.name, name),
          .names = {clone_name},
          .ids = {id}};
}

Volume SimulatedCluster::create_clone(const SnapshotHandle& snapshot) {
  run_admin_request(snapshot.make_command(AdminOperation::kFlushSnapshots));
  const std::string name = fmt::format("clone-{}", get_map()->settings.next_volume_id);
  const VolumeId id = run_admin_request(snapshot.make_clone_command(name)).first_id;
  return *get_map()->find_volume(id);
}

void SimulatedCluster::purge_volume(const Volume& volume) {
  checker_.begin_volume_deletion(volume.id);
  run_admin_request({.operation = AdminOperation::kDeleteVolumes,
                     .names = {volume.name},
                     .includes_snapshots = true,
                     .purges = true});
}

std::map<VolumeId, uint64_t> SimulatedCluster::count_stored_blocks() const {
  std::map<VolumeId, uint64_t> counts;
  for (const SimulatedNode& node : nodes_) {
    if (!node.is_running()) continue;
    for (const ShardMetrics& metrics : node.get_metrics())
      metrics.stored_blocks.add_counts_to(counts);
  }
  return counts;
}

void SimulatedCluster::wait_for_purged_space() {
  poll_until("the pool has no block of a purged volume", [&] {
    return std::ranges::all_of(std::views::keys(count_stored_blocks()), [&](VolumeId key) {
      return get_map()->volumes->contains(get_base_volume_id(key));
    });
  });
}

}  // namespace symblock::simulation
