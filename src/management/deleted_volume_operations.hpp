// Lists, undeletes and purges deleted volumes. All throw CommandError.
#pragma once

#include <string>
#include <vector>

#include "management/cluster_connection.hpp"
#include "management/description.hpp"

namespace symblock {

// In the order of their deletion.
Json describe_deleted_volumes(ClusterConnection& connection);

struct VolumeUndeletion {
  std::string name;
  std::string new_name;  // Empty keeps `name`.
  VolumeId id = 0;       // 0 stands for the last deleted volume of that name.
};

void undelete_volume(ClusterConnection& connection, const VolumeUndeletion& undeletion);

struct VolumePurge {
  std::vector<std::string> names;
  VolumeId id = 0;            // If not 0, selects one of the deleted volumes of a single name.
  bool includes_all = false;  // A name may stand for several deleted volumes.
};

void purge_volumes(ClusterConnection& connection, const VolumePurge& purge);

}  // namespace symblock
