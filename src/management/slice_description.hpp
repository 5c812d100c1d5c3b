#pragma once

#include "management/description.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

// Returns the slice's key range, epoch and copies, with nodes by name.
Json describe_slice(const ClusterMap& map, const Slice& slice);

}  // namespace symblock
