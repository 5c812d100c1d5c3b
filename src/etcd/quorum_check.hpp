#pragma once

#include <string>
#include <vector>

#include "config/cluster_config.hpp"

namespace symblock {

// Asks every etcd member, and returns the names of those that answer no linearizable read.
std::vector<std::string> list_members_outside_quorum(const ClusterConfig& config);

}  // namespace symblock
