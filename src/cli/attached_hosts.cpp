#include "cli/attached_hosts.hpp"

#include <algorithm>
#include <thread>

#include "cli/command_error.hpp"
#include "map/data_loss.hpp"

namespace symblock {
namespace {

std::map<VolumeId, AttachedHosts> query_controllers(ClusterConnection& connection,
                                                    const std::set<VolumeId>& volume_ids) {
  const AdminReply reply =
      require_success(connection.send_request({.operation = AdminOperation::kGetMetrics}));
  const MapPointer map = connection.get_map();
  std::map<VolumeId, AttachedHosts> hosts;
  for (const NodeMetrics& metrics : reply.metrics) {
    for (const auto& [host_name, open_volume] : metrics.open_volumes) {
      const Volume* volume = map->find_volume(open_volume.volume_id);
      if (volume == nullptr || !volume_ids.contains(volume->id)) continue;
      hosts[volume->id].names.insert(host_name);
      if (is_opened_before_loss(*map, *volume, open_volume.open_version)) {
        hosts[volume->id].pre_loss_names.insert(host_name);
      }
    }
  }
  return hosts;
}

}  // namespace

std::map<VolumeId, AttachedHosts> fetch_attached_hosts(ClusterConnection& connection,
                                                       const std::set<VolumeId>& volume_ids,
                                                       bool awaits_detachment) {
  if (volume_ids.empty()) return {};
  // A controller that has just started has no reports yet.
  std::this_thread::sleep_for(2 * kOpenVolumeReportInterval);
  const auto is_detached = [](const auto& entry) { return entry.second.pre_loss_names.empty(); };
  for (Duration elapsed{};; elapsed += kOpenVolumeReportInterval) {
    auto hosts = query_controllers(connection, volume_ids);
    if (!awaits_detachment || elapsed >= kOpenVolumeTimeout ||
        std::ranges::all_of(hosts, is_detached)) {
      return hosts;
    }
    std::this_thread::sleep_for(kOpenVolumeReportInterval);
  }
}

}  // namespace symblock
