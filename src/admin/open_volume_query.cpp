#include "admin/open_volume_query.hpp"

#include <cerrno>
#include <thread>

#include "admin/admin_client.hpp"

namespace symblock {
namespace {

constexpr Duration kPageTimeout = std::chrono::seconds(3);
constexpr Duration kReportPollInterval = std::chrono::milliseconds(50);
constexpr Duration kDetachmentTimeout = kOpenVolumeTimeout + 3 * kOpenVolumeReportInterval;

}  // namespace

OpenVolumeList fetch_open_volumes(const RequestSender& send_request) {
  OpenVolumeList list;
  AdminRequest request{.operation = AdminOperation::kListOpenVolumes};
  for (bool has_more = true; has_more;) {
    const Result<AdminReply> reply = send_request(request, kPageTimeout);
    if (!reply || !reply->open_volumes.has_all_reports) {
      list.completeness =
          make_error(EAGAIN, "the attached hosts are unknown ({})",
                     reply ? "a controller does not answer, or has just failed or started"
                           : reply.error().message);
    }
    if (!reply) break;
    const OpenVolumePage& page = reply->open_volumes;
    list.entries.insert(list.entries.end(), page.entries.begin(), page.entries.end());
    list.library_ids.insert(page.library_ids.begin(), page.library_ids.end());
    if (!page.entries.empty()) request.last_open_volume = page.entries.back().get_key();
    has_more = page.has_more;
  }
  return list;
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
