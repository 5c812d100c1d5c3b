#include "management/attached_hosts.hpp"

#include "map/data_loss.hpp"

namespace symblock {

HostReports fetch_host_reports(ClusterConnection& connection) {
  OpenVolumeList list = fetch_open_volumes(connection.get_request_sender());
  HostReports reports{.completeness = std::move(list.completeness),
                      .library_ids = std::move(list.library_ids)};
  const MapPointer map = connection.get_map();
  const std::string own_name = connection.get_host_name();
  // Linux keeps a device while it has no path, and nobody can report it then.
  for (const auto& [id, host] : *map->hosts) {
    if (host.is_fenced || (!own_name.empty() && host.name != own_name)) continue;
    for (const Grant& grant : host.grants) {
      if (grant.namespace_id == 0) continue;
      list.entries.push_back({host.name, {grant.volume_id, grant.namespace_version}});
    }
  }
  for (const auto& [host_name, open_volume] : list.entries) {
    const Volume* volume = map->find_live_volume(get_base_volume_id(open_volume.volume_id));
    if (volume == nullptr) continue;
    AttachedHosts& hosts = reports.attached_hosts[open_volume.volume_id];
    hosts.names.insert(host_name);
    if (open_volume.volume_id == volume->id &&
        is_opened_before_loss(*map, *volume, open_volume.open_version)) {
      hosts.pre_loss_names.insert(host_name);
    }
  }
  return reports;
}

}  // namespace symblock
