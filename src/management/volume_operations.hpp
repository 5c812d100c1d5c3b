// Queries and changes of volumes, except their deletion and recovery. All throw CommandError.
#pragma once

#include <string>

#include "management/cluster_connection.hpp"
#include "management/description.hpp"
#include "management/name_selection.hpp"

namespace symblock {

// A host sees only the volumes that are granted to it. Unless `host_name` is empty, the result has
// only that host's.
Json::array_t describe_volumes(ClusterConnection& connection, const NameSelection& selection = {},
                               const std::string& host_name = {});
Json describe_volume(ClusterConnection& connection, const std::string& name);
// Returns the slice and the nodes that hold the byte `offset` of the volume.
Json describe_location(ClusterConnection& connection, const std::string& name, uint64_t offset);

// `request` is a kCreateVolumes, a kCloneVolumes, a kRenameVolume or a kUndeleteVolume.
void apply_naming_change(ClusterConnection& connection, const AdminRequest& request);

// What is unset keeps its value.
struct VolumeChange {
  std::vector<std::string> names;
  std::optional<WritePolicy> policy;
  LimitChange limits;
};

// Checks the limits first, and then sets them before the policy, which waits without a timeout.
void change_volumes(ClusterConnection& connection, const VolumeChange& change);

struct VolumeGrowth {
  std::string name;
  uint64_t size = 0;
  bool allows_large_growth = false;  // To 100 times the size and 1 TiB, or more.
};

void grow_volume(ClusterConnection& connection, const VolumeGrowth& growth);

}  // namespace symblock
