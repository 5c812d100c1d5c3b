// What the nodes, and not only the map, know of the volumes.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "management/cluster_connection.hpp"

namespace symblock {

struct VolumeUsage {
  // The data in the pool, without its second replica. Unset if no pool node has answered. What only
  // a volume's snapshots need is under get_history_key.
  std::optional<std::map<VolumeId, uint64_t>> used_bytes;
  std::map<VolumeId, std::set<std::string>> read_write_hosts;
  std::map<VolumeId, std::set<std::string>> read_only_hosts;
  // Those with an NBD connection or a library's handle. May lag by kOpenVolumeTimeout.
  std::map<VolumeId, std::set<std::string>> attached_hosts;
  // The share of the recent requests with kIoWasThrottled. Unset if the planner has not answered.
  std::optional<std::map<VolumeId, int64_t>> throttled_percents;
  Result<void> report_completeness;  // See HostReports::completeness.
  std::set<WriterId> library_ids;    // As in OpenVolumePage.
};

// `connection` has fetched a map. A host learns only of its own grants and NBD connections.
VolumeUsage fetch_volume_usage(ClusterConnection& connection);

}  // namespace symblock
