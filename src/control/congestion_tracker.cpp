#include "control/congestion_tracker.hpp"

#include <algorithm>

#include "control/node_selection.hpp"

namespace symblock {

bool CongestionTracker::record_notice(const ClusterMap& map, const CongestionNotice& notice,
                                      Timestamp now, Timestamp min_time) {
  const Node* node = map.find_node(notice.node);
  if (node == nullptr || node->incarnation != notice.incarnation) return false;
  Entry& entry = entries_[notice.node];
  if (entry.notice.incarnation == notice.incarnation && entry.notice.sequence >= notice.sequence) {
    return false;
  }
  return std::exchange(entry, {notice, now}).receive_time <= min_time;
}

std::vector<CongestionNotice> CongestionTracker::list_notices(Timestamp min_time) const {
  std::vector<CongestionNotice> notices;
  for (const auto& [id, entry] : entries_) {
    if (entry.receive_time > min_time) notices.push_back(entry.notice);
  }
  return notices;
}

bool CongestionTracker::is_congested(const ClusterMap& map, NodeId node, Timestamp min_time) const {
  return std::ranges::any_of(list_notices(min_time), [&](const CongestionNotice& notice) {
    return map.is_node_up(node) && map.is_node_up(notice.node) &&
           is_same_machine(*map.find_node(node), *map.find_node(notice.node));
  });
}

}  // namespace symblock
