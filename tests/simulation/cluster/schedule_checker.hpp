// Checks the runs and the expirations of schedules in each map version, without the product's code.
#pragma once

#include <map>
#include <set>

#include "simulation/cluster/environment.hpp"

namespace symblock::simulation {

class ScheduleChecker {
 public:
  explicit ScheduleChecker(Environment& environment) : environment_(environment) {}

  // Reports a second run of a schedule in one interval.
  void check_runs(const ClusterMap& previous, const ClusterMap& map);
  // Whether the volume's schedule could let its snapshot with that cut expire in `map`.
  [[nodiscard]] static bool may_expire(const ClusterMap& map, const ClusterMap& previous,
                                       VolumeId volume_id, MapVersion cut_version);
  // Returns the intervals in which the schedule has run, counted from the epoch.
  [[nodiscard]] const std::set<uint64_t>& get_intervals(ScheduleId id) { return intervals_[id]; }

 private:
  Environment& environment_;
  std::map<ScheduleId, std::set<uint64_t>> intervals_;
};

}  // namespace symblock::simulation
