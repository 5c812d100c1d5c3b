#include "map/schedule_runs.hpp"

#include <fmt/chrono.h>

#include <map>
#include <set>

#include "base/test_hooks.hpp"
#include "map/attachments.hpp"
#include "map/cut_transitions.hpp"
#include "map/data_loss.hpp"
#include "map/snapshot_table.hpp"
#include "map/volume_replication.hpp"

namespace symblock {
namespace {

constexpr uint64_t kSecond = std::nano::den;
constexpr uint32_t kSweepsPerRetentionPeriod = 8;

std::string format_run_name(const Schedule& schedule, uint64_t time) {
  return fmt::format("{}-{:%Y%m%dT%H%M%SZ}", schedule.name,
                     fmt::gmtime(static_cast<std::time_t>(time / kSecond)));
}

bool has_live_volume(const ClusterMap& map, const Schedule& schedule) {
  return std::ranges::any_of(schedule.volume_ids,
                             [&](VolumeId id) { return map.find_live_volume(id) != nullptr; });
}

// Ordered by how long they have been due.
std::vector<const Schedule*> list_due_schedules(const ClusterMap& map, uint64_t time) {
  const auto get_due_time = [time](const Schedule* schedule) {
    return get_next_run_time(*schedule, time);
  };
  std::vector<const Schedule*> schedules;
  for (const auto& [id, schedule] : *map.schedules) {
    if (get_due_time(&schedule) <= time && has_live_volume(map, schedule)) {
      schedules.push_back(&schedule);
    }
  }
  std::ranges::stable_sort(schedules, {}, get_due_time);
  return schedules;
}

// What the existing snapshots leave for new ones.
class SnapshotCapacity {
 public:
  explicit SnapshotCapacity(const ClusterMap& map) : map_(map) {
    for (const auto& [id, snapshot] : *map.snapshots) {
      add_snapshot(snapshot);
      if (snapshot.cut_version != 0) continue;
      for (const VolumeId volume_id : snapshot.volume_ids) ++uncut_counts_[volume_id];
    }
  }

  [[nodiscard]] bool accepts_volume(VolumeId id) const {
    const Volume* volume = map_.find_live_volume(id);
    const auto uncut = uncut_counts_.find(id);
    return volume != nullptr && volume->seal_version == 0 &&
           (volume->rollback_version == 0 || !is_rule_enabled("map.schedule_skips_rollback")) &&
           !has_unaccepted_loss(map_, *volume) &&
           map_.get_cuts(id).size() + (uncut != uncut_counts_.end() ? uncut->second : 0) <
               kMaxVolumeSnapshotCount;
  }

  [[nodiscard]] bool accepts_snapshot(const Snapshot& snapshot) const {
    return !names_.contains(snapshot.name) && group_count_ < kMaxSnapshotCount &&
           member_count_ + snapshot.volume_ids.size() <= kMaxSnapshotMemberCount;
  }

  void add_snapshot(const Snapshot& snapshot) {
    names_.insert(snapshot.name);
    ++group_count_;
    member_count_ += snapshot.volume_ids.size();
  }

