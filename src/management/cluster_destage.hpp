#pragma once

#include "management/cluster_connection.hpp"

namespace symblock {

// Stops the cluster and waits, with progress messages, until every slice is clean. From then until
// the cluster resumes, no cache holds data that the pool lacks. Throws CommandError if destage
// makes no progress.
void destage_cluster(ClusterConnection& connection);

}  // namespace symblock
