#include "vhost/volume_opener.hpp"

#include <cerrno>

#include "frontend/export_lookup.hpp"
#include "map/attachments.hpp"

namespace symblock::vhost {
namespace {

constexpr Duration kOpenRetryDelay = std::chrono::seconds(1);

}  // namespace

AttachedVolume* VolumeOpener::try_open() {
  if (!volume_) {
    if (reactor_.get_time() < retry_time_ || !cluster_.is_fetch_finished(fetch_number_)) {
      return nullptr;
    }
    if (const auto started = start_attachment(*store_.get_map()); !started) {
      record_refusal(started.error());
    }
  }
  if (!volume_ || volume_->is_open_pending()) return nullptr;
  if (const auto opened = volume_->finish_open(); !opened) {
    close(AttachedVolume::CloseReason::kDetached);
    record_refusal(opened.error());
    return nullptr;
  }
  refusal_.clear();
  return &*volume_;
}

// Does nothing while there is no session.
Result<void> VolumeOpener::start_attachment(const ClusterMap& map) {
  const VolumeView view(map, cluster_.get_host_name());
  const Result<VolumeSnapshot> found = find_export(view, target_.export_name);
  if (!found) return tl::unexpected(found.error());
  const Volume& volume = *found->volume;
  if (volume.id != target_.volume_id) {
    return make_error(ENOENT, "the name has passed from volume {} to volume {}", target_.volume_id,
                      volume.id);
  }
  is_writable_ = view.get_access(volume.id) == VolumeAccess::kReadWrite;
  // finish_open decides. Asking first saves the two map versions of each refused attempt.
  const Attachment attachment{.host_id = view.get_host_id(),
                              .volume_id = volume.id,
                              .export_name = target_.export_name,
                              .is_writable = is_writable_,
                              .since_version = map.version};
  return check_attachment(map, attachment).map([&](MapVersion /*open_version*/) {
    if (cluster_.get_session() == nullptr) return;
    recovery_version_ = volume.recovery_version;
    volume_.emplace(cluster_, metrics_,
                    AttachedVolume::Target{.export_name = target_.export_name,
                                           .volume = {volume.id, volume.size, map.version},
                                           .is_writable = is_writable_,
                                           .retains_session = is_writable_});
  });
}

void VolumeOpener::record_refusal(const Error& error) {
  refusal_ = error.message;
  retry_time_ = reactor_.get_time() + kOpenRetryDelay;
}

void VolumeOpener::close(AttachedVolume::CloseReason reason) {
  if (volume_) volume_->close(reason);
  volume_.reset();
}

MapVersion VolumeOpener::get_recovery_version() const {
  if (volume_) return recovery_version_;
  const MapPointer map = store_.get_map();
  const Volume* volume = map != nullptr ? map->find_volume(target_.volume_id) : nullptr;
  return volume != nullptr ? volume->recovery_version : 0;
}

AttachedVolume::Status VolumeOpener::get_status() const {
  if (volume_) return volume_->get_status();
  const MapPointer map = store_.get_map();
  const Volume* volume = map != nullptr ? map->find_live_volume(target_.volume_id) : nullptr;
  if (volume == nullptr) return {};
  return {volume->size, VolumeView(*map, cluster_.get_host_name()).get_access(volume->id)};
}

}  // namespace symblock::vhost
