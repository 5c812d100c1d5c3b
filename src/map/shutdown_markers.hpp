// A shutdown marker in the pool says that a range needs no cache, which a shutdown without etcd
// cannot record in the map. docs/protocol.md has the rules that keep it true until it is void.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "map/map_editor.hpp"

namespace symblock {

// Part of the pool's stored format.
struct ShutdownMarker {
  RoutingKey first_key = 0;
  RoutingKey last_key = 0;
  WriteVersion version = 0;
  uint64_t replica_count = 0;  // The pool replicas that took the range's dirty blocks.

  friend bool operator==(const ShutdownMarker&, const ShutdownMarker&) = default;
};

// The markers of one base slice, ordered by first key. None makes another redundant.
using ShutdownMarkers = std::vector<ShutdownMarker>;

// Whether one of `markers` contains the range of `marker` and is at least as new.
bool is_marker_redundant(const ShutdownMarkers& markers, const ShutdownMarker& marker);
void add_marker(ShutdownMarkers& markers, const ShutdownMarker& marker);

// Returns what a pool shard proposes for the dirty slices without a home, of which it has an
// in-sync replica that has changed since `previous`: those that markers cover become clean, and the
// others are lost if they have no cached copy left. Returns null if there is no such slice.
Transition plan_marker_report(
    const ClusterMap& map, const ClusterMap* previous, ShardId shard,
    const std::function<ShutdownMarkers(uint32_t base_index)>& get_markers);

}  // namespace symblock
