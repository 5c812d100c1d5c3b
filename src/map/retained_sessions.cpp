#include "map/retained_sessions.hpp"

#include "base/test_hooks.hpp"

namespace symblock {

bool RetainedSessions::handle_map(const ClusterMap& map, const ClusterMap* previous) {
  bool may_have_expired = previous == nullptr || previous->sessions != map.sessions;
  if (!is_rule_enabled("map.retain_sessions")) return may_have_expired;
  const auto update_counts = [&](AttachmentId id, const Attachment* attachment) {
    if (attachment != nullptr) {
      for (const auto& retention : attachment->retentions)
        ++retention_counts_[retention.session_id];
    }
    const Attachment* old = previous != nullptr ? previous->find_attachment(id) : nullptr;
    if (old == nullptr) return;
    for (const auto& retention : old->retentions) {
      if (--retention_counts_.at(retention.session_id) != 0) continue;
      retention_counts_.erase(retention.session_id);
      may_have_expired |= map.find_session(retention.session_id) == nullptr;
    }
  };
  map.attachments->for_each_change(find_table(previous, &ClusterMap::attachments), update_counts);
  return may_have_expired;
}

}  // namespace symblock
