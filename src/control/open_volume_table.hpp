// The volumes that hosts have reported to this controller as open.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/admin_messages.hpp"
#include "wire/messenger.hpp"

namespace symblock {

class OpenVolumeTable {
 public:
  // Replaces the channel's previous report.
  void record_report(ChannelId channel_id, const ClusterMap& map, const Identity& peer,
                     const AdminRequest& request, Timestamp now);
  void erase_report(ChannelId channel_id) { reports_.erase(channel_id); }
  // Returns the open volumes or, if `is_loss_required`, those with an unaccepted loss. Omits the
  // reports that are older than kOpenVolumeTimeout, and the hosts that no longer have access.
  [[nodiscard]] std::vector<HostOpenVolume> list_open_volumes(const ClusterMap& map, Timestamp now,
                                                              bool is_loss_required) const;

 private:
  struct Report {
    std::string peer_name;
    std::string host_name;  // Whose grants apply. Empty for an administrator's credential.
    Timestamp time{};
    std::map<VolumeId, MapVersion> open_versions;  // The oldest of each volume.
  };

  std::map<ChannelId, Report> reports_;
};

}  // namespace symblock
