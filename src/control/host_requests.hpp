// Confines the admin requests of hosts to their own sessions, and limits their rate.
#pragma once

#include <map>

#include "admin/admin_messages.hpp"
#include "wire/messenger.hpp"

namespace symblock {

class HostRequestFilter {
 public:
  // Returns an error if `host` may not send `request` now, and otherwise restricts the request to
  // that host. `pending_count` is the number of its unanswered requests.
  Result<void> admit_request(const ClusterMap& map, const Identity& host, size_t pending_count,
                             Timestamp now, AdminRequest& request);

 private:
  [[nodiscard]] bool is_update_overdue(SessionId id, Timestamp now) const;
  void record_update(const ClusterMap& map, SessionId id, Timestamp now);

  // The time by which a host's past changes would have been made at the sustained rate.
  // Attachments are counted apart from sessions: their key has `true`.
  std::map<std::pair<HostId, bool>, Timestamp> sustained_times_;
  // Of each session's last admitted kUpdateAttachments.
  std::map<SessionId, Timestamp> update_times_;
};

}  // namespace symblock
