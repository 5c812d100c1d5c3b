#include "map/clone_transitions.hpp"

#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/catalog_transitions.hpp"
#include "map/clone_parents.hpp"
#include "map/snapshot_names.hpp"
#include "map/snapshot_table.hpp"

namespace symblock {
namespace {

Result<void> check_clone_limits(const ClusterMap& map, const VolumeSnapshot& parent,
                                size_t clone_count) {
  const size_t depth = parent.volume->ancestors.size() + 1;
  if (depth > kMaxCloneDepth) {
    return make_error(ENOSPC,
                      "a clone of '{}' would be at level {}, and the limit is {}; copy the "
                      "snapshot to a new volume instead",
                      parent.get_name(), depth, kMaxCloneDepth);
  }
  size_t ancestor_count = clone_count * depth;
  std::set<MapVersion> cut_versions{parent.get_cut_version()};
  const Volume* deleted_clone = nullptr;
  for (const auto& [id, volume] : *map.volumes) {
    ancestor_count += volume.ancestors.size();
    for (const Ancestor& ancestor : volume.ancestors) {
      if (ancestor.volume_id != parent.volume->id) continue;
      cut_versions.insert(ancestor.cut.cut_version);
      if (volume.is_deleted() && deleted_clone == nullptr) deleted_clone = &volume;
    }
  }
  const std::string advice =
      deleted_clone == nullptr
          ? ""
          : fmt::format("; deleted clones count until 'symblock volume purge', such as {:?}",
                        deleted_clone->name);
  if (cut_versions.size() > kMaxClonedSnapshotCount) {
    return make_error(ENOSPC, "{} other snapshots of volume {:?} have clones, which is the limit{}",
                      kMaxClonedSnapshotCount, parent.volume->name, advice);
  }
  if (ancestor_count <= kMaxAncestorCount) return {};
  return make_error(ENOSPC, "the levels of all clones would add up to {}, and the limit is {}{}",
                    ancestor_count, kMaxAncestorCount, advice);
}

}  // namespace

Result<VolumeId> create_clones(MapEditor& editor, const std::string& snapshot_name,
                               std::span<const SnapshotId> ids,
                               std::span<const std::string> names) {
  const ClusterMap& map = editor.get_map();
  if (names.empty()) return make_error(EINVAL, "the request names no clone");
  const Result<VolumeSnapshot> parent = get_readable_snapshot(VolumeView(map, ""), snapshot_name);
  if (!parent) return tl::unexpected(parent.error());
  const auto& [volume, snapshot] = *parent;
  if (!ids.empty() && ids.front() != snapshot->id) {
    return make_error(ECANCELED, "snapshot '{}' now has ID {} instead of {}, and was not cloned",
                      snapshot_name, snapshot->id, ids.front());
  }
  // A loss of caches would remove the snapshot's blocks from under its clones.
  if (!is_snapshot_durable(map, volume->id, snapshot->cut_version) &&
      is_rule_enabled("map.clone_only_durable_snapshots")) {
    return make_error(EAGAIN, "snapshot '{}' is not durable yet", snapshot_name);
  }
  if (auto result = check_clone_limits(map, *parent, names.size()); !result) {
    return tl::unexpected(result.error());
  }
  std::vector<Ancestor> ancestors{
      {volume->id, {snapshot->cut_version, snapshot->close_version}, parent->get_size()}};
  std::ranges::copy(volume->ancestors, std::back_inserter(ancestors));
  return create_volumes(editor, names, parent->get_size(), volume->policy)
      .map([&](VolumeId first_id) {
        for (VolumeId id = first_id; id < first_id + names.size(); ++id) {
          Volume clone = *map.find_volume(id);
          clone.ancestors = ancestors;
          editor.put_volume(clone);
        }
        return first_id;
      });
}

}  // namespace symblock
