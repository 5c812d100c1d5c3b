#include "map/failure_domains.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <map>
#include <set>

#include "map/cluster_map.hpp"
#include "map/name_folding.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {
namespace {

std::string normalize_address(const std::string& address) {
  in6_addr binary{};
  if (inet_pton(AF_INET6, address.c_str(), &binary) != 1) return address;
  std::array<char, INET6_ADDRSTRLEN> text{};
  return IN6_IS_ADDR_V4MAPPED(&binary)
             ? inet_ntop(AF_INET, &binary.s6_addr32[3], text.data(), text.size())
             : inet_ntop(AF_INET6, &binary, text.data(), text.size());
}

using MachineTable = std::map<std::string, std::vector<NodeLocation>>;  // By normalized address.

MachineTable group_by_machine(const std::vector<NodeLocation>& locations) {
  MachineTable machines;
  for (const NodeLocation& location : locations) {
    machines[normalize_address(location.address)].push_back(location);
  }
  return machines;
}

// A local cluster has two addresses while its nodes restart at another one.
bool is_local_cluster(const MachineTable& machines, bool may_be_moving = false) {
  return machines.size() <= (may_be_moving ? 2 : 1) &&
         std::ranges::all_of(machines, [](const auto& machine) {
           return machine.first.starts_with("127.") || machine.first == "::1";
         });
}

NodeLocation get_location(const Node& node) {
  return {node.name, node.control_endpoint.host, node.failure_domain};
}

std::string describe_conflict(const std::vector<NodeLocation>& machine) {
  std::vector<std::string> parts;
  parts.reserve(machine.size());
  for (const NodeLocation& location : machine) {
    parts.push_back(fmt::format("{} in {:?}", location.name, location.failure_domain));
  }
  return fmt::format("address {} is in more than one failure domain ({})", machine.front().address,
                     fmt::join(parts, ", "));
}

bool shares_slice_with_domain(const ClusterMap& map, NodeId id, const std::string& domain) {
  const auto is_in_domain = [&](const PoolReplica& replica) {
    return map.find_node(replica.shard.node)->failure_domain == domain;
  };
  return std::ranges::any_of(map.base_slices, [&](const auto& base) {
    return std::ranges::any_of(base->pool_replicas, make_node_predicate(id)) &&
           std::ranges::any_of(base->pool_replicas, is_in_domain);
  });
}

}  // namespace

bool is_same_address(const std::string& first, const std::string& second) {
  return normalize_address(first) == normalize_address(second);
}

std::vector<std::string> list_domain_conflicts(const std::vector<NodeLocation>& locations) {
  const MachineTable machines = group_by_machine(locations);
  if (is_local_cluster(machines)) return {};
  std::vector<std::string> conflicts;
  for (const auto& [address, machine] : machines) {
    std::set<std::string_view> domains;
    for (const NodeLocation& location : machine) domains.insert(location.failure_domain);
    if (domains.size() > 1) conflicts.push_back(describe_conflict(machine));
  }
  return conflicts;
}

std::vector<std::string> list_domain_conflicts(const ClusterMap& map) {
  return list_domain_conflicts(list_node_locations(map));
}

std::vector<std::string> list_spelling_conflicts(const ClusterMap& map) {
  std::map<std::string, std::map<std::string, std::string>> first_nodes;  // By domain and spelling.
  for (const auto& [id, node] : *map.nodes) {
    first_nodes[fold_name(node.failure_domain)].try_emplace(node.failure_domain, node.name);
  }
  std::vector<std::string> conflicts;
  for (const auto& [domain, spellings] : first_nodes) {
    if (spellings.size() == 1) continue;
    std::vector<std::string> parts;
    parts.reserve(spellings.size());
    for (const auto& [spelling, name] : spellings) {
      parts.push_back(fmt::format("{} in {:?}", name, spelling));
    }
    conflicts.push_back(fmt::format("its name has several spellings ({})", fmt::join(parts, ", ")));
  }
  return conflicts;
}

