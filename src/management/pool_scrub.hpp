// Verifies and repairs the pool on request.
#pragma once

#include <string>

#include "management/cluster_connection.hpp"
#include "management/description.hpp"

namespace symblock {

// Scrubs the pool node `name`, or all that are up if it is empty. Returns one object per node.
Json scrub_pool(ClusterConnection& connection, const std::string& name);

}  // namespace symblock
