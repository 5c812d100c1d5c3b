// Combines the controllers' reports that their homes have finished some work up to a map version.
#pragma once

#include <map>
#include <vector>

#include "map/cluster_map.hpp"

namespace symblock {

// Whether the report of an interim home (map/interim_homes.hpp) stands for its slice.
enum class InterimHomes : uint8_t { kIgnored, kCounted };

class VersionBarrier {
 public:
  // `node_versions` has the lowest version of each node's shards, and omits a node if any of its
  // shards has reported a version newer than `map`. Returns the version that a home of every key
  // has reported, in this call or an earlier one.
  MapVersion add_reports(const ClusterMap& map, const std::map<NodeId, MapVersion>& node_versions,
                         InterimHomes interim_homes = InterimHomes::kIgnored);

 private:
  std::vector<MapVersion> base_versions_;  // By base slice.
};

}  // namespace symblock
