#include "simulation/cluster/snapshot_workload.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "map/snapshot_table.hpp"

namespace symblock::simulation {

SnapshotWorkload::SnapshotWorkload(SimulatedCluster& cluster, RandomWorkload& workload)
    : cluster_(cluster), workload_(workload), random_(cluster.get_world().get_random()) {
  schedule_command();
  schedule_read();
  if (cluster.get_environment().options.has_clones) schedule_clone();
}

std::vector<SnapshotHandle> SnapshotWorkload::list_snapshots() const {
  std::vector<SnapshotHandle> snapshots = snapshots_;
  std::erase_if(snapshots, [map = cluster_.get_map()](const SnapshotHandle& snapshot) {
    return find_cut(map->get_cuts(snapshot.volume.id), snapshot.cut_version) == nullptr;
  });
  return snapshots;
}

void SnapshotWorkload::schedule_command() {
  is_command_pending_ = false;
  cluster_.get_world().schedule(random_.draw_duration(1ms, max_command_delay_),
                                [this] { submit_command(); });
}

// Any command may be refused, because a loss or the deletion of a volume has preceded it.
void SnapshotWorkload::submit_command() {
  if (is_stopped_) return;
  if (workload_.is_paused()) return schedule_command();
  is_command_pending_ = true;
  snapshots_ = list_snapshots();
  if (snapshots_.empty()) return create_snapshot();
  const SnapshotHandle& snapshot = random_.draw_element(snapshots_);
  const auto finish_command = [this](const Result<AdminReply>&) { schedule_command(); };
  if (!is_snapshot_durable(*cluster_.get_map(), snapshot.volume.id, snapshot.cut_version) &&
      random_.draw_chance(flush_probability_)) {
    return cluster_.submit_admin_request(snapshot.make_command(AdminOperation::kFlushSnapshots),
                                         finish_command);
  }
  if (random_.draw_chance(0.7)) return create_snapshot();
  // Most defects show only in a complete read.
  if (random_.draw_chance(0.7)) {
    cluster_.submit_snapshot_reads(random_.draw_element(cluster_.get_hosts()), snapshot);
  }
  cluster_.get_checker().begin_snapshot_deletion(snapshot.volume.id, snapshot.cut_version);
  cluster_.get_world().schedule(random_.draw_duration(100us, 30ms), [=, this] {
    cluster_.submit_admin_request(snapshot.make_command(AdminOperation::kDeleteSnapshots),
                                  finish_command);
  });
}

void SnapshotWorkload::create_snapshot() {
  std::vector<Volume> volumes;
  for (const Volume& volume : workload_.get_volumes()) {
    if (cluster_.get_map()->get_cuts(volume.id).size() < kMaxSnapshotCount &&
        random_.draw_chance(0.8)) {
      volumes.push_back(volume);
    }
  }
  if (volumes.empty()) return schedule_command();
  // Writes are in flight at each step of the cut.
  for (int count = 0; count < 3; ++count) {
    cluster_.get_world().schedule(random_.draw_duration(100us, 40ms),
                                  [this] { workload_.schedule_requests(); });
  }
  cluster_.submit_snapshot_creation(volumes, fmt::format("snapshot-{}", ++name_count_),
                                    [this](const std::vector<SnapshotHandle>& snapshots) {
                                      std::ranges::copy(snapshots, std::back_inserter(snapshots_));
                                      schedule_command();
                                    });
  if (random_.draw_chance(0.5)) submit_dependent_write(name_count_, 100);
}

// Each follows the previous one's reply, and mostly has another host and another home.
void SnapshotWorkload::submit_dependent_write(uint64_t name_number, int count) {
  if (count == 0 || name_number != name_count_ || !is_command_pending_ || workload_.is_paused()) {
    return;
  }
  SimulatedHost& host = random_.draw_element(cluster_.get_hosts());
  const Volume& volume = random_.draw_element(workload_.get_volumes());
  if (!host.open_volume(volume)) return;
  const RequestPointer write =
      make_request(RequestType::kWrite, volume,
                   workload_.draw_range(RequestType::kWrite, volume).offset, kSectorSize);
  write->callback = [=, this](const HostRequest&) {
    submit_dependent_write(name_number, count - 1);
  };
  host.submit(write);
}

void SnapshotWorkload::schedule_read() {
  cluster_.get_world().schedule(random_.draw_duration(1ms, 60ms), [this] {
    if (is_stopped_) return;
    schedule_read();
    if (snapshots_.empty() || workload_.is_paused()) return;
    const SnapshotHandle& snapshot = random_.draw_element(snapshots_);
    SimulatedHost& host = random_.draw_element(cluster_.get_hosts());
    if (host.get_pending_requests().size() > 32 || !cluster_.open_snapshot(host, snapshot)) return;
    const bool is_query = random_.draw_chance(0.15);
    const RequestType type = is_query ? RequestType::kQueryAllocation : RequestType::kRead;
    const auto [offset, length] = workload_.draw_range(type, snapshot.volume);
    // Equal reads may be combined, also with those of the volume if that rule is broken.
    for (int count = random_.draw_value({1, 1, 4}); count > 0; --count) {
      host.submit(snapshot.make_request(type, offset, length));
    }
  });
}

void SnapshotWorkload::schedule_clone() {
  cluster_.get_world().schedule(random_.draw_duration(50ms, 600ms), [this] {
    if (is_stopped_) return;
    schedule_clone();
    std::vector<SnapshotHandle> snapshots = snapshots_;
    std::erase_if(snapshots, [map = cluster_.get_map()](const SnapshotHandle& snapshot) {
      return !is_snapshot_durable(*map, snapshot.volume.id, snapshot.cut_version);
    });
    if (snapshots.empty() || workload_.is_paused()) return;
    const std::string name = fmt::format("clone-{}", ++clone_count_);
    workload_.add_clone(random_.draw_element(snapshots).make_clone_command(name));
  });
}

void SnapshotWorkload::stop() {
  is_stopped_ = true;
  cluster_.poll_until("the snapshot command completes",
                      [&] { return !is_command_pending_ && !workload_.is_replacing_volume(); });
}

void SnapshotWorkload::read_back() {
  for (const SnapshotHandle& snapshot : list_snapshots()) cluster_.read_back(snapshot);
}

void SnapshotWorkload::delete_snapshots() {
  for (const SnapshotHandle& snapshot : list_snapshots()) cluster_.delete_snapshot(snapshot);
  if (!cluster_.get_map()->snapshots->empty()) {
    throw SimulationFailure("a snapshot exists although its creation has failed");
  }
  if (cluster_.get_map()->parents->empty()) cluster_.wait_for_snapshot_space();
}

void SnapshotWorkload::delete_clones() {
  if (!cluster_.get_environment().options.has_clones) return;
  for (const Volume& volume : workload_.get_volumes()) {
    if (!volume.ancestors.empty()) cluster_.purge_volume(volume);
  }
  cluster_.wait_for_snapshot_space();
  cluster_.wait_for_purged_space();
}

}  // namespace symblock::simulation
