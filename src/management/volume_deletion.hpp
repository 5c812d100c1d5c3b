// Deletes volumes, with one guard each for their data, their snapshots and their clients.
#pragma once

#include <string>
#include <vector>

#include "management/cluster_connection.hpp"

namespace symblock {

struct VolumeDeletion {
  std::vector<std::string> names;
  bool accept_data_loss = false;    // Even if a volume holds data, or may.
  bool detaches = false;            // Even if a volume is attached, or may be. Erases its marks.
  bool includes_snapshots = false;  // Even if a volume has snapshots, unless one is held.
  bool purges = false;              // At once, so that it cannot be undeleted.
};

// Deletes all or none. Throws GuardError or CommandError.
void delete_volumes(ClusterConnection& connection, const VolumeDeletion& deletion);

}  // namespace symblock
