// The commands for schedules. Each throws CommandError.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "management/cluster_connection.hpp"
#include "management/description.hpp"
#include "management/risk_list.hpp"

namespace symblock {

// Indexed by FullPoolAction.
inline constexpr std::array kFullPoolActionNames{"keep", "delete-oldest"};

struct ScheduleChange {
  std::string name;
  std::vector<std::string> volume_names;  // Those to add.
  ScheduleOptions options;
};

void create_schedule(ClusterConnection& connection, const ScheduleChange& change);
void change_schedule(ClusterConnection& connection, const ScheduleChange& change);
void delete_named_schedule(ClusterConnection& connection, const std::string& name);
// Ordered by name.
Json describe_schedules(ClusterConnection& connection);

// Adds the schedules that are behind or skip volumes.
void add_schedule_risks(const ClusterMap& map, RiskList& risks);

}  // namespace symblock
