// Allocation queries of whole volumes and snapshots, through a session of their own.
#pragma once

#include "client/range_scan.hpp"
#include "management/cluster_connection.hpp"

namespace symblock {

// Fails, naming the volume, unless the cluster confirms within kAdminTimeout that no block of
// `volumes` is allocated.
Result<void> check_volumes_empty(ClusterConnection& connection,
                                 const std::vector<const Volume*>& volumes);

// Returns, for each of `handles`, the ranges of the blocks that its query marks, ascending and not
// adjacent. Each query has kAdminTimeout.
Result<std::vector<std::vector<ByteRange>>> list_marked_ranges(
    ClusterConnection& connection, const std::vector<VolumeHandle>& handles);

// Calls `task` with a new session, and closes that, also after an exception. If the close fails,
// the session expires.
Result<void> run_in_session(ClusterConnection& connection, std::string_view command_name,
                            const std::function<Result<void>(SessionId)>& task);

}  // namespace symblock
