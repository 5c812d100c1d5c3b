// The balancer's status in an operator's terms.
#pragma once

#include <string>
#include <vector>

#include "management/cluster_status.hpp"
#include "management/description.hpp"

namespace symblock {

Json describe_balancer(const ClusterStatus& status);
// Returns one sentence per block that is too hot to balance.
std::vector<std::string> list_balance_risks(const ClusterStatus& status);

}  // namespace symblock
