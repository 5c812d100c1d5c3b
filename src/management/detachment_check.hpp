// The guard of the commands that would cut off a volume's clients.
#pragma once

#include <vector>

#include "management/cluster_connection.hpp"

namespace symblock {

// Fails if a client of any front end has one of `volumes` open, or if that stays unknown.
Result<void> check_volumes_detached(ClusterConnection& connection,
                                    const std::vector<const Volume*>& volumes,
                                    bool includes_snapshots);

}  // namespace symblock
