#include "map/map_health.hpp"

#include <algorithm>
#include <set>

namespace symblock {
namespace {

constexpr uint64_t kMaxExaminedSize = uint64_t{1} << 40;

size_t count_serving_replicas(const ClusterMap& map, const BaseSlice& base) {
  return std::ranges::count_if(base.pool_replicas, [&](const PoolReplica& replica) {
    return replica.state == ReplicaState::kInSync && map.is_node_up(replica.shard.node);
  });
}

bool has_serving_home(const Slice& slice) { return slice.home && !slice.is_recovering; }

std::vector<NodeId> list_awaited_nodes(const ClusterMap& map) {
  std::set<NodeId> nodes;
  for (const auto& base : map.base_slices) {
    if (count_serving_replicas(map, *base) == 0) {
      for (const PoolReplica& replica : base->pool_replicas) {
        if (replica.state == ReplicaState::kInSync) nodes.insert(replica.shard.node);
      }
    }
    for (const Slice& slice : base->slices) {
      if (has_copy_if(slice, [&](const auto& copy) { return map.is_node_up(copy.shard.node); })) {
        continue;
      }
      for (const CacheCopy& copy : slice.retained) nodes.insert(copy.shard.node);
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
  const Slice& newest_loss = *std::ranges::max_element(
      map.get_slices(), {}, [](const Slice& slice) { return slice.loss_version; });
  MapVersion accepted_version = newest_loss.loss_version;
  for (const auto& [id, volume] : *map.volumes) {
    if (!is_data_lost(newest_loss, volume)) continue;
    summary.lost_volumes.push_back(id);
    accepted_version = std::min(accepted_version, volume.accepted_loss_version);
  }

  for (const auto& base : map.base_slices) {
    const size_t replica_count = count_serving_replicas(map, *base);
    for (const Slice& slice : base->slices) {
      ++summary.slice_count;
      summary.dirty_count += slice.may_be_dirty;
      summary.syncing_count += slice.syncing.has_value();
      summary.unmirrored_count += has_serving_home(slice) && !slice.mirror;
      summary.pool_degraded_count += replica_count == 1;
      summary.homeless_count += !has_serving_home(slice);
      summary.pool_offline_count += replica_count == 0;
      summary.lost_count += slice.loss_version > accepted_version;
    }
  }
  if (summary.homeless_count + summary.pool_offline_count + summary.lost_count != 0) {
    summary.health = Health::kOffline;
  } else if (summary.unmirrored_count + summary.pool_degraded_count != 0) {
    summary.health = Health::kDegraded;
  }
  return summary;
}

std::vector<AffectedRange> list_affected_ranges(const ClusterMap& map, const Volume& volume,
                                                size_t max_count) {
  std::vector<AffectedRange> ranges;
  const uint64_t end = std::min(volume.size, kMaxExaminedSize);
  for (uint64_t offset = 0, length = 0; offset < end; offset += length) {
    const RoutingKey key = get_routing_key(volume.id, offset / kBlockSize);
    const Slice& slice = map.get_slice(key);
    length = std::min<uint64_t>(count_blocks_in_slice(slice, key) * kBlockSize, end - offset);
    const bool is_lost = is_data_lost(slice, volume);
    if (!is_lost && has_serving_home(slice) &&
        count_serving_replicas(map, map.get_base_slice(key)) != 0) {
      continue;
    }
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
