#pragma once

#include "management/cluster_connection.hpp"

namespace symblock {

// Stops the cluster and waits, with progress messages, until every slice is clean. From then until
// the cluster resumes, no cache holds data that the pool lacks. Throws CommandError if destage
// makes no progress. Returns the names of the volumes with lost or damaged writes.
std::vector<std::string> destage_cluster(ClusterConnection& connection);

}  // namespace symblock
