// Allocation queries of whole volumes and snapshots, through a session of their own.
#pragma once

#include "client/block_request.hpp"
#include "management/cluster_connection.hpp"

namespace symblock {

// Fails, naming the volume, unless the cluster confirms within kAdminTimeout that no block of
// `volumes` is allocated.
Result<void> check_volumes_empty(ClusterConnection& connection,
                                 const std::vector<const Volume*>& volumes);

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

// Returns the ranges of the blocks that a query of `handle` marks, ascending and not adjacent. Each
// query has kAdminTimeout.
Result<std::vector<ByteRange>> list_marked_ranges(ClusterConnection& connection,
                                                  const VolumeHandle& handle);

}  // namespace symblock
