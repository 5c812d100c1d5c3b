// The load of nodes, volumes and hosts.
#pragma once

#include <string_view>

#include "management/cluster_status.hpp"
#include "management/description.hpp"

namespace symblock {

// `order` is "load", "ops", "bytes", "latency" or "throttled".
Json describe_volume_loads(const ClusterMap& map, const BalancerStatus& balancer,
                           std::string_view order);
Json describe_host_loads(const ClusterMap& map, const BalancerStatus& balancer,
                         std::string_view order);

// The counters of the nodes that answered, and the planner's rates of volumes and hosts, which are
// null if it did not answer.
Json describe_load_counters(const ClusterStatus& status);

}  // namespace symblock
