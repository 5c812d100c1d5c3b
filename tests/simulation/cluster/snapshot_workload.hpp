// Creates, reads, clones and deletes group snapshots of a RandomWorkload's volumes.
#pragma once

#include <string>
#include <vector>

#include "simulation/cluster/random_workload.hpp"

namespace symblock::simulation {

class SnapshotWorkload {
 public:
  // The most snapshots that one volume has at a time.
  static constexpr size_t kMaxSnapshotCount = 3;

  // Starts at once. The world must not run after its destruction.
  SnapshotWorkload(SimulatedCluster& cluster, RandomWorkload& workload);

  // Ends the random commands and reads, and waits for the pending command.
  void stop();
  // Makes every snapshot durable, and reads all that was ever written to its volumes.
  void read_back();
  // Deletes every snapshot. Without clones, waits until the pool has freed their space.
  void delete_snapshots();
  // Then purges every clone, and waits until the pool has freed the space of all ancestors.
  void delete_clones();

 private:
  // Returns the snapshots whose creation has succeeded, and that the map still has.
  [[nodiscard]] std::vector<SnapshotHandle> list_snapshots() const;
  void schedule_command();
  void submit_command();
  void create_snapshot();
  // Continues for up to `count` writes, until the creation of the snapshot `name_number` has ended.
  void submit_dependent_write(uint64_t name_number, int count);
  void schedule_read();
  void schedule_clone();

  SimulatedCluster& cluster_;
  RandomWorkload& workload_;
  Random& random_;
  std::vector<SnapshotHandle> snapshots_;
  uint64_t name_count_ = 0;
  uint64_t clone_count_ = 0;
  bool is_command_pending_ = false;
  bool is_stopped_ = false;

  const Duration max_command_delay_ = random_.draw_value<Duration>({10ms, 100ms, 500ms});
  // Without flushes, blocks stay preserved in the caches until their destage by age.
  const double flush_probability_ = random_.draw_value({0.0, 0.3, 0.8});
};

}  // namespace symblock::simulation
