// Rolls volumes back to snapshots (map/volume_rollback.hpp). Each throws CommandError.
#pragma once

#include <string>
#include <vector>

#include "management/cluster_connection.hpp"
#include "management/risk_list.hpp"

namespace symblock {

struct VolumeRollback {
  std::vector<std::string> names;  // VOLUME@NAME, or for reopen_volumes only VOLUME.
  bool accept_data_loss = false;
  bool detaches = false;  // Rolls them back even if they are attached. Erases their marks.
};

// The volumes stay closed if it fails after its guards, or is interrupted.
void roll_back_volumes(ClusterConnection& connection, const VolumeRollback& rollback);
// Gives up their unfinished rollback. Ignores the volumes that are open.
void reopen_volumes(ClusterConnection& connection, const VolumeRollback& rollback);

// Adds the volumes that a rollback has closed.
void add_rollback_risks(const ClusterMap& map, RiskList& risks);

}  // namespace symblock
