#include "management/clone_description.hpp"

#include "map/clone_parents.hpp"
#include "map/snapshot_names.hpp"
#include "shard/stored_block_counts.hpp"

namespace symblock {

CloneDescriber::CloneDescriber(const VolumeView& view) : map_(view.get_map()) {
  if (map_.parents->empty()) return;
  for (const VolumeSnapshot& entry : list_volume_snapshots(view)) {
    if (!map_.parents->contains(entry.volume->id)) continue;
    snapshot_names_[entry.get_snapshot_volume_id()] = entry.get_name();
  }
}

Json CloneDescriber::describe_ancestors(const Volume& volume, VolumeUsage& usage) const {
  Json parent_name;
  if (!volume.ancestors.empty()) {
    const Ancestor& parent = volume.ancestors.front();
    const auto name =
        snapshot_names_.find(make_snapshot_volume_id(parent.volume_id, parent.cut.cut_version));
    if (name != snapshot_names_.end()) parent_name = name->second;
  }
  uint64_t purged_bytes = 0;
  for (const Ancestor& ancestor : volume.ancestors) {
    const VolumeId id = ancestor.volume_id;
    if (!usage.used_bytes || !is_purged_parent(map_, id)) continue;
    purged_bytes += (*usage.used_bytes)[id] + (*usage.used_bytes)[get_history_key(id)];
  }
  return {{"clone_level", volume.ancestors.size()},
          {"parent", parent_name},
          {"purged_ancestor_bytes", usage.used_bytes ? Json(purged_bytes) : Json()}};
}

}  // namespace symblock
