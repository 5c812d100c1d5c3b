// Which processes of a cluster file run, without a key, etcd or the map.
#pragma once

#include <string>
#include <vector>

#include "config/cluster_config.hpp"

namespace symblock {

// Returns the sorted names of the controllers, pool nodes and etcd members that accept a connection
// within 1 s.
std::vector<std::string> list_running_nodes(const ClusterConfig& config);

}  // namespace symblock
