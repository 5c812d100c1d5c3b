// Replicates a schedule's snapshots from one cluster to another. Each method throws CommandError.
#pragma once

#include <functional>
#include <memory>

#include "management/replication_round.hpp"

namespace symblock {

class Replicator {
 public:
  // Each round's result is described as by run_replication_round.
  using RoundHandler = std::function<void(const Json&)>;

  Replicator(ClusterConnection& source, const ClientConfig& target_config,
             ReplicationOptions replication);

  Json run_once();
  // Runs a round for each new snapshot, and repeats those that fail. Ends only with an error that
  // needs an administrator's decision.
  [[noreturn]] void run_continuously(const RoundHandler& handle_round);

 private:
  // Replaces both connections, and their maps.
  void connect_clusters();
  // Returns the ID of the schedule's newest snapshot, or 0.
  SnapshotId fetch_newest_id();
  void wait_for_other_round(const SupersededError& error, Duration timeout);
  void run_reactor_for(Duration duration);

  ClusterConnection& command_connection_;  // Has the source's configuration, and the reactor.
  ClientConfig target_config_;
  std::unique_ptr<ClusterConnection> source_;
  std::unique_ptr<ClusterConnection> target_;
  ReplicationOptions replication_;
};

}  // namespace symblock
