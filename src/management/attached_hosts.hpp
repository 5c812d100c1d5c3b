// Finds the hosts that have reported volumes as open, or have them as NVMe namespaces.
#pragma once

#include <map>
#include <set>
#include <string>

#include "management/cluster_connection.hpp"

namespace symblock {

struct AttachedHosts {
  std::set<std::string> names;
  std::set<std::string> pre_loss_names;  // Those that opened the volume before its newest loss.
};

struct HostReports {
  std::map<VolumeId, AttachedHosts> attached_hosts;  // A snapshot has its OpenVolume::volume_id.
  Result<void> completeness;       // An error if the report of an attached host may be missing.
  std::set<WriterId> library_ids;  // As in OpenVolumePage.
};

HostReports fetch_host_reports(ClusterConnection& connection);

}  // namespace symblock
