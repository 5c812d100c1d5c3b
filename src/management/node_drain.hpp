#pragma once

#include <string>
#include <vector>

#include "management/cluster_connection.hpp"

namespace symblock {

// Marks the nodes as draining, in order. Throws CommandError at the first that is refused, or
// beforehand if the remaining pool nodes lack the space.
void start_drains(ClusterConnection& connection, const std::vector<std::string>& names);

// Returns once the nodes have no copies, and prints the progress. Throws CommandError if one of
// them is resumed, or after a minute without progress.
void wait_for_drains(ClusterConnection& connection, const std::vector<std::string>& names);

}  // namespace symblock
