#include "simulation/cluster/schedule_checker.hpp"

#include "map/snapshot_names.hpp"
#include "map/snapshot_table.hpp"

namespace symblock::simulation {

// No simulation changes the interval of a schedule.
void ScheduleChecker::check_runs(const ClusterMap& previous, const ClusterMap& map) {
  for (const auto& [id, snapshot] : *map.snapshots) {
    const Snapshot* earlier = previous.find_snapshot(id);
    const Schedule* schedule = map.schedules->find_value(snapshot.schedule_id);
    if (schedule == nullptr || !is_closed(snapshot) || earlier == nullptr || is_closed(*earlier)) {
      continue;
    }
    const uint64_t interval = snapshot.creation_time / std::nano::den / schedule->interval_seconds;
    if (!intervals_[schedule->id].insert(interval).second) {
      environment_.report_failure(
          "repeated run: version {} closes a second snapshot of interval {}", map.version,
          interval);
    }
  }
}

bool ScheduleChecker::may_expire(const ClusterMap& map, const ClusterMap& previous,
                                 VolumeId volume_id, MapVersion cut_version) {
  const VolumeSnapshot expired = find_snapshot(previous, volume_id, cut_version);
  if (expired.snapshot == nullptr || expired.is_held()) return false;
  const Volume* volume = map.find_volume(volume_id);
  if (volume != nullptr && volume->rollback_cut_version == cut_version) return false;
  // One version may have an expiration, and then a loss or a change of the schedule.
  return std::ranges::any_of(std::array{&previous, &map}, [&](const ClusterMap* version) {
    const Schedule* schedule = version->schedules->find_value(expired.snapshot->schedule_id);
    if (schedule == nullptr) return false;
    uint32_t newer_count = 0;
    bool has_durable = false;
    for (const auto& [id, snapshot] : *version->snapshots) {
      if (snapshot.schedule_id != schedule->id || !is_closed(snapshot) ||
          snapshot.cut_version <= cut_version || !has_snapshot_volume(snapshot, volume_id)) {
        continue;
      }
      ++newer_count;
      has_durable |= snapshot.state == SnapshotState::kDurable;
    }
    return has_durable && (newer_count >= schedule->keep_count ||
                           schedule->full_pool_action == FullPoolAction::kDeleteOldest);
  });
}

}  // namespace symblock::simulation
