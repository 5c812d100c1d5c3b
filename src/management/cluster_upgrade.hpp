// The progress of a rolling upgrade, and its last step.
#pragma once

#include <cstdint>

#include "management/cluster_connection.hpp"
#include "management/description.hpp"
#include "management/risk_list.hpp"

namespace symblock {

// Returns the fields of `status` about versions.
[[nodiscard]] Json describe_versions(const ClusterMap& map);
void add_version_warnings(const ClusterMap& map, RiskList& warnings);

// Raises the cluster version by 1, unless neither a node nor this program supports a higher one.
// Returns describe_versions and "previous_cluster_version". Throws CommandError if a node is older.
Json upgrade_cluster(ClusterConnection& connection);

}  // namespace symblock
