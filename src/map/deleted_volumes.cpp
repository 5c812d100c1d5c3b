#include "map/deleted_volumes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <set>
#include <utility>

#include "base/test_hooks.hpp"
#include "map/attachments.hpp"
#include "map/catalog_transitions.hpp"
#include "map/host_transitions.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

// No administrator can have this name.
constexpr const char* kAuditName = "(cluster)";
constexpr size_t kMaxAuditedNameCount = 4;

Result<Volume> get_deleted_volume(const ClusterMap& map, VolumeId id, MapVersion known_version) {
  const Volume* volume = map.find_volume(id);
  if (volume == nullptr) return make_error(ENOENT, "volume {} has been purged", id);
  if (!volume->is_deleted() || volume->deletion_version > known_version) {
    return make_error(ECANCELED,
                      "volume {:?} with ID {} has been undeleted since map version {}, and was not "
                      "changed",
                      volume->name, id, known_version);
  }
  return *volume;
}

void purge_with_audit_entry(MapEditor& editor, const std::vector<VolumeId>& ids,
                            std::string_view reason, uint64_t wall_time) {
  std::vector<std::string> names;
  for (const VolumeId id : std::span(ids).first(std::min(ids.size(), kMaxAuditedNameCount))) {
    names.push_back(fmt::format("{:?} (ID {})", editor.get_map().find_volume(id)->name, id));
  }
  if (ids.size() > names.size()) names.push_back(fmt::format("{} more", ids.size() - names.size()));
  editor.add_audit_entry(
      {.time = wall_time,
       .administrator_name = kAuditName,
       .request = fmt::format("volume purge {}, because {}", fmt::join(names, ", "), reason)});
  editor.erase_volumes({ids.begin(), ids.end()});
}

}  // namespace

std::vector<const Volume*> list_deleted_volumes(const ClusterMap& map) {
  std::vector<const Volume*> volumes;
  if (count_live_volumes(map) == map.volumes->size()) return volumes;
  for (const auto& [id, volume] : *map.volumes) {
    if (volume.is_deleted()) volumes.push_back(&volume);
  }
  std::ranges::stable_sort(volumes, {}, &Volume::deletion_version);
  return volumes;
}

Result<void> mark_volumes_deleted(MapEditor& editor, std::span<const std::string> names,
                                  uint64_t deletion_time) {
  return get_volumes(editor.get_map(), names).map([&](std::vector<Volume> volumes) {
    for (Volume& volume : volumes) {
      volume.deletion_version = editor.get_map().version;
      volume.deletion_time = deletion_time;
      volume.seal_version = 0;
      editor.put_volume(volume);
    }
    erase_grants_of_deleted_volumes(editor);
  });
}

Result<void> undelete_volume(MapEditor& editor, VolumeId id, const std::string& name,
                             MapVersion known_version) {
  const ClusterMap& map = editor.get_map();
  return get_deleted_volume(map, id, known_version).and_then([&](Volume volume) -> Result<void> {
    if (map.find_volume(name) != nullptr) {
      return make_error(EEXIST, "volume {:?} already exists; choose another name with --name",
                        name);
    }
    volume.name = name;
    volume.deletion_version = 0;
    volume.deletion_time = 0;
    if (is_rule_enabled("map.undeletion_invalidates_handles"))
      volume.recovery_version = map.version;
    if (map.settings.cluster_version >= kClusterVersion5) volume.undeletion_version = map.version;
    return check_volume(volume)
        .and_then([&] { return check_names_unreserved(map, {&name, 1}, id); })
        .map([&] { editor.put_volume(volume); });
  });
}

Result<void> purge_volumes(MapEditor& editor, std::span<const VolumeId> ids,
                           MapVersion known_version) {
  for (const VolumeId id : ids) {
    const Result<Volume> volume = get_deleted_volume(editor.get_map(), id, known_version);
    // The cluster may have purged it since the sender's map.
    if (!volume && volume.error().code != ENOENT) return tl::unexpected(volume.error());
  }
  editor.erase_volumes({ids.begin(), ids.end()});
  return {};
}

Transition make_purge_transition(std::vector<VolumeId> ids, MapVersion known_version,
                                 std::string reason, uint64_t wall_time) {
  return [=, ids = std::move(ids), reason = std::move(reason)](MapEditor& editor) -> Result<void> {
    std::vector<VolumeId> purged_ids = ids;
    std::erase_if(purged_ids, [&](VolumeId id) {
      return !get_deleted_volume(editor.get_map(), id, known_version) &&
             (editor.get_map().find_volume(id) == nullptr ||
              is_rule_enabled("map.purge_skips_undeleted_volumes"));
    });
    if (purged_ids.empty()) {
      return make_error(ESTALE, "none of {} volumes has stayed deleted since map version {}",
                        ids.size(), known_version);
    }
    purge_with_audit_entry(editor, purged_ids, reason, wall_time);
    return {};
  };
}

void purge_excess_volumes(MapEditor& editor, uint64_t wall_time) {
  const ClusterMap& map = editor.get_map();
  if (map.volumes->size() <= kMaxVolumeCount) return;
  std::vector<VolumeId> ids;
  for (const Volume* volume : list_deleted_volumes(map)) {
    if (map.volumes->size() - ids.size() > kMaxVolumeCount) ids.push_back(volume->id);
  }
  purge_with_audit_entry(editor, ids, fmt::format("the limit is {} volumes", kMaxVolumeCount),
                         wall_time);
}

}  // namespace symblock
