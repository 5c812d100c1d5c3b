#include "map/volume_access.hpp"

#include <absl/strings/escaping.h>

#include <cerrno>

namespace symblock {

uint64_t compute_provisioned_bytes(const ClusterMap& map) {
  uint64_t sum = 0;
  for (const auto& [id, volume] : *map.volumes) {
    if (!volume.is_deleted()) sum += std::min(volume.size, UINT64_MAX - sum);
  }
  return sum;
}

Result<const Volume*> VolumeView::get_volume(std::string_view name) const {
  Result<const Volume*> volume = get_unsealed_volume(name);
  if (!volume || (*volume)->rollback_version == 0) return volume;
  if ((*volume)->is_replica) {
    return make_error(EBUSY, "volume '{}' is a replica, and only its snapshots can be opened",
                      name);
  }
  return make_error(EBUSY, "volume '{}' is closed for a rollback; see 'symblock status'", name);
}

Result<const Volume*> VolumeView::get_unsealed_volume(std::string_view name) const {
  Result<const Volume*> volume = get_listed_volume(name);
  if (!volume || (*volume)->seal_version == 0) return volume;
  return make_error(EBUSY, "volume '{}' is being deleted", name);
}

Result<const Volume*> VolumeView::get_listed_volume(std::string_view name) const {
  constexpr size_t kMaxQuotedNameSize = 256;
  const Volume* volume = map_.find_volume(name);
  if (volume != nullptr && get_access(volume->id) != VolumeAccess::kNone) return volume;
  const std::string quoted_name = absl::CHexEscape(std::string(name.substr(0, kMaxQuotedNameSize)));
  if (!is_restricted_) return make_error(ENOENT, "volume '{}' does not exist", quoted_name);
  if (host_ == nullptr) return make_error(EACCES, "the client's host does not exist");
  if (host_->is_fenced) return make_error(EACCES, "host '{}' is fenced", host_->name);
  return make_error(EACCES, "volume '{}' is not granted to host '{}'", quoted_name, host_->name);
}

std::vector<const Volume*> VolumeView::list_volumes() const {
  std::vector<const Volume*> volumes;
  for (const auto& [id, volume] : *map_.volumes) {
    if (get_access(id) != VolumeAccess::kNone) volumes.push_back(&volume);
  }
  return volumes;
}

}  // namespace symblock
