#include "map/map_health.hpp"

#include <algorithm>
#include <set>

#include "map/data_loss.hpp"
#include "map/interim_homes.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {
namespace {

size_t count_serving_replicas(const BaseSlice& base) {
  return count_pool_replicas(base, ReplicaState::kInSync);
}

bool has_serving_home(const Slice& slice) {
  return has_complete_home(slice) && !slice.is_recovering;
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
        if (!has_complete_home(slice) && !map.is_node_up(copy.shard.node))
          nodes.insert(copy.shard.node);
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
    if (volume.is_deleted() || !has_unaccepted_loss(map, volume)) continue;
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
      summary.pool_degraded_count += replica_count != 0 && !is_fully_redundant(map, *base);
      summary.without_home_count += !has_serving_home(slice);
      summary.interim_count += has_interim_home(slice);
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

}  // namespace symblock
