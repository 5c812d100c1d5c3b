#include "control/schedule_requests.hpp"

#include <cerrno>

#include "map/schedule_transitions.hpp"

namespace symblock {

Result<void> execute_schedule_request(MapEditor& editor, const AdminEnvelope& envelope) {
  const AdminRequest& request = envelope.request;
  Result<Schedule> schedule =
      request.operation == AdminOperation::kCreateSchedule
          ? Schedule{.name = request.name, .creation_time = request.creation_time}
          : get_schedule(editor.get_map(), request.name);
  if (!schedule) return tl::unexpected(schedule.error());
  if (schedule->change_version > envelope.base_version) {
    return make_error(ESTALE,
                      "schedule {:?} was changed in map version {}, after the request was made in "
                      "version {}; repeat the command if it still applies",
                      schedule->name, schedule->change_version, envelope.base_version);
  }
  if (request.operation == AdminOperation::kDeleteSchedule) {
    delete_schedule(editor, *std::move(schedule));
    return {};
  }
  const ScheduleOptions& options = request.schedule;
  schedule->interval_seconds = options.interval_seconds.value_or(schedule->interval_seconds);
  schedule->keep_count = options.keep_count.value_or(schedule->keep_count);
  schedule->full_pool_action = options.full_pool_action.value_or(schedule->full_pool_action);
  if (options.ends_replication) schedule->replication_holds.clear();
  return store_schedule(editor, *std::move(schedule), request.names, options.removed_names);
}

}  // namespace symblock