std::vector<NodeLocation> list_node_locations(const ClusterMap& map) {
  std::vector<NodeLocation> locations;
  for (const auto& [id, node] : *map.nodes) locations.push_back(get_location(node));
  return locations;
}

bool is_local_cluster(const std::vector<NodeLocation>& locations) {
  return is_local_cluster(group_by_machine(locations));
}

std::optional<std::string> describe_etcd_majority(const std::vector<NodeLocation>& nodes,
                                                  const std::vector<NodeLocation>& etcd_members) {
  MachineTable machines = group_by_machine(nodes);
  std::map<std::string, size_t> member_counts;
  for (const NodeLocation& member : etcd_members) {
    std::vector<NodeLocation>& machine = machines[normalize_address(member.address)];
    machine.push_back(member);
    ++member_counts[machine.front().failure_domain];
  }
  for (const auto& [domain, count] : member_counts) {
    if (2 * count < etcd_members.size()) continue;
    return fmt::format("failure domain {:?} has {} of {} etcd members", domain, count,
                       etcd_members.size());
  }
  return std::nullopt;
}

uint64_t compute_replicated_capacity(const DomainCapacities& domain_capacities,
                                     uint32_t replica_count) {
  std::vector<uint64_t> capacities(replica_count);
  std::ranges::partial_sort_copy(std::views::values(domain_capacities), capacities,
                                 std::ranges::greater());
  uint64_t remaining_bytes = 0;
  for (const auto& [domain, bytes] : domain_capacities) remaining_bytes += bytes;
  // The `index` largest domains have at most `index` replicas of each block.
  uint64_t capacity = UINT64_MAX;
  for (uint32_t index = 0; index < replica_count; ++index) {
    capacity = std::min(capacity, remaining_bytes / (replica_count - index));
    remaining_bytes -= capacities[index];
  }
  return capacity;
}

Result<std::string> choose_failure_domain(const ClusterMap& map, const Node& node) {
  const std::string& address = node.control_endpoint.host;
  std::vector<NodeLocation> locations{get_location(node)};
  for (const auto& [id, other] : *map.nodes) {
    if (other.name != node.name) locations.push_back(get_location(other));
  }
  const MachineTable machines = group_by_machine(locations);
  const std::vector<NodeLocation>& machine = machines.at(normalize_address(address));
  const bool is_machine_domain =
      std::ranges::count(machine, node.failure_domain, &NodeLocation::failure_domain) > 1;
  const Node* known = map.find_node(node.name);
  const bool keeps_address =
      known != nullptr && is_same_address(known->control_endpoint.host, address);
  const bool keeps_domain = known != nullptr && known->failure_domain == node.failure_domain;
  const bool is_respelled =
      known != nullptr && fold_name(known->failure_domain) == fold_name(node.failure_domain);
  // The first node that changes to end its machine's conflict may introduce the common name.
  const bool is_in_conflict =
      keeps_address && !is_local_cluster(machines, true) &&
      std::ranges::any_of(machine, [&](const NodeLocation& other) {
        return other.name != node.name && other.failure_domain != known->failure_domain;
      });

  if (node.role == NodeRole::kPool && known != nullptr && known->storage_id == node.storage_id &&
      !keeps_domain) {
    if ((keeps_address && is_machine_domain) || is_in_conflict || is_respelled) {
      return shares_slice_with_domain(map, known->id, node.failure_domain) ? known->failure_domain
                                                                           : node.failure_domain;
    }
    return make_error(EINVAL,
                      "pool node {:?} cannot move from failure domain {:?} to {:?} with its data: "
                      "drain and remove it first",
                      node.name, known->failure_domain, node.failure_domain);
  }
  if (is_local_cluster(machines, known != nullptr) || machine.size() == 1 || is_machine_domain ||
      (keeps_address && is_respelled) || is_in_conflict) {
    return node.failure_domain;
  }
  return make_error(EINVAL,
                    "{}: give {} the failure_domain of the others, or drain and remove them first",
                    describe_conflict(machine), node.name);
}

}  // namespace symblock
