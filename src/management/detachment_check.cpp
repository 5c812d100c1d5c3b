#include "management/detachment_check.hpp"

#include <fmt/format.h>

#include "management/volume_usage.hpp"

namespace symblock {
namespace {

// A process that is paused or cut off cannot be told from one that has ended.
Result<void> check_library_reports(const ClusterMap& map, const std::set<WriterId>& library_ids,
                                   const std::vector<const Volume*>& volumes) {
  for (const auto& [id, session] : *map.sessions) {
    if (session.library_id == 0 || library_ids.contains(session.library_id)) continue;
    const Host* host = map.find_host(session.host_id);
    for (const Volume* volume : volumes) {
      if (host != nullptr && host->find_grant(volume->id) == nullptr) continue;
      return make_error(
          EBUSY,
          "volume '{0}' may be attached by {1}, a process that does not answer (if it "
          "has ended, run 'symblock session close {1}')",
          volume->name, session.owner_name);
    }
  }
  return {};
}

}  // namespace

Result<void> check_volumes_detached(ClusterConnection& connection,
                                    const std::vector<const Volume*>& volumes,
                                    bool includes_snapshots) {
  return wait_for_detachment([&]() -> Result<void> {
    const VolumeUsage usage = fetch_volume_usage(connection);
    const MapPointer map = connection.get_map();
    for (const Volume* volume : volumes) {
      for (const SnapshotCut cut :
           includes_snapshots ? map->get_cuts(volume->id) : SnapshotCuts()) {
        const auto hosts =
            usage.attached_hosts.find(make_snapshot_volume_id(volume->id, cut.cut_version));
        if (hosts == usage.attached_hosts.end()) continue;
        return make_error(EBUSY, "a snapshot of volume '{}' is attached by {}", volume->name,
                          fmt::join(hosts->second, ", "));
      }
      if (!usage.attached_hosts.contains(volume->id)) continue;
      const auto& names = usage.attached_hosts.at(volume->id);
      const bool has_nvme_host = std::ranges::any_of(names, [&](const std::string& name) {
        const Host* host = map->find_host(name);
        return host != nullptr && !host->nvme.nqn.empty();
      });
      return make_error(
          EBUSY, "volume '{}' is attached by {}{}", volume->name, fmt::join(names, ", "),
          has_nvme_host ? " (a host with an NQN counts until 'symblock host revoke')" : "");
    }
    return usage.report_completeness.and_then(
        [&] { return check_library_reports(*map, usage.library_ids, volumes); });
  });
}

}  // namespace symblock
