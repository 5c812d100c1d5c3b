// Hosts and their grants, as values. A host sees only itself. All throw CommandError.
#pragma once

#include <string>

#include "management/cluster_connection.hpp"
#include "management/description.hpp"
#include "management/name_selection.hpp"

namespace symblock {

Json::array_t describe_hosts(ClusterConnection& connection, const NameSelection& selection = {});
// Also has the host's connections.
Json describe_host(ClusterConnection& connection, const std::string& name);
// A grant's name is HOST/VOLUME. An empty `host_name` or `volume_name` matches all.
Json::array_t describe_grants(ClusterConnection& connection, const NameSelection& selection,
                              const std::string& host_name, const std::string& volume_name);

}  // namespace symblock
