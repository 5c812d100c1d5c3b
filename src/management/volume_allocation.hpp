// Allocation queries of whole volumes and snapshots, through a session of their own.
#pragma once

#include "client/range_scan.hpp"
#include "management/cluster_connection.hpp"

namespace symblock {

// Fails, naming the volume, unless the cluster confirms within kAdminTimeout that no block of
// `volumes` is allocated.
Result<void> check_volumes_empty(ClusterConnection& connection,
                                 const std::vector<const Volume*>& volumes);

// Returns, for each of `queries`, the ranges of the blocks that it marks, ascending and not
// adjacent. A scan may end once it has `range_count` ranges. Each request has kAdminTimeout.
Result<std::vector<std::vector<ByteRange>>> list_marked_ranges(
    ClusterConnection& connection, const std::vector<RangeQuery>& queries,
    size_t range_count = SIZE_MAX);

// Calls `task` with a new session, and closes that, also after an exception. If the close fails,
// the session expires.
Result<void> run_in_session(ClusterConnection& connection, std::string_view command_name,
                            const std::function<Result<void>(SessionId)>& task);

}  // namespace symblock
