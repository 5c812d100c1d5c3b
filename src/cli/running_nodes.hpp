// Which processes of a cluster file run, without a key, etcd or the map.
#pragma once

#include <string>
#include <vector>

#include "config/cluster_config.hpp"

namespace symblock {

// Whether `endpoint` accepts a connection within 1 s.
bool is_endpoint_listening(const Endpoint& endpoint);

// Returns the sorted names of the controllers, pool nodes and etcd members that listen.
std::vector<std::string> list_running_nodes(const ClusterConfig& config);

}  // namespace symblock
