#include "map/volume_seals.hpp"

#include <cerrno>
#include <set>
#include <vector>

#include "map/attachments.hpp"
#include "map/catalog_transitions.hpp"

namespace symblock {
namespace {

Result<std::vector<Volume>> get_detached_volumes(const ClusterMap& map,
                                                 std::span<const std::string> names,
                                                 bool allows_attached) {
  if (allows_attached) return get_volumes(map, names);
  const std::set<std::string_view> name_set(names.begin(), names.end());
  for (const auto& [id, attachment] : *map.attachments) {
    const Volume* volume = map.find_live_volume(attachment.volume_id);
    if (volume != nullptr && name_set.contains(volume->name) && !is_interrupted(map, attachment)) {
      return make_error(EBUSY, "volume {:?} is attached by {:?}", volume->name,
                        get_client_name(map, attachment));
    }
  }
  return get_volumes(map, names);
}

}  // namespace

Result<void> seal_volumes(MapEditor& editor, std::span<const std::string> names,
                          bool allows_attached) {
  return get_detached_volumes(editor.get_map(), names, allows_attached)
      .map([&](std::vector<Volume> volumes) {
        for (Volume& volume : volumes) {
          volume.seal_version = editor.get_map().version;
          editor.put_volume(volume);
        }
      });
}

void unseal_volumes(MapEditor& editor, std::span<const VolumeId> ids, MapVersion seal_version) {
  for (const VolumeId id : ids) {
    const Volume* sealed = editor.get_map().find_volume(id);
    if (sealed == nullptr || sealed->seal_version == 0 || sealed->seal_version > seal_version) {
      continue;
    }
    Volume volume = *sealed;
    volume.seal_version = 0;
    editor.put_volume(volume);
  }
}

Result<void> check_volumes_sealed(const ClusterMap& map, std::span<const std::string> names,
                                  MapVersion seal_version, bool allows_attached) {
  const Result<std::vector<Volume>> volumes = get_detached_volumes(map, names, allows_attached);
  if (!volumes) return tl::unexpected(volumes.error());
  for (const Volume& volume : *volumes) {
    if (volume.seal_version != 0 && volume.seal_version == seal_version) continue;
    return make_error(ECANCELED,
                      "volume {:?} may have been used since its check in map version {}, and was "
                      "not deleted",
                      volume.name, seal_version);
  }
  return {};
}

}  // namespace symblock
