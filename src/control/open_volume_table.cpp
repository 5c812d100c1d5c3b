#include "control/open_volume_table.hpp"

#include <algorithm>

#include "map/data_loss.hpp"
#include "map/volume_access.hpp"

namespace symblock {

void OpenVolumeTable::record_report(ChannelId channel_id, const ClusterMap& map,
                                    const Identity& peer, const AdminRequest& request,
                                    Timestamp now) {
  Report& report = reports_[channel_id];
  report = {.peer_name = peer.name, .host_name = request.host_name, .time = now};
  const VolumeView view(map, report.host_name);
  for (const auto& [volume_id, open_version] : request.open_volumes) {
    if (view.get_access(volume_id) == VolumeAccess::kNone) continue;
    MapVersion& oldest = report.open_versions.try_emplace(volume_id, open_version).first->second;
    oldest = std::min(oldest, open_version);
  }
}

std::vector<HostOpenVolume> OpenVolumeTable::list_open_volumes(const ClusterMap& map, Timestamp now,
                                                               bool is_loss_required) const {
  std::vector<HostOpenVolume> open_volumes;
  for (const auto& [channel_id, report] : reports_) {
    if (now - report.time >= kOpenVolumeTimeout) continue;
    for (const auto& [volume_id, open_version] : report.open_versions) {
      const Volume* volume = map.find_volume(volume_id);
      if (volume == nullptr || (is_loss_required && !has_unaccepted_loss(map, *volume)) ||
          VolumeView(map, report.host_name).get_access(volume_id) == VolumeAccess::kNone) {
        continue;
      }
      open_volumes.push_back({report.host_name.empty() ? report.peer_name : report.host_name,
                              {volume_id, open_version}});
    }
  }
  return open_volumes;
}

}  // namespace symblock
