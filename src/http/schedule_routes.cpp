#include <set>

#include "http/paging.hpp"
#include "management/schedule_operations.hpp"
#include "map/schedule_transitions.hpp"

namespace symblock {
namespace {

ScheduleChange make_schedule_change(const ApiCall& call, const char* volumes_name) {
  ScheduleChange change{.name = call.get_string("name"),
                        .volume_names = call.get_strings(volumes_name)};
  change.options.interval_seconds = call.find_argument<uint32_t>("interval_seconds");
  change.options.keep_count = call.find_argument<uint32_t>("keep_count");
  change.options.full_pool_action =
      call.find_choice<FullPoolAction>("when_full", kFullPoolActionNames);
  change.options.removed_names = call.get_strings("remove");
  return change;
}

bool has_equal_schedule(const ClusterMap& map, const ScheduleChange& change) {
  std::set<VolumeId> volume_ids;
  for (const std::string& name : change.volume_names) {
    const Volume* volume = map.find_volume(name);
    volume_ids.insert(volume != nullptr ? volume->id : 0);
  }
  const ScheduleOptions& options = change.options;
  return std::ranges::any_of(std::views::values(*map.schedules), [&](const Schedule& schedule) {
    return schedule.name == change.name && schedule.interval_seconds == options.interval_seconds &&
           schedule.keep_count == options.keep_count &&
           schedule.full_pool_action == options.full_pool_action.value_or(FullPoolAction::kKeep) &&
           std::ranges::equal(schedule.volume_ids, volume_ids);
  });
}

Json handle_schedule_creation(ApiCall& call) {
  const ScheduleChange change = make_schedule_change(call, "volumes");
  call.create_or_match([&] { create_schedule(call.connection, change); },
                       [&] { return has_equal_schedule(*call.connection.get_map(), change); });
  return {{"name", change.name}};
}

}  // namespace

void add_schedule_routes(ApiRoutes& routes) {
  using enum AdminRole;
  using enum ParameterType;
  using enum ResponseKind;
  const ApiParameter name{"name", kString, "The schedule", true};
  const ApiParameter id = make_expected_id_parameter(ObjectKind::kSchedule);
  const auto make_interval = [](bool is_required) -> ApiParameter {
    return {"interval_seconds", kInteger, "The time between snapshots",
            is_required,        1,        kMaxScheduleIntervalSeconds};
  };
  const auto make_keep_count = [](bool is_required) -> ApiParameter {
    return {"keep_count", kInteger, "The snapshots that each volume keeps",
            is_required,  1,        kMaxScheduleKeepCount};
  };
  const ApiParameter action = make_choice_parameter(
      "when_full", "What happens to its snapshots when the pool fills", kFullPoolActionNames);
  // clang-format off
  routes.insert(routes.end(), {
      {"GET", "/v1/schedules", "listSchedules", "List schedules", kViewer, kPage,
       add_name_page_parameters({}),
       [](ApiCall& call) { return select_page(call, describe_schedules(call.connection)); }},
      {"POST", "/v1/schedules", "createSchedule", "Take a group snapshot of volumes at intervals",
       kOperator, kCreation,
       {name, {"volumes", kStrings, "Its volumes", true}, make_interval(true),
        make_keep_count(true), action},
       handle_schedule_creation},
      {"PATCH", "/v1/schedules/{name}", "changeSchedule", "Change a schedule", kOperator, kObject,
       {name, id, {"add", kStrings, "Volumes to add"}, {"remove", kStrings, "Volumes to remove"},
        make_interval(false), make_keep_count(false), action},
       [](ApiCall& call) {
         change_schedule(call.connection, make_schedule_change(call, "add"));
         return call.describe_change();
       }},
      {"DELETE", "/v1/schedules/{name}", "deleteSchedule",
       "Delete a schedule, and keep its snapshots", kOperator, kObject, {name, id},
       [](ApiCall& call) {
         delete_named_schedule(call.connection, call.get_string("name"));
         return call.describe_change();
       }}});
  // clang-format on
}

}  // namespace symblock
