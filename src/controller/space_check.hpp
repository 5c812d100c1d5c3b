// Decides whether a full pool can take a write, before the home logs it.
#pragma once

#include <cstdint>

#include "controller/home_context.hpp"
#include "controller/request.hpp"

namespace symblock {

// Returns whether the full replicas of the slice of `home` have every block of `request`, which
// lies within that slice. While the result is kPending, the caller tries again after each event.
SpaceVerdict check_pool_space(HomeContext& home, Request& request);

// Whether the slices of a write that spans slices must be asked before its intent is stored.
bool has_full_replica(ShardContext& shard, const BlockRange& range);

}  // namespace symblock
