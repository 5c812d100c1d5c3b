// Finds out, without etcd, whether a controller still has the cache that the map lists for it.
#pragma once

#include "config/cluster_config.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

// Whether the process that `map` has admitted for some controller still runs, or its cache file is
// on this machine. A restarted controller on another machine cannot answer before its admission.
bool has_surviving_cache(const ClusterConfig& config, const ClusterMap& map);

// Lists those whose cache file is on this machine and was used with a version that `map` lacks.
std::vector<std::string> list_controllers_with_newer_cache(const ClusterConfig& config,
                                                           const ClusterMap& map);

}  // namespace symblock
