// One address is one machine, and so one failure domain. Otherwise the machine could get both
// copies of a block. A local cluster, whose nodes all have the same loopback address, is exempt.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.hpp"

namespace symblock {

struct ClusterMap;
struct Node;

struct NodeLocation {
  std::string name;
  std::string address;
  std::string failure_domain;
};

// Whether both are spellings of one IP address.
bool is_same_address(const std::string& first, const std::string& second);

// Returns a text for each address whose nodes are in several failure domains, with their names.
std::vector<std::string> list_domain_conflicts(const std::vector<NodeLocation>& locations);
std::vector<std::string> list_domain_conflicts(const ClusterMap& map);
// Returns a text for each failure domain that has several spellings, as 0.4.0 has admitted them.
std::vector<std::string> list_spelling_conflicts(const ClusterMap& map);

std::vector<NodeLocation> list_node_locations(const ClusterMap& map);
bool is_local_cluster(const std::vector<NodeLocation>& locations);

// Describes the failure domain that has half of `etcd_members` or more, if any. A member is in the
// domain of the `nodes` at its address, if there are some.
std::optional<std::string> describe_etcd_majority(const std::vector<NodeLocation>& nodes,
                                                  const std::vector<NodeLocation>& etcd_members);

using DomainCapacities = std::map<std::string_view, uint64_t>;

// Returns how many bytes fit, given the pool capacity of each failure domain.
uint64_t compute_replicated_capacity(const DomainCapacities& domain_capacities,
                                     uint32_t replica_count);

// Returns the failure domain in which `node` is admitted, or why it cannot be. A conflict that the
// map already has refuses no node. A pool node whose move would resolve one stays in its domain for
// as long as it shares a slice with the other domain.
Result<std::string> choose_failure_domain(const ClusterMap& map, const Node& node);

}  // namespace symblock
