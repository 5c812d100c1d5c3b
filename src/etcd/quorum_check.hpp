#pragma once

#include <string>
#include <vector>

#include "config/cluster_config.hpp"

namespace symblock {

// Asks every etcd member, and returns the names of those that answer no linearizable read.
std::vector<std::string> list_members_outside_quorum(const ClusterConfig& config);

// Whether the `metrics` text of member `local_id` shows a connection to member `remote_id`.
bool is_peer_active(const std::string& metrics, uint64_t local_id, uint64_t remote_id);

// Returns the largest number of members, other than `absent_names`, that could elect one of them:
// that member, and those to which it has a working link.
size_t count_linked_members(const ClusterConfig& config,
                            const std::vector<std::string>& absent_names);

// Records in etcd that the current process of member `name` is about to exit. Returns `name` and
// the other members whose current processes have such a record, so of two concurrent callers at
// least one sees the other. Returns all members if etcd has no quorum.
std::vector<std::string> announce_member_exit(const ClusterConfig& config, const std::string& name);

}  // namespace symblock
