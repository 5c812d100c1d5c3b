// The value of `status`.
#pragma once

#include "management/cluster_status.hpp"
#include "management/description.hpp"

namespace symblock {

// If `is_abbreviated`, each risk names only its first few nodes.
Json describe_status(const ClusterStatus& status, bool is_abbreviated);

}  // namespace symblock
