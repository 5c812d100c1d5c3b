// Which processes of a cluster file run, without a key, etcd or the map.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/cluster_config.hpp"

namespace symblock {

// With kUnreachable, a process may run behind a firewall or a broken link.
enum class EndpointState : uint8_t { kListening, kClosed, kUnreachable };

// Returns the sorted names of the controllers, pool nodes and etcd members in each state.
std::map<EndpointState, std::vector<std::string>> probe_nodes(const ClusterConfig& config);

// Whether `endpoint` accepts a connection within 1 s.
bool is_endpoint_listening(const Endpoint& endpoint);

// Returns the sorted names of the controllers, pool nodes and etcd members that listen.
std::vector<std::string> list_running_nodes(const ClusterConfig& config);

}  // namespace symblock
