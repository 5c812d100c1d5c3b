// Decides from the controllers' reports when the writes that an admin request forbids are final.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "admin/admin_messages.hpp"
#include "control/version_barrier.hpp"

namespace symblock {

class FenceTracker {
 public:
  void handle_map(const MapPointer& map);
  // Reports accumulate until they cover `awaited_version`.
  void add_reports(const ClusterMap& map, const std::vector<NodeMetrics>& reports,
                   MapVersion awaited_version);
  // `request` was committed in `version`. Writes that it does not concern may be unfinished.
  [[nodiscard]] bool has_taken_effect(const AdminRequest& request, MapVersion version) const;
  // Whether no home can answer with a map that is older than `version`.
  [[nodiscard]] bool is_adopted(MapVersion version) const { return version <= fenced_version_; }

 private:
  [[nodiscard]] bool is_in_scope(const AdminRequest& request, const RevokedWrite& write) const;
  [[nodiscard]] bool may_belong_to_host(SessionId id, const std::string& host_name) const;

  MapPointer map_;
  // The newest closed sessions. An administrator's has an empty host name.
  std::map<SessionId, std::string> closed_session_hosts_;
  std::deque<SessionId> closed_session_ids_;

  // No write that was forbidden up to this version can take effect, except for those listed.
  MapVersion fenced_version_ = 0;
  std::set<RevokedWrite> unfinished_writes_;
  // The reports since then.
  VersionBarrier barrier_;
  std::set<RevokedWrite> reported_writes_;
};

}  // namespace symblock
