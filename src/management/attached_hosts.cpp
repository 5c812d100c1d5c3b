#include "management/attached_hosts.hpp"

#include <cerrno>
#include <thread>

#include "map/data_loss.hpp"

namespace symblock {
namespace {

constexpr Duration kPageTimeout = std::chrono::seconds(3);
constexpr Duration kReportPollInterval = std::chrono::milliseconds(50);
constexpr Duration kDetachmentTimeout = kOpenVolumeTimeout + 3 * kOpenVolumeReportInterval;

}  // namespace

HostReports fetch_host_reports(ClusterConnection& connection) {
  HostReports reports;
  AdminRequest request{.operation = AdminOperation::kListOpenVolumes};
  for (bool has_more = true; has_more;) {
    const Result<AdminReply> reply = connection.send_request(request, kPageTimeout);
    if (!reply || !reply->open_volumes.has_all_reports) {
      reports.completeness =
          make_error(EAGAIN, "the attached hosts are unknown ({})",
                     reply ? "a controller does not answer, or has just failed or started"
                           : reply.error().message);
    }
    if (!reply) break;
    const MapPointer map = connection.get_map();
    for (const HostOpenVolume& entry : reply->open_volumes.entries) {
      request.last_open_volume = entry.get_key();
      const Volume* volume = map->find_volume(entry.open_volume.volume_id);
      if (volume == nullptr) continue;
      AttachedHosts& hosts = reports.attached_hosts[volume->id];
      hosts.names.insert(entry.host_name);
      if (is_opened_before_loss(*map, *volume, entry.open_volume.open_version)) {
        hosts.pre_loss_names.insert(entry.host_name);
      }
    }
    const std::vector<WriterId>& library_ids = reply->open_volumes.library_ids;
    reports.library_ids.insert(library_ids.begin(), library_ids.end());
    has_more = reply->open_volumes.has_more;
  }
  return reports;
}

Result<void> wait_for_detachment(const std::function<Result<void>()>& check) {
  const auto start_time = std::chrono::steady_clock::now();
  while (true) {
    const Duration elapsed = std::chrono::steady_clock::now() - start_time;
    Result<void> result = check();
    if (result || elapsed > (result.error().code == EBUSY ? kDetachmentTimeout : kAdminTimeout)) {
      return result;
    }
    std::this_thread::sleep_for(kReportPollInterval);
  }
}

}  // namespace symblock
