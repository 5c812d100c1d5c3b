// Tracks the machines whose heartbeats queue behind incoming requests. It does no I/O.
// docs/control-plane.md has the rules.
#pragma once

#include <map>
#include <vector>

#include "control/node_messages.hpp"
#include "map/cluster_map.hpp"

namespace symblock {

class CongestionTracker {
 public:
  // Ignores a notice that is not newer than the last one of its process. Returns whether it is
  // the first of its node after `min_time`.
  bool record_notice(const ClusterMap& map, const CongestionNotice& notice, Timestamp now,
                     Timestamp min_time);
  // Returns the notices that were first received after `min_time`.
  [[nodiscard]] std::vector<CongestionNotice> list_notices(Timestamp min_time) const;
  // Returns whether one of those is from the machine of `node`.
  [[nodiscard]] bool is_congested(const ClusterMap& map, NodeId node, Timestamp min_time) const;

 private:
  struct Entry {
    CongestionNotice notice;
    Timestamp receive_time = Timestamp::min();
  };

  std::map<NodeId, Entry> entries_;
};

}  // namespace symblock
