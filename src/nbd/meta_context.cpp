#include "nbd/meta_context.hpp"

#include <algorithm>
#include <set>

#include "map/snapshot_table.hpp"
#include "nbd/protocol.hpp"

namespace symblock::nbd {
namespace {

constexpr std::string_view kDirtyBitmapPrefix = "qemu:dirty-bitmap:";

std::vector<MetaContext> list_all_contexts(const ClusterMap* map, const VolumeSnapshot& target) {
  std::vector<MetaContext> contexts{{.name = "base:allocation"}};
  if (target.snapshot == nullptr) return contexts;
  for (const auto& [id, base] : *map->snapshots) {
    if (is_closed(base) && base.cut_version < target.get_cut_version() &&
        has_snapshot_volume(base, target.volume->id)) {
      contexts.push_back({.name = fmt::format("{}{}", kDirtyBitmapPrefix, base.name),
                          .base_cut_version = base.cut_version});
    }
  }
  return contexts;
}

}  // namespace

std::vector<MetaContext> list_meta_contexts(const ClusterMap* map, const VolumeSnapshot& target,
                                            std::span<const std::string_view> queries) {
  std::vector<MetaContext> contexts = list_all_contexts(map, target);
  if (queries.empty()) return contexts;
  const std::set<std::string_view> query_set(queries.begin(), queries.end());
  // A query that ends with a colon matches all names that begin with it.
  std::erase_if(contexts, [&](const MetaContext& context) {
    const std::string_view name = context.name;
    return !query_set.contains(name) && !query_set.contains(name.substr(0, name.find(':') + 1)) &&
           !query_set.contains(name.substr(0, name.rfind(':') + 1));
  });
  return contexts;
}

std::vector<MetaContext> select_meta_contexts(const ClusterMap* map, const VolumeSnapshot& target,
                                              std::span<const std::string_view> queries) {
  const std::set<std::string_view> query_set(queries.begin(), queries.end());
  std::vector<MetaContext> contexts;
  uint32_t last_id = kAllocationContextId;
  for (MetaContext& context : list_all_contexts(map, target)) {
    if (!query_set.contains(context.name) || contexts.size() == kMaxSelectedContextCount) continue;
    context.id = context.base_cut_version == 0 ? kAllocationContextId : ++last_id;
    contexts.push_back(std::move(context));
  }
  return contexts;
}

}  // namespace symblock::nbd
