#include "map/shutdown_markers.hpp"

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/test_hooks.hpp"
#include "map/interim_homes.hpp"
#include "map/pool_replicas.hpp"
#include "map/witnesses.hpp"

namespace symblock {
namespace {

struct MarkerReport {
  RoutingKey first_key = 0;  // Of a slice.
  ShutdownMarkers markers;
};

bool is_superseded_by(const ShutdownMarker& marker, const ShutdownMarker& other) {
  return other.first_key <= marker.first_key && other.last_key >= marker.last_key &&
         other.version >= marker.version;
}

// Whether every key of `slice` has a marker that is not void and has `min_replica_count`.
bool is_slice_covered(const Slice& slice, const ShutdownMarkers& markers,
                      uint64_t min_replica_count) {
  RoutingKey next_key = slice.first_key;
  for (const ShutdownMarker& marker : markers) {
    if (marker.version <= slice.void_marker_version || marker.replica_count < min_replica_count ||
        marker.first_key > next_key || marker.last_key < next_key) {
      continue;
    }
    if (marker.last_key >= slice.last_key) return is_rule_enabled("map.accept_shutdown_markers");
    next_key = marker.last_key + 1;
  }
  return false;
}

// Some blocks may be on only one disk, so its destruction must be declared as a loss.
void record_single_replica(MapEditor& editor, size_t base_index) {
  const BaseSlice& current = *editor.get_map().base_slices[base_index];
  if (count_pool_replicas(current, ReplicaState::kInSync) >= kMinPoolReplicaCount ||
      !is_rule_enabled("map.record_single_replica")) {
    return;
  }
  BaseSlice& base = editor.edit_pool_placement(base_index);
  base.destroyed_replica_count = std::max(base.destroyed_replica_count, 1U);
  base.sole_replica_digest.reset();
}

void resolve_slice(MapEditor& editor, const MarkerReport& report) {
  Slice& slice = editor.edit_slice(report.first_key);
  reset_to_clean(slice);
  const size_t base_index = editor.get_map().get_base_index(report.first_key);
  // A shutdown destages without a confirmation, so one of the three may lack the marked blocks.
  if (editor.get_map().base_slices[base_index]->has_three_complete_replicas &&
      is_rule_enabled("map.marker_allows_two_replicas")) {
    allow_two_replicas(editor.get_map(), editor.edit_pool_placement(base_index));
  }
  if (is_slice_covered(slice, report.markers, kMinPoolReplicaCount)) {
    record_probe("map.marker_accepted");
  } else if (is_slice_covered(slice, report.markers, 1)) {
    record_probe("map.single_replica_marker_accepted");
    record_single_replica(editor, base_index);
  } else {
    record_probe("map.slice_lost");
    slice.loss_version = slice.epoch;
  }
}

Transition make_marker_report_transition(MapVersion map_version,
                                         std::vector<MarkerReport> reports) {
  return [map_version, reports = std::move(reports)](MapEditor& editor) -> Result<void> {
    const ClusterMap& map = editor.get_map();
    bool has_edited = false;
    for (const MarkerReport& report : reports) {
      const Slice& slice = map.get_slice(report.first_key);
      if (std::max(slice.epoch, map.get_base_slice(report.first_key).pool_epoch) > map_version) {
        continue;
      }
      resolve_slice(editor, report);
      has_edited = true;
    }
    if (has_edited) return {};
    return make_error(ESTALE, "all {} slices have changed since map version {}", reports.size(),
                      map_version);
  };
}

}  // namespace

bool is_marker_redundant(const ShutdownMarkers& markers, const ShutdownMarker& marker) {
  return std::ranges::any_of(
      markers, [&](const ShutdownMarker& other) { return is_superseded_by(marker, other); });
}

void add_marker(ShutdownMarkers& markers, const ShutdownMarker& marker) {
  if (is_marker_redundant(markers, marker)) return;
  std::erase_if(markers,
                [&](const ShutdownMarker& other) { return is_superseded_by(other, marker); });
  markers.insert(
      std::ranges::upper_bound(markers, marker.first_key, {}, &ShutdownMarker::first_key), marker);
}

Transition plan_marker_report(
    const ClusterMap& map, const ClusterMap* previous, ShardId shard,
    const std::function<ShutdownMarkers(uint32_t base_index)>& get_markers) {
  std::vector<MarkerReport> reports;
  for (const size_t index : map.list_changed_bases(previous)) {
    const PoolReplica* replica = find_pool_replica(*map.base_slices[index], shard);
    if (replica == nullptr || replica->state != ReplicaState::kInSync) continue;
    for (const Slice& slice : map.base_slices[index]->slices) {
      if (has_complete_home(slice) || !slice.may_be_dirty) continue;
      if (may_have_serving_pair(slice) && is_rule_enabled("map.marker_awaits_one_holder")) continue;
      ShutdownMarkers markers = get_markers(static_cast<uint32_t>(index));
      // A retained copy stays the second copy of blocks that only one replica took.
      if (slice.retained.empty() || is_slice_covered(slice, markers, kMinPoolReplicaCount)) {
        reports.push_back({slice.first_key, std::move(markers)});
      }
    }
  }
  return reports.empty() ? nullptr : make_marker_report_transition(map.version, std::move(reports));
}

}  // namespace symblock
