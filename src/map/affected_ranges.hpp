// The byte ranges of a volume that are lost or offline, or have lost their pool data earlier.
#pragma once

#include <cstdint>
#include <vector>

#include "map/cluster_map.hpp"

namespace symblock {

enum class RangeState : uint8_t {
  kOnline,
  kWaiting,         // For a node that is down.
  kLostInCaches,    // The pool has the flushed data.
  kLostInPool,      // Perhaps in the caches too.
  kAcceptedInPool,  // It was kLostInPool, and is served again.
};

struct AffectedRange {
  uint64_t offset = 0;
  uint64_t length = 0;
  RangeState state = RangeState::kOnline;
};

// Returns the first `max_count` byte ranges of `volume` that are lost or waiting, in order.
// Examines at most the first TiB, unless all slices are affected alike.
std::vector<AffectedRange> list_affected_ranges(const ClusterMap& map, const Volume& volume,
                                                size_t max_count);

// Returns the first `max_count` ranges with RangeState::kAcceptedInPool, even if rewritten since.
std::vector<AffectedRange> list_accepted_ranges(const ClusterMap& map, const Volume& volume,
                                                size_t max_count);

// Whether some range of the whole volume has RangeState::kLostInPool.
bool has_unaccepted_pool_loss(const ClusterMap& map, const Volume& volume);

// Whether the pool has lost, in the map version `first_version` or later, an ancestor's blocks in
// the extent at `offset`. The clone `volume` may have overwritten them.
bool is_inherited_extent_lost(const ClusterMap& map, const Volume& volume, uint64_t offset,
                              MapVersion first_version = 0);
// The same for any extent.
bool has_inherited_loss(const ClusterMap& map, const Volume& volume, MapVersion first_version = 0);

}  // namespace symblock
