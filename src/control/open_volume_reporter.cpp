#include "control/open_volume_reporter.hpp"

#include <utility>

namespace symblock {

OpenVolumeReporter::OpenVolumeReporter(Reactor& reactor, AdminClient& client, std::string host_name)
    : client_(client),
      host_name_(std::move(host_name)),
      timer_(reactor.add_timer(kOpenVolumeReportInterval, [this] { send_report(); })) {}

OpenVolumePointer OpenVolumeReporter::add_open_volume(VolumeId volume_id, MapVersion open_version) {
  auto open_volume = std::make_shared<const OpenVolume>(OpenVolume{volume_id, open_version});
  const std::scoped_lock lock(mutex_);
  open_volumes_.push_back(open_volume);
  return open_volume;
}

std::vector<OpenVolume> OpenVolumeReporter::list_open_volumes() {
  const std::scoped_lock lock(mutex_);
  std::vector<OpenVolume> open_volumes;
  std::erase_if(open_volumes_, [&](const auto& entry) {
    const OpenVolumePointer open_volume = entry.lock();
    if (open_volume != nullptr) open_volumes.push_back(*open_volume);
    return open_volume == nullptr;
  });
  return open_volumes;
}

void OpenVolumeReporter::send_report() {
  std::vector<OpenVolume> open_volumes = list_open_volumes();
  if (is_report_pending_ || (open_volumes.empty() && was_last_report_empty_)) return;
  was_last_report_empty_ = open_volumes.empty();
  is_report_pending_ = true;
  client_.submit({.operation = AdminOperation::kReportOpenVolumes,
                  .host_name = host_name_,
                  .open_volumes = std::move(open_volumes)},
                 kOpenVolumeTimeout,
                 [this](const Result<AdminReply>& /*reply*/) { is_report_pending_ = false; });
}

}  // namespace symblock
