#pragma once

#include <string>
#include <vector>

#include "config/cluster_config.hpp"

namespace symblock {

// Asks every etcd member, and returns the names of those that answer no linearizable read.
std::vector<std::string> list_members_outside_quorum(const ClusterConfig& config);

// Returns the largest number of members, other than `absent_names`, that could elect one of them:
// that member, and those to which it has a working link.
size_t count_linked_members(const ClusterConfig& config,
                            const std::vector<std::string>& absent_names);

}  // namespace symblock
