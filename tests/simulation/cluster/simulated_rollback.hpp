// One attempt of `volume rollback`, whose requests use the session of a host. Before it reopens the
// volumes, it compares them with their snapshots, and records those reads in the history.
#pragma once

#include <optional>
#include <vector>

#include "client/range_copier.hpp"
#include "simulation/cluster/simulated_cluster.hpp"

namespace symblock::simulation {

class SimulatedRollback final : private CompletionHandler {
 public:
  // Starts at once. `host` is ready, and `targets` are durable. The world must not run after its
  // destruction.
  SimulatedRollback(SimulatedCluster& cluster, SimulatedHost& host,
                    std::vector<SnapshotHandle> targets);

  // Whether it has reopened the volumes, has failed, or has lost its host.
  [[nodiscard]] bool has_ended() const;
  [[nodiscard]] bool has_succeeded() const { return has_succeeded_; }

 private:
  [[nodiscard]] bool has_host() const;
  [[nodiscard]] AdminRequest make_discarded_command(AdminOperation operation) const;
  // Each ends the attempt instead of calling `next` after an error.
  void submit_command(AdminRequest request, std::function<void(const AdminReply&)> next);
  void run_on_host(MapVersion map_version, std::function<void()> next);

  void flush_discarded_snapshot(SnapshotId id);
  void query_changes();
  void handle_completion(BlockRequest& request, int error) override;
  void copy_changes();
  void compare_volumes();
  void finish_comparison();

  SimulatedCluster& cluster_;
  SimulatedHost& host_;
  const SessionId session_id_;
  const std::vector<SnapshotHandle> targets_;
  Snapshot discarded_;
  MapVersion rollback_version_ = 0;
  std::vector<CopyJob> jobs_;
  RequestPointer query_;
  std::optional<RangeCopier> copier_;
  std::vector<RequestPointer> reads_;  // Pairs of a volume's and its snapshot's.
  size_t pending_read_count_ = 0;
  bool is_command_pending_ = false;
  bool has_failed_ = false;
  bool has_succeeded_ = false;
};

}  // namespace symblock::simulation
