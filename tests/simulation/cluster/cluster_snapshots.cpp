// The operator's and the hosts' uses of snapshots.
#include <algorithm>

#include "base/test_hooks.hpp"
#include "map/snapshot_table.hpp"
#include "simulation/cluster/simulated_cluster.hpp"

namespace symblock::simulation {

AdminRequest SnapshotHandle::make_command(AdminOperation operation) const {
  return {.operation = operation, .names = {fmt::format("{}@{}", volume.name, name)}, .ids = {id}};
}

RequestPointer SnapshotHandle::make_request(RequestType type, uint64_t offset,
                                            uint64_t length) const {
  RequestPointer request = simulation::make_request(type, volume, offset, length);
  request->volume.cut_version = cut_version;
  request->snapshot_id = history_id;
  return request;
}

void SimulatedCluster::submit_snapshot_creation(const std::vector<Volume>& volumes,
                                                const std::string& name,
                                                SnapshotCallback callback) {
  AdminRequest request{.operation = AdminOperation::kCreateSnapshots};
  for (const Volume& volume : volumes) request.names.push_back(volume.name + "@" + name);
  const history::WriteId history_id = checker_.begin_snapshot_creation();
  submit_admin_request(std::move(request), [=, this, callback = std::move(callback)](
                                               const Result<AdminReply>& reply) {
    checker_.end_snapshot_creation(history_id);
    const MapPointer map = get_map();
    // A command that fails after a loss may leave the snapshots of the other volumes.
    std::vector<SnapshotHandle> handles;
    for (const auto& [id, snapshot] : *map->snapshots) {
      if (snapshot.name != name) continue;
      if (!is_closed(snapshot)) {
        return environment_.report_failure("snapshot {} is not closed at its command's reply", id);
      }
      for (const VolumeId volume_id : snapshot.volume_ids) {
        checker_.record_snapshot_cut(history_id, volume_id, snapshot.cut_version);
        handles.push_back(
            {*map->find_volume(volume_id), name, id, snapshot.cut_version, history_id});
      }
    }
    record_probe(reply ? "simulation.snapshot_created" : "simulation.snapshot_refused");
    callback(handles);
  });
}

SnapshotHandle SimulatedCluster::create_snapshot(const Volume& volume) {
  const auto handles = std::make_shared<std::optional<std::vector<SnapshotHandle>>>();
  submit_snapshot_creation({volume}, fmt::format("at-{}", get_map()->version),
                           [handles](const auto& snapshots) { *handles = snapshots; });
  wait_until("the snapshot is created", [&] { return handles->has_value(); });
  if ((*handles)->empty()) throw SimulationFailure("the creation of a snapshot failed");
  return (*handles)->front();
}

void SimulatedCluster::delete_snapshot(const SnapshotHandle& snapshot) {
  checker_.begin_snapshot_deletion(snapshot.volume.id, snapshot.cut_version);
  run_admin_request(snapshot.make_command(AdminOperation::kDeleteSnapshots));
}

bool SimulatedCluster::open_snapshot(SimulatedHost& host, const SnapshotHandle& snapshot) const {
  const auto is_durable = [&](const MapPointer& map) {
    return is_snapshot_durable(*map, snapshot.volume.id, snapshot.cut_version);
  };
  return host.is_ready() &&
         (is_durable(host.get_map()) ||
          (is_durable(get_map()) && host.request_map_version(get_map()->version)));
}

void SimulatedCluster::submit_snapshot_reads(SimulatedHost& host,
                                             const SnapshotHandle& snapshot) const {
  if (!open_snapshot(host, snapshot)) return;
  record_probe("simulation.snapshot_read_back");
  for (const auto& [first_block, block_count] : list_written_ranges(snapshot.volume.id)) {
    host.submit(snapshot.make_request(RequestType::kRead, first_block * kBlockSize,
                                      block_count * kBlockSize));
  }
}

void SimulatedCluster::read_back(const SnapshotHandle& snapshot) {
  run_admin_request(snapshot.make_command(AdminOperation::kFlushSnapshots));
  SimulatedHost& host = get_world().get_random().draw_element(hosts_);
  poll_until("a host has opened the snapshot", [&] { return open_snapshot(host, snapshot); });
  submit_snapshot_reads(host, snapshot);
  wait_for_requests();
}

std::vector<SnapshotHandle> SimulatedCluster::list_scheduled_snapshots() const {
  std::vector<SnapshotHandle> handles;
  const MapPointer map = get_map();
  for (const auto& [id, snapshot] : *map->snapshots) {
    if (snapshot.schedule_id == 0 || !is_closed(snapshot)) continue;
    for (const VolumeId volume_id : snapshot.volume_ids) {
      handles.push_back({*map->find_volume(volume_id), snapshot.name, id, snapshot.cut_version,
                         checker_.get_scheduled_history_id(id)});
    }
  }
  return handles;
}

void SimulatedCluster::wait_for_snapshot_space() {
  poll_until("the pool has no block that only a snapshot needs", [&] {
    return std::ranges::all_of(nodes_, [](const SimulatedNode& node) {
      return std::ranges::all_of(node.get_metrics(), [](const ShardMetrics& metrics) {
        return metrics.pool_snapshot_bytes == 0;
      });
    });
  });
}

}  // namespace symblock::simulation
