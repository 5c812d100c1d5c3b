#include "management/schedule_operations.hpp"

#include <map>

#include "base/units.hpp"
#include "base/wall_clock.hpp"
#include "management/command_error.hpp"
#include "map/schedule_runs.hpp"
#include "map/snapshot_table.hpp"
#include "map/volume_replication.hpp"

namespace symblock {
namespace {

AdminRequest make_schedule_request(AdminOperation operation, const ScheduleChange& change) {
  return {.operation = operation,
          .name = change.name,
          .names = change.volume_names,
          .creation_time = read_wall_clock(),
          .schedule = change.options};
}

Json describe_schedule(const ClusterMap& map, const Schedule& schedule, size_t snapshot_count) {
  std::vector<std::string> volume_names;
  for (const VolumeId id : schedule.volume_ids) {
    if (const Volume* volume = map.find_live_volume(id)) volume_names.push_back(volume->name);
  }
  std::ranges::sort(volume_names);
  const uint64_t time = read_wall_clock();
  const std::optional<uint64_t> lag = get_replication_lag_seconds(schedule, time);
  return {{"name", schedule.name},
          {"id", schedule.id},
          {"interval", format_duration(std::chrono::seconds(schedule.interval_seconds))},
          {"interval_seconds", schedule.interval_seconds},
          {"keep_count", schedule.keep_count},
          {"when_full", kFullPoolActionNames.at(static_cast<size_t>(schedule.full_pool_action))},
          {"volumes", volume_names},
          {"volume_count", volume_names.size()},
          {"snapshot_count", snapshot_count},
          {"last_run_time",
           schedule.last_run_time != 0 ? Json(format_wall_time(schedule.last_run_time)) : Json()},
          {"next_run_time", format_wall_time(get_next_run_time(schedule, time))},
          {"is_behind", is_schedule_behind(map, schedule, time)},
          {"skipped_volume_count", schedule.skipped_volume_count},
          {"replication_lag_seconds", lag ? Json(*lag) : Json()}};
}

}  // namespace

void create_schedule(ClusterConnection& connection, const ScheduleChange& change) {
  connection.require_administrator();
  const MapPointer map = connection.fetch_confirmed_map();
  AdminRequest request = make_schedule_request(AdminOperation::kCreateSchedule, change);
  for (const std::string& name : change.volume_names) {
    request.ids.push_back(require_volume(*map, name).id);
  }
  connection.apply_change(request);
}

void change_schedule(ClusterConnection& connection, const ScheduleChange& change) {
  connection.apply_change(make_schedule_request(AdminOperation::kSetSchedule, change));
}

void delete_named_schedule(ClusterConnection& connection, const std::string& name) {
  connection.apply_change({.operation = AdminOperation::kDeleteSchedule, .name = name});
}

Json describe_schedules(ClusterConnection& connection) {
  connection.require_administrator();
  const MapPointer map = connection.fetch_map();
  std::map<ScheduleId, size_t> snapshot_counts;
  for (const auto& [id, snapshot] : *map->snapshots) {
    snapshot_counts[snapshot.schedule_id] += is_closed(snapshot) ? 1 : 0;
  }
  Json::array_t rows;
  for (const auto& [id, schedule] : *map->schedules) {
    rows.push_back(describe_schedule(*map, schedule, snapshot_counts[id]));
  }
  return sort_by_name(std::move(rows));
}

void add_schedule_risks(const ClusterMap& map, RiskList& risks) {
  const uint64_t time = read_wall_clock();
  std::vector<std::string> behind_names;
  std::vector<std::string> incomplete_names;
  std::vector<std::string> lagging_names;
  for (const auto& [id, schedule] : *map.schedules) {
    if (is_schedule_behind(map, schedule, time)) behind_names.push_back(schedule.name);
    if (schedule.skipped_volume_count != 0) incomplete_names.push_back(schedule.name);
    if (is_replication_lagging(schedule, time)) lagging_names.push_back(schedule.name);
  }
  if (!lagging_names.empty()) {
    risks.add_risk(Health::kOk, fmt::format("The replication of schedules lags: {}. See the "
                                            "output of 'symblock replicate'.",
                                            format_name_list(lagging_names)));
  }
  if (!behind_names.empty()) {
    risks.add_risk(
        Health::kOk,
        fmt::format("Schedules are behind: {}. A run waits while the pool is full, a "
                    "slice is offline, or none of its volumes can have another snapshot.",
                    format_name_list(behind_names)));
  }
  if (!incomplete_names.empty()) {
    risks.add_risk(Health::kOk,
                   fmt::format("Schedules have skipped volumes in their last run: {}. Those had "
                               "lost data, were closed, or had {} snapshots.",
                               format_name_list(incomplete_names), kMaxVolumeSnapshotCount));
  }
}

}  // namespace symblock
