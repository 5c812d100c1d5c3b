// Checks a controller's cache at its start, and keeps the intact blocks of a damaged one. A cache
// that loses an entry or its header is admitted as an old copy: another copy replaces it, or else
// its slices are declared lost and its blocks are destaged.
#pragma once

#include "cache/cache_file.hpp"
#include "config/cluster_config.hpp"
#include "node/cache_mapping.hpp"

namespace symblock {

// As open_cache_memory. Takes the cache ID of a lost header from `stored_map`, which may be null.
Result<CacheIdentity> open_or_salvage_header(const ClusterConfig& config,
                                             const ControllerConfig& controller,
                                             const ClusterMap* stored_map, CacheMapping& cache);

// As check_cache_region. The shards may call it concurrently.
Result<MapVersion> check_or_salvage_region(const ControllerConfig& controller, CacheMapping& cache,
                                           uint32_t shard_index);

}  // namespace symblock
