// Lists and closes the sessions of agents and libraries.
#pragma once

#include <optional>

#include "management/cluster_connection.hpp"
#include "management/description.hpp"

namespace symblock {

// Returns one row per owner of sessions, optionally only for those with the grants of `host_id`.
Json::array_t describe_session_owners(const ClusterMap& map, std::optional<HostId> host_id = {});
// The same for the current map. A host sees only its own.
Json describe_sessions(ClusterConnection& connection);

// Closes the sessions whose owner matches one of `patterns`, and waits for their writes.
Json close_owner_sessions(ClusterConnection& connection, const std::vector<std::string>& patterns);

}  // namespace symblock
