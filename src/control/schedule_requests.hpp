// Executes the admin requests that change schedules.
#pragma once

#include "admin/admin_messages.hpp"
#include "map/map_editor.hpp"

namespace symblock {

// The operation is kCreateSchedule, kSetSchedule or kDeleteSchedule.
Result<void> execute_schedule_request(MapEditor& editor, const AdminEnvelope& envelope);

}  // namespace symblock
