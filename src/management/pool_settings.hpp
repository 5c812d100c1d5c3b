// The pool's number of replicas.
#pragma once

#include <cstdint>

#include "management/cluster_connection.hpp"

namespace symblock {

// Returns once the map has the new target. Throws CommandError if the replicas would not fit.
void set_pool_replicas(ClusterConnection& connection, uint32_t replica_count);

}  // namespace symblock
