// Schedules snapshots of a RandomWorkload's volumes, reads them, and rolls back to them.
#pragma once

#include <list>

#include "simulation/cluster/random_workload.hpp"
#include "simulation/cluster/simulated_rollback.hpp"

namespace symblock::simulation {

class BackupWorkload {
 public:
  // Starts at once. The world must not run after its destruction.
  BackupWorkload(SimulatedCluster& cluster, RandomWorkload& workload);

  // The faults have ended. Waits until no volume is closed and the schedules have caught up, and
  // then reads and deletes their snapshots.
  void finish();

 private:
  void schedule_step();
  void add_new_volumes();
  void continue_rollbacks();
  void begin_rollback(const std::vector<VolumeId>& volume_ids);
  [[nodiscard]] std::vector<VolumeId> list_closed_volumes() const;
  [[nodiscard]] bool is_rolling_back() const;
  [[nodiscard]] bool are_schedules_current(Timestamp time) const;

  SimulatedCluster& cluster_;
  RandomWorkload& workload_;
  Random& random_;
  std::list<SimulatedRollback> rollbacks_;
  int attempt_count_ = 0;  // Since the volumes were last open.
  bool is_command_pending_ = false;
  bool is_finishing_ = false;
  bool is_stopped_ = false;

  const double rollback_probability_ = random_.draw_value({0.02, 0.1, 0.3});
};

}  // namespace symblock::simulation
