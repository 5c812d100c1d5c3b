// Remembers recent late links and evictions, which tell which end of a failed link is its cause.
// The nodes of one machine share its network interface, so they count as one.
#pragma once

#include <map>

#include "map/cluster_map.hpp"

namespace symblock {

class LinkHistory {
 public:
  void record_late_link(NodeId peer, Timestamp now) { late_link_times_[peer] = now; }
  void record_evictions(const ClusterMap& previous, const ClusterMap& map, NodeId self,
                        Timestamp now);
  void erase_before(Timestamp time);

  [[nodiscard]] uint32_t count_late_machines(const ClusterMap& map) const;
  [[nodiscard]] uint32_t count_evictions_on_machine(const ClusterMap& map, NodeId node) const;

 private:
  std::map<NodeId, Timestamp> late_link_times_;
  std::multimap<NodeId, Timestamp> eviction_times_;
};

}  // namespace symblock
