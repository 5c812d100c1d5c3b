// Finds the hosts that have reported volumes as open.
#pragma once

#include <functional>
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
  std::map<VolumeId, AttachedHosts> attached_hosts;
  Result<void> completeness;       // An error if the report of an attached host may be missing.
  std::set<WriterId> library_ids;  // As in OpenVolumePage.
};

HostReports fetch_host_reports(ClusterConnection& connection);

// Repeats `check` while it fails with EBUSY, for as long as the report of a host that has detached
// or crashed may remain, or with the error of incomplete reports, for up to kAdminTimeout.
Result<void> wait_for_detachment(const std::function<Result<void>()>& check);

}  // namespace symblock
