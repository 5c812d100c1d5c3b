#include "node/cache_salvage.hpp"

#include <spdlog/spdlog.h>

#include <cerrno>

#include "base/identifier.hpp"
#include "cache/cache_check.hpp"

namespace symblock {

Result<CacheIdentity> open_or_salvage_header(const ClusterConfig& config,
                                             const ControllerConfig& controller,
                                             const ClusterMap* stored_map, CacheMapping& cache) {
  const std::string path = controller.cache_path.string();
  uint64_t cache_id = generate_identifier();
  if (cache.has_lost_header()) {
    const Node* node = stored_map == nullptr ? nullptr : stored_map->find_node(controller.name);
    if (node == nullptr || node->shard_count != controller.shard_count) {
      return make_error(EBADMSG,
                        "cache_path {} has data and no header, and the map in data_dir lists no "
                        "{} with {} shards. It may have the only copy of acknowledged writes; "
                        "move it away to start without them",
                        path, controller.name, controller.shard_count);
    }
    spdlog::warn("cache_path {} has lost its header, so it counts as an old copy", path);
    cache.record_damage();
    cache_id = node->storage_id;
  }
  auto identity = open_cache_memory(cache.get_memory(), {.cluster_id = config.cluster_id,
                                                         .cache_id = cache_id,
                                                         .shard_count = controller.shard_count});
  if (identity) return identity;
  return make_error(identity.error().code, "cannot use cache_path {}: {}", path,
                    identity.error().message);
}

Result<MapVersion> check_or_salvage_region(const ControllerConfig& controller, CacheMapping& cache,
                                           uint32_t shard_index) {
  const MutableByteSpan region =
      get_shard_region(cache.get_memory(), controller.shard_count, shard_index);
  if (auto checked = check_cache_region(region)) return checked;
  const std::string path = controller.cache_path.string();
  const DamageCounts counts = salvage_cache_region(region, [&] { cache.record_damage(); });
  spdlog::warn("shard {} of cache_path {} is damaged: {} entries corrected and {} dropped{}",
               shard_index, path, counts.repaired_count, counts.unrepairable_count,
               counts.unrepairable_count == 0 ? "" : ", so the cache counts as an old copy");
  auto checked = check_cache_region(region);
  if (checked) return checked;
  return make_error(checked.error().code, "cannot use shard {} of cache_path {}: {}", shard_index,
                    path, checked.error().message);
}

}  // namespace symblock
