// The sessions whose completion records outlast their close, because a vhost-user guest may have
// unfinished writes with their request IDs (docs/protocol.md, "Repeated writes").
#pragma once

#include <map>

#include "map/cluster_map.hpp"

namespace symblock {

class RetainedSessions {
 public:
  // `previous` is the map of the last call, or null. Returns whether the completion records of some
  // session may have become unnecessary.
  bool handle_map(const ClusterMap& map, const ClusterMap* previous);

  // Whether the completion records of session `id` can be dropped. `map` is that of handle_map. A
  // session that is newer than it counts as open.
  [[nodiscard]] bool is_session_expired(const ClusterMap& map, SessionId id) const {
    return get_opening_version(id) <= map.version && map.find_session(id) == nullptr &&
           !retention_counts_.contains(id);
  }

 private:
  std::map<SessionId, uint32_t> retention_counts_;
};

}  // namespace symblock
