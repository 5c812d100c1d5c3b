#include "simulation/cluster/backup_workload.hpp"

#include "base/test_hooks.hpp"
#include "map/snapshot_table.hpp"

namespace symblock::simulation {
namespace {

// After this many, the operator reopens the volumes as they are.
constexpr int kMaxRollbackAttemptCount = 6;

}  // namespace

BackupWorkload::BackupWorkload(SimulatedCluster& cluster, RandomWorkload& workload)
    : cluster_(cluster), workload_(workload), random_(cluster.get_world().get_random()) {
  for (uint32_t count = random_.draw_between(1U, 2U); count > 0; --count) {
    AdminRequest request{
        .operation = AdminOperation::kCreateSchedule,
        .name = fmt::format("schedule-{}", count),
        .schedule = {count, random_.draw_between(1U, 2U),
                     random_.draw_value({FullPoolAction::kKeep, FullPoolAction::kDeleteOldest})}};
    for (const Volume& volume : workload.get_volumes()) {
      if (count == 1 || random_.draw_chance(0.5)) request.names.push_back(volume.name);
    }
    cluster.run_admin_request(request);
  }
  schedule_step();
}

void BackupWorkload::schedule_step() {
  cluster_.get_world().schedule(random_.draw_duration(5ms, 100ms), [this] {
    if (is_stopped_) return;
    schedule_step();
    if (is_command_pending_ || (workload_.is_paused() && !is_finishing_)) return;
    const std::vector<SnapshotHandle> snapshots = cluster_.list_scheduled_snapshots();
    if (!snapshots.empty() && !is_finishing_ && random_.draw_chance(0.1)) {
      cluster_.submit_snapshot_reads(random_.draw_element(cluster_.get_hosts()),
                                     random_.draw_element(snapshots));
    }
    continue_rollbacks();
    if (!is_command_pending_ && !is_finishing_) add_new_volumes();
  });
}

// The workload replaces volumes.
void BackupWorkload::add_new_volumes() {
  const Schedule& schedule = std::views::values(*cluster_.get_map()->schedules).front();
  const Volume& volume = random_.draw_element(workload_.get_volumes());
  if (std::ranges::binary_search(schedule.volume_ids, volume.id) || random_.draw_chance(0.9))
    return;
  is_command_pending_ = true;
  cluster_.submit_admin_request(
      {.operation = AdminOperation::kSetSchedule, .name = schedule.name, .names = {volume.name}},
      [this](const Result<AdminReply>&) { is_command_pending_ = false; });
}

std::vector<VolumeId> BackupWorkload::list_closed_volumes() const {
  std::vector<VolumeId> ids;
  const MapPointer map = cluster_.get_map();
  for (const auto& [id, volume] : *map->volumes) {
    if (volume.rollback_version != 0 && !volume.is_deleted()) ids.push_back(id);
  }
  return ids;
}

bool BackupWorkload::is_rolling_back() const {
  return !std::ranges::all_of(rollbacks_, &SimulatedRollback::has_ended);
}

void BackupWorkload::continue_rollbacks() {
  std::vector<VolumeId> ids = list_closed_volumes();
  // Sometimes a second operator begins, or gives up, while the first one copies.
  if (is_rolling_back() && (ids.empty() || is_finishing_ || random_.draw_chance(0.9))) return;
  if (ids.empty()) {
    attempt_count_ = 0;
    if (is_finishing_ || !random_.draw_chance(rollback_probability_)) return;
    for (const Volume& volume : workload_.get_volumes()) {
      if (random_.draw_chance(0.7)) ids.push_back(volume.id);
    }
  } else if (++attempt_count_ > kMaxRollbackAttemptCount || random_.draw_chance(0.1)) {
    record_probe("simulation.rollback_abandoned");
    is_command_pending_ = true;
    return cluster_.submit_admin_request(
        {.operation = AdminOperation::kFinishRollback,
         .ids = {ids.begin(), ids.end()},
         .rollback_version = cluster_.get_map()->version},
        [this](const Result<AdminReply>&) { is_command_pending_ = false; });
  }
  begin_rollback(ids);
}

void BackupWorkload::begin_rollback(const std::vector<VolumeId>& volume_ids) {
  std::vector<SnapshotHandle> targets;
  for (const VolumeId id : volume_ids) {
    std::vector<SnapshotHandle> snapshots = cluster_.list_scheduled_snapshots();
    std::erase_if(snapshots, [&](const SnapshotHandle& snapshot) {
      return snapshot.volume.id != id ||
             !is_snapshot_durable(*cluster_.get_map(), id, snapshot.cut_version);
    });
    if (!snapshots.empty()) targets.push_back(random_.draw_element(snapshots));
  }
  SimulatedHost& host = random_.draw_element(cluster_.get_hosts());
  if (targets.empty() || !host.is_ready()) return;
  // Writes are in flight when the volumes close.
  for (int count = 0; count < 3; ++count) {
    cluster_.get_world().schedule(random_.draw_duration(100us, 10ms),
                                  [this] { workload_.schedule_requests(); });
  }
  rollbacks_.emplace_back(cluster_, host, std::move(targets));
}

// Whether each schedule has run since `time`, and no volume has more snapshots than it keeps.
bool BackupWorkload::are_schedules_current(Timestamp time) const {
  const MapPointer map = cluster_.get_map();
  return std::ranges::all_of(std::views::values(*map->schedules), [&](const Schedule& schedule) {
    return std::ranges::all_of(schedule.volume_ids, [&](VolumeId id) {
      const auto count =
          std::ranges::count_if(std::views::values(*map->snapshots), [&](const Snapshot& snapshot) {
            return snapshot.schedule_id == schedule.id && has_snapshot_volume(snapshot, id) &&
                   snapshot.state == SnapshotState::kDurable;
          });
      return map->find_live_volume(id) == nullptr ||
             (Timestamp(schedule.last_run_time) >= time && count <= schedule.keep_count);
    });
  });
}

void BackupWorkload::finish() {
  is_finishing_ = true;
  cluster_.poll_until("no volume is closed for a rollback", [&] {
    return !is_command_pending_ && !is_rolling_back() && list_closed_volumes().empty() &&
           !workload_.is_replacing_volume();
  });
  is_stopped_ = true;
  if (!cluster_.get_environment().options.may_fill_pool) {
    cluster_.poll_until("the schedules are current", [&, time = cluster_.get_world().get_time()] {
      return are_schedules_current(time);
    });
  }
  const MapPointer map = cluster_.get_map();
  for (const auto& [id, schedule] : *map->schedules) {
    cluster_.run_admin_request(
        {.operation = AdminOperation::kDeleteSchedule, .name = schedule.name});
  }
  const auto is_own = [](const Snapshot& snapshot) {
    return snapshot.schedule_id != 0 || snapshot.name.starts_with("rollback-");
  };
  cluster_.poll_until("the last snapshots are closed", [&] {
    return std::ranges::all_of(
        std::views::values(*cluster_.get_map()->snapshots),
        [&](const auto& entry) { return is_closed(entry) || !is_own(entry); });
  });
  for (const SnapshotHandle& snapshot : cluster_.list_scheduled_snapshots()) {
    if (!snapshot.volume.is_deleted()) cluster_.read_back(snapshot);
  }
  const MapPointer final_map = cluster_.get_map();
  for (const auto& [id, snapshot] : *final_map->snapshots) {
    for (const VolumeId volume_id : snapshot.volume_ids) {
      const Volume* volume = final_map->find_live_volume(volume_id);
      if (volume == nullptr || !is_own(snapshot)) continue;
      cluster_.delete_snapshot({*volume, snapshot.name, id, snapshot.cut_version});
    }
  }
  cluster_.refresh_host_maps();
}

}  // namespace symblock::simulation
