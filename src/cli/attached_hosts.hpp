// Finds the hosts that have a volume with an unaccepted loss open.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cli/cluster_connection.hpp"

namespace symblock {

struct AttachedHosts {
  std::set<std::string> names;
  std::set<std::string> pre_loss_names;  // Those that opened the volume before its newest loss.
};

// Returns an entry for each of `volume_ids` that is attached. With `awaits_detachment`, it waits
// for as long as the report of a host that has detached or crashed may remain.
std::map<VolumeId, AttachedHosts> fetch_attached_hosts(ClusterConnection& connection,
                                                       const std::set<VolumeId>& volume_ids,
                                                       bool awaits_detachment);

}  // namespace symblock
