// One round of replication (map/volume_replication.hpp). It keeps no state outside the two maps, so
// the next round continues after an interruption at any point.
#pragma once

#include "management/cluster_connection.hpp"
#include "management/command_error.hpp"
#include "management/replication_plan.hpp"

namespace symblock {

// Another process has begun a newer round.
class SupersededError : public CommandError {
 public:
  explicit SupersededError(const Volume& volume)
      : CommandError(ECANCELED, "another process has begun to replicate volume '{}'", volume.name),
        volume_id_(volume.id),
        cut_version_(volume.rollback_cut_version) {}

  [[nodiscard]] bool has_round_ended(const ClusterMap& target_map) const {
    const Volume* volume = target_map.find_live_volume(volume_id_);
    return volume == nullptr || volume->rollback_cut_version != cut_version_;
  }

 private:
  VolumeId volume_id_;
  MapVersion cut_version_;
};

// Accepts no stale map, unlike ClusterConnection::fetch_map. Its CommandError names `side`.
MapPointer fetch_current_map(ClusterConnection& connection, std::string_view side);

// The connections share a reactor. Returns a description of the target's group. Throws
// CommandError.
Json run_replication_round(ClusterConnection& source, ClusterConnection& target,
                           const ReplicationOptions& replication);

}  // namespace symblock
