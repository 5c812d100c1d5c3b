#include "admin/open_volume_reporter.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "wire/handshake_messages.hpp"

namespace symblock {
namespace {

// An entry takes at most 15 bytes, which leaves 2 KiB for the rest of the request.
constexpr size_t kMaxReportPageSize = kMaxHostControlBodySize / 20;

}  // namespace

OpenVolumeReporter::OpenVolumeReporter(Reactor& reactor, AdminClient& client, std::string host_name,
                                       WriterId library_id)
    : client_(client),
      host_name_(std::move(host_name)),
      library_id_(library_id),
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
  std::ranges::sort(open_volumes, {}, [](const OpenVolume& entry) {
    return std::pair(entry.volume_id, entry.open_version);
  });
  open_volumes.erase(std::ranges::unique(open_volumes, {}, &OpenVolume::volume_id).begin(),
                     open_volumes.end());
  return open_volumes;
}

void OpenVolumeReporter::send_report() {
  const std::vector<OpenVolume> open_volumes = list_open_volumes();
  // A library that does not report may have any of its host's volumes open.
  const bool is_needed = !open_volumes.empty() || !was_last_report_empty_ || library_id_ != 0;
  if (pending_page_count_ != 0 || !is_needed) return;
  was_last_report_empty_ = open_volumes.empty();
  std::span remaining(open_volumes);
  for (VolumeId last_id = 0; last_id != UINT64_MAX;) {
    const auto page = remaining.first(std::min(remaining.size(), kMaxReportPageSize));
    remaining = remaining.subspan(page.size());
    const VolumeId first_id = last_id + 1;
    last_id = remaining.empty() ? UINT64_MAX : page.back().volume_id;
    ++pending_page_count_;
    client_.submit({.operation = AdminOperation::kReportOpenVolumes,
                    .ids = {first_id, last_id},
                    .host_name = host_name_,
                    .library_id = library_id_,
                    .open_volumes = {page.begin(), page.end()}},
                   kOpenVolumeTimeout,
                   [this](const Result<AdminReply>& /*reply*/) { --pending_page_count_; });
  }
}

}  // namespace symblock
