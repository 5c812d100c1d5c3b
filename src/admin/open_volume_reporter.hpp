// Tells a controller which volumes a host has open, so that `recover` and `volume delete` can
// refuse them. No data depends on these reports.
#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "admin/admin_client.hpp"

namespace symblock {

// The volume is reported for as long as this exists. It may outlive the reporter.
using OpenVolumePointer = std::shared_ptr<const OpenVolume>;

class OpenVolumeReporter {
 public:
  // `client` belongs to `reactor` and is destroyed with the reporter. An empty `host_name` stands
  // for the name in the client's identity. A library also passes its Session::library_id.
  OpenVolumeReporter(Reactor& reactor, AdminClient& client, std::string host_name,
                     WriterId library_id = 0);

  // Thread-safe.
  [[nodiscard]] OpenVolumePointer add_open_volume(VolumeId volume_id, MapVersion open_version);

 private:
  // Returns the oldest of each volume, ordered by ID.
  std::vector<OpenVolume> list_open_volumes();
  void send_report();

  AdminClient& client_;
  const std::string host_name_;
  const WriterId library_id_;
  std::mutex mutex_;  // For open_volumes_.
  std::vector<std::weak_ptr<const OpenVolume>> open_volumes_;
  size_t pending_page_count_ = 0;
  bool was_last_report_empty_ = true;
  std::unique_ptr<Registration> timer_;
};

}  // namespace symblock
