#include "control/version_barrier.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "map/interim_homes.hpp"

namespace symblock {
namespace {

// A report counts for a slice only if it is at least as new as the slice's epoch, because a swap or
// a takeover can hand unfinished work to a shard that has already reported.
MapVersion get_slice_version(const Slice& slice, InterimHomes interim_homes,
                             const std::map<NodeId, MapVersion>& node_versions) {
  if (!slice.home || slice.is_recovering) return 0;
  if (has_interim_home(slice) && interim_homes == InterimHomes::kIgnored &&
      is_rule_enabled("control.barrier_ignores_interim_homes")) {
    return 0;
  }
  const auto report = node_versions.find(slice.home->shard.node);
  if (report == node_versions.end()) return 0;
  return report->second >= slice.epoch || !is_rule_enabled("control.report_covers_epoch")
             ? report->second
             : 0;
}

}  // namespace

MapVersion VersionBarrier::add_reports(const ClusterMap& map,
                                       const std::map<NodeId, MapVersion>& node_versions,
                                       InterimHomes interim_homes) {
  base_versions_.resize(map.base_slices.size());
  for (size_t index = 0; index < map.base_slices.size(); ++index) {
    MapVersion base_version = map.version;
    for (const Slice& slice : map.base_slices[index]->slices) {
      base_version = std::min(base_version, get_slice_version(slice, interim_homes, node_versions));
    }
    base_versions_[index] = std::max(base_versions_[index], base_version);
  }
  return std::ranges::min(base_versions_);
}

}  // namespace symblock
