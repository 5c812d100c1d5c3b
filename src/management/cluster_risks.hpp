// The rules that decide what `status` reports as a risk, and thereby the cluster's health.
#pragma once

#include "management/cluster_status.hpp"
#include "management/risk_list.hpp"

namespace symblock {

// Returns the risks, the most severe first.
RiskList find_risks(const ClusterStatus& status);
// Returns the lasting properties of the machines and keys that weaken a promise. They never lower
// the health.
RiskList find_warnings(const ClusterStatus& status);

}  // namespace symblock
