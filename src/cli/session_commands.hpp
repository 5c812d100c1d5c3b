#pragma once

#include <optional>

#include "management/output.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

// Returns one row per owner of sessions, optionally only for those with the grants of `host_id`.
Json::array_t describe_session_owners(const ClusterMap& map, std::optional<HostId> host_id = {});

}  // namespace symblock
