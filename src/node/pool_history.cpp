#include "node/pool_history.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "map/map_lineage.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {
namespace {

// Whether `map` descends from `used_map`, or has admitted node `name` at a later version.
bool follows_used_map(const ClusterMap& used_map, const ClusterMap& map, std::string_view name) {
  // Files that have never held a block fit every history.
  if (used_map.settings.next_volume_id == 1) return true;
  if (map.settings.history_id != used_map.settings.history_id) return false;
  const Node* node = map.find_node(name);
  return (node != nullptr && node->start_version > used_map.version &&
          node->storage_id == used_map.find_node(name)->storage_id) ||
         (map.version >= used_map.version && check_descent(used_map, map));
}

bool has_discarded_volume_or_snapshot(const ClusterMap& used_map, const ClusterMap& map) {
  return std::ranges::any_of(std::views::keys(*map.volumes), [&](VolumeId id) {
    if (id >= used_map.settings.next_volume_id) return false;
    const auto is_discarded = [&](const SnapshotCut& cut) {
      return cut.cut_version <= used_map.version &&
             find_cut(used_map.get_retained_cuts(id), cut.cut_version) == nullptr;
    };
    return used_map.find_volume(id) == nullptr ||
           std::ranges::any_of(map.get_retained_cuts(id), is_discarded);
  });
}

bool has_discarded_replica(const ClusterMap& used_map, const ClusterMap& map, NodeId node_id) {
  for (size_t index = 0; index < map.base_slices.size(); ++index) {
    for (const PoolReplica& replica : map.base_slices[index]->pool_replicas) {
      if (replica.shard.node != node_id || replica.since_epoch > used_map.version) continue;
      const PoolReplica* used = find_pool_replica(*used_map.base_slices[index], replica.shard);
      if (used == nullptr || used->since_epoch != replica.since_epoch) return true;
    }
  }
  return false;
}

}  // namespace

bool is_pool_in_history(const ClusterMap& used_map, const ClusterMap& map, std::string_view name) {
  return follows_used_map(used_map, map, name) ||
         (map.settings.history_id == used_map.settings.history_id &&
          is_version_skipped(map, used_map.version) &&
          !has_discarded_volume_or_snapshot(used_map, map) &&
          !has_discarded_replica(used_map, map, used_map.find_node(name)->id));
}

Result<std::function<bool(const ClusterMap&)>> track_pool_history(const PoolConfig& pool,
                                                                  uint64_t storage_id,
                                                                  MapWriter& writer) {
  const Result<MapPointer> loaded_map = load_used_map(pool.data_directory);
  if (!loaded_map) return tl::unexpected(loaded_map.error());
  const auto lists_storage = [name = pool.name, storage_id](const ClusterMap& map) {
    const Node* node = map.find_node(name);
    return node != nullptr && node->storage_id == storage_id;
  };
  const MapPointer used_map =
      *loaded_map != nullptr && lists_storage(**loaded_map) ? *loaded_map : nullptr;
  // A node also stores the maps that do not admit it.
  writer.set_snapshot_callback([=, has_failed = false](const ClusterMap& map) mutable {
    if (!lists_storage(map)) return;
    if (used_map != nullptr && !follows_used_map(*used_map, map, pool.name)) return;
    const Result<void> linked = link_used_map(pool.data_directory);
    if (!std::exchange(has_failed, !linked) && !linked) spdlog::warn("{}", linked.error().message);
  });
  return [used_map, name = pool.name](const ClusterMap& map) {
    return used_map == nullptr || is_pool_in_history(*used_map, map, name);
  };
}

}  // namespace symblock
