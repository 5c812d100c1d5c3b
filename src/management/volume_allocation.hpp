#pragma once

#include "management/cluster_connection.hpp"

namespace symblock {

// Fails, naming the volume, unless the cluster confirms within kAdminTimeout that no block of
// `volumes` is allocated.
Result<void> check_volumes_empty(ClusterConnection& connection,
                                 const std::vector<const Volume*>& volumes);

}  // namespace symblock
