#include "map/map_health.hpp"

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "map/data_loss.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {
namespace {

constexpr uint64_t kMaxExaminedSize = uint64_t{1} << 40;

size_t count_serving_replicas(const BaseSlice& base) {
  return count_pool_replicas(base, ReplicaState::kInSync);
}

bool has_serving_home(const Slice& slice) { return slice.home && !slice.is_recovering; }

enum class RangeState : uint8_t { kOnline, kWaiting, kLost };

RangeState get_range_state(const BaseSlice& base, const Slice& slice, const Volume& volume) {
  if (is_range_lost(get_range_losses(base, slice), get_ignored_losses(volume)))
    return RangeState::kLost;
  const bool is_served = has_serving_home(slice) && count_serving_replicas(base) != 0;
  return is_served ? RangeState::kOnline : RangeState::kWaiting;
}

// Returns the state that all slices have for `volume`, as after a site's power loss.
std::optional<RangeState> find_common_state(const ClusterMap& map, const Volume& volume) {
  std::optional<RangeState> common_state;
  for (const auto& base : map.base_slices) {
    for (const Slice& slice : base->slices) {
      const RangeState state = get_range_state(*base, slice, volume);
      if (std::exchange(common_state, state).value_or(state) != state) return std::nullopt;
    }
  }
  return common_state;
}

std::vector<NodeId> list_awaited_nodes(const ClusterMap& map) {
  std::set<NodeId> nodes;
  for (const auto& base : map.base_slices) {
    if (count_serving_replicas(*base) == 0) {
      for (const PoolReplica& replica : base->pool_replicas) {
        if (!map.is_node_up(replica.shard.node)) nodes.insert(replica.shard.node);
      }
    }
    for (const Slice& slice : base->slices) {
      for (const CacheCopy& copy : slice.retained) {
        if (!slice.home && !map.is_node_up(copy.shard.node)) nodes.insert(copy.shard.node);
      }
    }
  }
  return {nodes.begin(), nodes.end()};
}

}  // namespace

std::string_view get_health_name(Health health) {
  if (health == Health::kOk) return "ok";
  return health == Health::kDegraded ? "degraded" : "offline";
}

HealthSummary summarize_health(const ClusterMap& map) {
  HealthSummary summary{.awaited_nodes = list_awaited_nodes(map)};
  // A loss affects some volume if it is newer than the oldest ones that a lost volume ignores.
  LossVersions ignored_by_all = map.newest_losses;
  for (const auto& [id, volume] : *map.volumes) {
    if (!has_unaccepted_loss(map, volume)) continue;
    summary.lost_volumes.push_back(id);
    const LossVersions ignored = get_ignored_losses(volume);
    ignored_by_all = {.cache = std::min(ignored_by_all.cache, ignored.cache),
                      .pool = std::min(ignored_by_all.pool, ignored.pool)};
  }

  for (const auto& base : map.base_slices) {
    const size_t replica_count = count_serving_replicas(*base);
    for (const Slice& slice : base->slices) {
      ++summary.slice_count;
      summary.dirty_count += slice.may_be_dirty;
      summary.syncing_count += slice.syncing.has_value();
      summary.unmirrored_count += has_serving_home(slice) && !slice.mirror;
      summary.pool_degraded_count += replica_count == 1;
      summary.without_home_count += !has_serving_home(slice);
      summary.pool_offline_count += replica_count == 0;
      summary.lost_count += is_range_lost(get_range_losses(*base, slice), ignored_by_all);
    }
  }
  if (summary.without_home_count + summary.pool_offline_count + summary.lost_count != 0) {
    summary.health = Health::kOffline;
  } else if (summary.unmirrored_count + summary.pool_degraded_count != 0) {
    summary.health = Health::kDegraded;
  }
  return summary;
}

std::vector<AffectedRange> list_affected_ranges(const ClusterMap& map, const Volume& volume,
                                                size_t max_count) {
  if (const std::optional<RangeState> state = find_common_state(map, volume)) {
    if (state == RangeState::kOnline) return {};
    return {{0, volume.size, state == RangeState::kLost}};
  }
  std::vector<AffectedRange> ranges;
  const uint64_t end = std::min(volume.size, kMaxExaminedSize);
  for (uint64_t offset = 0, length = 0; offset < end; offset += length) {
    const RoutingKey key = get_routing_key(volume.id, offset / kBlockSize);
    const Slice& slice = map.get_slice(key);
    length = std::min<uint64_t>(count_blocks_in_slice(slice, key) * kBlockSize, end - offset);
    const RangeState state = get_range_state(map.get_base_slice(key), slice, volume);
    if (state == RangeState::kOnline) continue;
    const bool is_lost = state == RangeState::kLost;
    if (!ranges.empty() && ranges.back().is_lost == is_lost &&
        ranges.back().offset + ranges.back().length == offset) {
      ranges.back().length += length;
    } else if (ranges.size() < max_count) {
      ranges.push_back({offset, length, is_lost});
    } else {
      break;
    }
  }
  return ranges;
}

}  // namespace symblock
