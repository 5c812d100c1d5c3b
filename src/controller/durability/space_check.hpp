// Determines the pool space that a write needs, and whether it only overwrites allocated blocks.
#pragma once

#include <cstdint>
#include <set>

#include "controller/home/home_context.hpp"
#include "controller/request/request.hpp"

namespace symblock {

struct SpacePlan {
  // Returns kOk if the pool shards can grant the claims once other writes have released theirs,
  // kRetry if they may after the end of a fault or after a purge, which it then requests, and
  // otherwise kNoSpace.
  [[nodiscard]] IoStatus check_claims() const;

  SpaceClaims claims;
  // A replica of these extents has no space for the write's blocks, so all must be allocated.
  // For a trim, they are those of list_checked_trim_extents.
  std::set<uint64_t> overwrite_extents;
};

// Plans a write of `range`. With `has_payload`, each slice first stores a second copy of its
// blocks.
SpacePlan plan_pool_space(HomeContext& home, const BlockRange& range, bool has_payload);

// Returns the extents of `range` in which a trim of a clone must ask the pool for index space.
std::set<uint64_t> list_checked_trim_extents(HomeContext& home, const BlockRange& range);

// Returns whether every block of `request`, which lies within the slice of `home`, is allocated.
// While the result is kPending, the caller tries again after each event.
SpaceVerdict check_pool_space(HomeContext& home, Request& request);

}  // namespace symblock
