#include "map/schedule_transitions.hpp"

#include <cerrno>
#include <map>
#include <set>

#include "map/catalog_transitions.hpp"
#include "map/map_check.hpp"
#include "map/schedule_runs.hpp"
#include "map/snapshot_table.hpp"

namespace symblock {
namespace {

Result<void> check_schedule(const Schedule& schedule) {
  if (schedule.name.size() > kMaxScheduleNameSize) {
    return make_error(ENAMETOOLONG, "schedule name {:?}... has {} bytes, and the limit is {}",
                      schedule.name.substr(0, 32), schedule.name.size(), kMaxScheduleNameSize);
  }
  if (schedule.interval_seconds == 0 || schedule.interval_seconds > kMaxScheduleIntervalSeconds) {
    return make_error(EINVAL, "schedule {:?} has an interval of {} s, and the range is 1 to {}",
                      schedule.name, schedule.interval_seconds, kMaxScheduleIntervalSeconds);
  }
  if (schedule.keep_count == 0 || schedule.keep_count > kMaxScheduleKeepCount) {
    return make_error(EINVAL, "schedule {:?} keeps {} snapshots, and the range is 1 to {}",
                      schedule.name, schedule.keep_count, kMaxScheduleKeepCount);
  }
  const std::vector<VolumeId>& ids = schedule.volume_ids;
  if (schedule.full_pool_action > FullPoolAction::kDeleteOldest ||
      std::ranges::adjacent_find(ids, std::greater_equal()) != ids.end()) {
    return make_error(EINVAL, "schedule {:?} has an unknown action or unordered volume IDs",
                      schedule.name);
  }
  return check_name(schedule.name, "schedule");
}

// `schedule` replaces the one with its ID.
Result<void> check_schedule_limits(const ClusterMap& map, const Schedule& schedule) {
  std::vector<const Schedule*> schedules{&schedule};
  for (const auto& [id, other] : *map.schedules) {
    if (id == schedule.id) continue;
    if (other.name == schedule.name) {
      return make_error(EEXIST, "schedule {:?} already exists", schedule.name);
    }
    schedules.push_back(&other);
  }
  if (schedules.size() > kMaxScheduleCount) {
    return make_error(ENOSPC, "the cluster has {} schedules, which is the limit",
                      kMaxScheduleCount);
  }
  size_t group_count = 0;
  size_t member_count = 0;
  std::map<VolumeId, size_t> volume_counts;
  for (const Schedule* other : schedules) {
    group_count += other->keep_count + 1;
    for (const VolumeId id : other->volume_ids) {
      const Volume* volume = map.find_volume(id);
      if (volume == nullptr) continue;
      member_count += other->keep_count + 1;
      volume_counts[id] += other->keep_count + 1;
      if (volume_counts[id] <= kMaxVolumeSnapshotCount) continue;
      return make_error(ENOSPC,
                        "the schedules of volume {:?} would need {} snapshots, one more than each "
                        "keeps, and the limit is {}",
                        volume->name, volume_counts[id], kMaxVolumeSnapshotCount);
    }
  }
  if (group_count <= kMaxSnapshotCount && member_count <= kMaxSnapshotMemberCount) return {};
  return make_error(
      ENOSPC, "the schedules would need {} snapshots in {} groups, and the limits are {} and {}",
      member_count, group_count, kMaxSnapshotMemberCount, kMaxSnapshotCount);
}

Result<std::vector<VolumeId>> edit_volume_ids(const ClusterMap& map, const Schedule& schedule,
                                              std::span<const std::string> added_names,
                                              std::span<const std::string> removed_names) {
  std::set<VolumeId> ids(schedule.volume_ids.begin(), schedule.volume_ids.end());
  std::erase_if(ids, [&](VolumeId id) { return map.find_volume(id) == nullptr; });
  const auto added_volumes = get_volumes(map, added_names);
  if (!added_volumes) return tl::unexpected(added_volumes.error());
  const auto removed_volumes = get_volumes(map, removed_names);
  if (!removed_volumes) return tl::unexpected(removed_volumes.error());
  for (const Volume& volume : *removed_volumes) {
    if (ids.erase(volume.id) != 0) continue;
    return make_error(ENOENT, "schedule {:?} does not have volume {:?}", schedule.name,
                      volume.name);
  }
  for (const Volume& volume : *added_volumes) ids.insert(volume.id);
  return std::vector(ids.begin(), ids.end());
}

}  // namespace

Result<Schedule> get_schedule(const ClusterMap& map, std::string_view name) {
  for (const auto& [id, schedule] : *map.schedules) {
    if (schedule.name == name) return schedule;
  }
  return make_error(ENOENT, "schedule {:?} does not exist", name.substr(0, kMaxNameSize));
}

Result<void> store_schedule(MapEditor& editor, Schedule schedule,
                            std::span<const std::string> added_names,
                            std::span<const std::string> removed_names) {
  const ClusterMap& map = editor.get_map();
  auto volume_ids = edit_volume_ids(map, schedule, added_names, removed_names);
  if (!volume_ids) return tl::unexpected(volume_ids.error());
  Schedule previous = schedule;
  schedule.volume_ids = *std::move(volume_ids);
  return check_schedule(schedule)
      .and_then([&] { return check_schedule_limits(map, schedule); })
      .map([&] {
        prune_expired_snapshots(editor, previous);
        if (schedule.id == 0) schedule.id = editor.edit_settings().next_schedule_id++;
        schedule.unpruned_count = 0;
        schedule.change_version = map.version;
        editor.put_schedule(schedule);
      });
}

void delete_schedule(MapEditor& editor, Schedule schedule) {
  prune_expired_snapshots(editor, schedule);
  editor.erase_schedule(schedule.id);
}

Result<void> check_schedules(const ClusterMap& map, const ClusterMap* checked_map) {
  Result<void> result;
  map.schedules->for_each_change(
      find_table(checked_map, &ClusterMap::schedules), [&](ScheduleId id, const Schedule* entry) {
        if (!result || entry == nullptr) return;
        result = id != 0 && id < map.settings.next_schedule_id
                     ? check_schedule(*entry)
                     : make_error(EBADMSG, "the map has the unallocated schedule ID {}", id);
      });
  return result;
}

}  // namespace symblock
