// Keeps a pool node out of a map that lacks versions which its files were used with. The pool keeps
// the higher of two write versions, so it would acknowledge and drop the writes of such a map.
#pragma once

#include <functional>

#include "config/cluster_config.hpp"
#include "node/stored_map.hpp"

namespace symblock {

// Whether `map` may admit the files of node `name`, which were last used with `used_map`. Either it
// descends from `used_map`, or a reseed has skipped that version and restores nothing that the
// files have discarded.
bool is_pool_in_history(const ClusterMap& used_map, const ClusterMap& map, std::string_view name);

// Makes `writer` keep the used map of the files with `storage_id` current. Returns
// is_pool_in_history for the one that the previous process has left.
Result<std::function<bool(const ClusterMap&)>> track_pool_history(const PoolConfig& pool,
                                                                  uint64_t storage_id,
                                                                  MapWriter& writer);

}  // namespace symblock
