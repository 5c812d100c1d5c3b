// The etcd members in `status`.
#pragma once

#include <vector>

#include "management/cluster_status.hpp"
#include "management/description.hpp"
#include "management/risk_list.hpp"

namespace symblock {

// Returns the members by name, each with the best state that most of the nodes see it in.
std::vector<EtcdMemberStatus> summarize_etcd_members(const ClusterStatus& status);
Json describe_etcd_members(const ClusterStatus& status);
void add_etcd_risks(const ClusterStatus& status, RiskList& risks);

}  // namespace symblock