 private:
  const ClusterMap& map_;
  std::set<std::string> names_;
  std::map<VolumeId, size_t> uncut_counts_;
  size_t group_count_ = 0;
  size_t member_count_ = 0;
};

// `snapshots` are the schedule's closed ones, oldest first. Returns copies of those that have
// expired for some volume, without those volumes, newest first.
std::vector<Snapshot> reduce_expired_snapshots(const Schedule& schedule, uint32_t keep_count,
                                               std::span<const Snapshot* const> snapshots,
                                               const std::set<VolumeId>& used_ids) {
  struct Successors {
    uint32_t count = 0;
    bool has_durable = !is_rule_enabled("map.expire_after_durable_successor");
  };
  std::vector<Snapshot> reduced_snapshots;
  if (snapshots.size() <= keep_count) return reduced_snapshots;
  std::vector<Successors> volume_successors(schedule.volume_ids.size());
  for (const Snapshot* snapshot : snapshots | std::views::reverse) {
    std::vector<VolumeId> expired_ids;
    auto member = schedule.volume_ids.begin();
    for (const VolumeId id : snapshot->volume_ids) {
      while (member != schedule.volume_ids.end() && *member < id) ++member;
      if (member == schedule.volume_ids.end() || *member != id) continue;
      Successors& successors = volume_successors[member - schedule.volume_ids.begin()];
      if (successors.count++ >= keep_count && successors.has_durable &&
          !std::ranges::binary_search(snapshot->held_volume_ids, id) &&
          !used_ids.contains(make_snapshot_volume_id(id, snapshot->cut_version))) {
        expired_ids.push_back(id);
      }
      successors.has_durable |= snapshot->state == SnapshotState::kDurable;
    }
    if (expired_ids.empty()) continue;
    std::erase_if(reduced_snapshots.emplace_back(*snapshot).volume_ids,
                  [&](VolumeId id) { return std::ranges::binary_search(expired_ids, id); });
  }
  return reduced_snapshots;
}

}  // namespace

uint64_t get_next_run_time(const Schedule& schedule, uint64_t time) {
  if (schedule.last_run_time == 0) return std::min(schedule.creation_time, time);
  const uint64_t interval = schedule.interval_seconds * kSecond;
  if (schedule.last_run_time > time + kMaxClockSkew) return time / interval * interval;
  return (schedule.last_run_time / interval + 1) * interval;
}

bool is_schedule_behind(const ClusterMap& map, const Schedule& schedule, uint64_t time) {
  const uint64_t max_delay = std::clamp(schedule.interval_seconds, 10U, 300U) * kSecond;
  return get_next_run_time(schedule, time) + max_delay < time && !map.settings.is_stopping &&
         has_live_volume(map, schedule);
}

bool can_begin_runs(const ClusterMap& map, uint64_t time) {
  const auto is_running = [](const Snapshot& snapshot) {
    return snapshot.schedule_id != 0 && !is_closed(snapshot) &&
           is_rule_enabled("map.await_scheduled_snapshot");
  };
  return !map.settings.is_stopping && !list_due_schedules(map, time).empty() &&
         std::ranges::none_of(std::views::values(*map.snapshots), is_running) &&
         are_all_slices_served(map);
}

void begin_runs(MapEditor& editor, uint64_t time) {
  const ClusterMap& map = editor.get_map();
  if (!can_begin_runs(map, time)) return;
  SnapshotCapacity capacity(map);
  std::set<VolumeId> cut_ids;
  std::vector<Snapshot> snapshots;
  for (const Schedule* schedule : list_due_schedules(map, time)) {
    Snapshot snapshot{.name = format_run_name(*schedule, time),
                      .creation_time = time,
                      .prepare_version = map.version,
                      .schedule_id = schedule->id};
    std::ranges::copy_if(schedule->volume_ids, std::back_inserter(snapshot.volume_ids),
                         [&](VolumeId id) { return capacity.accepts_volume(id); });
    if (snapshot.volume_ids.empty() || !capacity.accepts_snapshot(snapshot) ||
        std::ranges::any_of(snapshot.volume_ids,
                            [&](VolumeId id) { return cut_ids.contains(id); })) {
      continue;
    }
    record_probe("map.schedule_run_begun");
    cut_ids.insert(snapshot.volume_ids.begin(), snapshot.volume_ids.end());
    snapshot.id = snapshot.first_id = editor.edit_settings().next_snapshot_id++;
    capacity.add_snapshot(snapshot);
    snapshots.push_back(std::move(snapshot));
  }
  editor.replace_snapshots(snapshots);
}

void record_run(MapEditor& editor, const Snapshot& snapshot) {
  const ClusterMap& map = editor.get_map();
  const Schedule* known = map.schedules->find_value(snapshot.schedule_id);
  if (known == nullptr) return;
  Schedule schedule = *known;
  std::erase_if(schedule.volume_ids, [&](VolumeId id) { return map.find_volume(id) == nullptr; });
  schedule.last_run_time = snapshot.creation_time;
  // A volume that was added during the run has not been skipped.
  schedule.skipped_volume_count =
      schedule.change_version > snapshot.prepare_version
          ? 0
          : std::ranges::count_if(schedule.volume_ids, [&](VolumeId id) {
              return !has_snapshot_volume(snapshot, id) && map.find_live_volume(id) != nullptr;
            });
  editor.put_schedule(schedule);
}

std::set<VolumeId> list_snapshots_in_use(const ClusterMap& map,
                                         std::span<const VolumeId> open_ids) {
  std::set<VolumeId> ids = list_snapshots_held_for_replication(map);
  ids.insert(open_ids.begin(), open_ids.end());
  for (const auto& [id, attachment] : *map.attachments) {
    if (attachment.cut_version == 0 || is_interrupted(map, attachment)) continue;
    ids.insert(make_snapshot_volume_id(attachment.volume_id, attachment.cut_version));
  }
  for (const auto& [id, volume] : *map.volumes) {
    if (volume.rollback_version == 0 || !is_rule_enabled("map.rollback_holds_snapshot")) continue;
    ids.insert(make_snapshot_volume_id(id, volume.rollback_cut_version));
  }
  return ids;
}

void expire_snapshots(MapEditor& editor, PoolPressure pressure,
                      std::span<const VolumeId> open_ids) {
  const ClusterMap& map = editor.get_map();
  std::map<ScheduleId, std::vector<const Snapshot*>> snapshots;
  for (const auto& [id, snapshot] : *map.snapshots) {
    if (is_closed(snapshot)) snapshots[snapshot.schedule_id].push_back(&snapshot);
  }
  const std::set<VolumeId> used_ids = list_snapshots_in_use(map, open_ids);
  std::vector<Snapshot> reduced_snapshots;
  std::vector<Schedule> schedules;
  for (const auto& [id, schedule] : *map.schedules) {
    std::vector<Snapshot> reduced =
        reduce_expired_snapshots(schedule, schedule.keep_count, snapshots[id], used_ids);
    if (reduced.empty() && pressure == PoolPressure::kCritical &&
        schedule.full_pool_action == FullPoolAction::kDeleteOldest) {
      reduced = reduce_expired_snapshots(schedule, 1, snapshots[id], used_ids);
      if (!reduced.empty()) reduced.erase(reduced.begin(), reduced.end() - 1);
    }
    if (reduced.empty() && (pressure == PoolPressure::kLow || schedule.unpruned_count == 0)) {
      continue;
    }
    record_probe("map.snapshot_expired");
    schedules.emplace_back(schedule).unpruned_count += reduced.size();
    std::ranges::move(reduced, std::back_inserter(reduced_snapshots));
  }
  editor.replace_snapshots(reduced_snapshots);
  for (Schedule& schedule : schedules) {
    if (pressure != PoolPressure::kLow ||
        schedule.unpruned_count * kSweepsPerRetentionPeriod >= schedule.keep_count) {
      prune_expired_snapshots(editor, schedule);
    }
    editor.put_schedule(schedule);
  }
}

void prune_expired_snapshots(MapEditor& editor, Schedule& schedule) {
  if (std::exchange(schedule.unpruned_count, 0) == 0) return;
  std::set<VolumeId> ids(schedule.volume_ids.begin(), schedule.volume_ids.end());
  std::erase_if(ids, [&](VolumeId id) { return editor.get_map().find_volume(id) == nullptr; });
  raise_prune_versions(editor, ids);
}

}  // namespace symblock
