// The volumes that hosts have reported to this controller as open.
#pragma once

#include <map>
#include <span>
#include <string>

#include "admin/admin_messages.hpp"
#include "wire/messenger.hpp"

namespace symblock {

// A report lasts for kOpenVolumeTimeout, even if its channel closes, which bridges its host's move
// to another controller. A library's volumes also stay listed while its channel is open, because
// its process may be paused. All times are running times.
class OpenVolumeTable {
 public:
  // `request.ids` has the first and the last volume ID that the report covers.
  void record_report(ChannelId channel_id, const ClusterMap& map, const Identity& peer,
                     const AdminRequest& request, Timestamp now);
  void handle_close(ChannelId channel_id);
  void erase_expired_reports(Timestamp now);
  void handle_map(const ClusterMap& map, const ClusterMap* previous, Timestamp now);
  // Returns up to `max_count` entries after `last_key`, without the hosts that have lost access.
  [[nodiscard]] OpenVolumePage list_open_volumes(const ClusterMap& map, Timestamp now,
                                                 const OpenVolumeKey& last_key,
                                                 size_t max_count) const;

 private:
  struct Report {
    std::string peer_name;
    std::string host_name;  // Whose grants apply. Empty for an administrator's credential.
    WriterId library_id = 0;
    Timestamp expiry_time{};
    std::map<VolumeId, MapVersion> open_versions;  // The oldest of each volume.
    bool is_channel_open = true;

    [[nodiscard]] bool is_listed(Timestamp now) const {
      return now < expiry_time || (library_id != 0 && is_channel_open);
    }
  };

  std::map<ChannelId, Report> reports_;
  // By then, the hosts of a controller that has failed or restarted have reported again.
  Timestamp completion_time_ = Timestamp::max();
};

// Combines the pages of the controllers that have answered one query.
OpenVolumePage merge_open_volume_pages(std::span<const NodeMetrics> replies);

}  // namespace symblock
