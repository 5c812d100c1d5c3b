#include "control/sole_writer_planner.hpp"

#include <set>
#include <utility>

#include "base/test_hooks.hpp"
#include "control/node_messages.hpp"
#include "control/node_selection.hpp"

namespace symblock {

void SoleWriterPlanner::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = *context_.get_map();
  if (previous != nullptr && previous->volumes == map.volumes) return;
  std::set<MapVersion> versions;
  for (const auto& [id, volume] : *map.volumes) {
    if (volume.is_sole_writer_revoked) versions.insert(volume.sole_writer_version);
  }
  oldest_revocation_version_ = versions.empty() ? 0 : *versions.begin();
  newest_revocation_version_ = versions.empty() ? 0 : *versions.rbegin();
}

void SoleWriterPlanner::handle_tick() {
  if (!unforwarded_requests_.empty()) {
    const SoleWriterRequests requests = std::exchange(unforwarded_requests_, {});
    if (!context_.can_rely_on_planner()) record_requests(requests);
    if (!context_.is_planner()) {
      send_encoded(context_.get_channel(context_.get_planner_id()), MessageType::kWrittenVolumes,
                   WrittenVolumes{.sole_writers = requests});
    }
  }
  if (newest_revocation_version_ > adopted_version_ &&
      context_.get_running_time() >= next_collection_time_ && !context_.can_rely_on_planner()) {
    collect_adopted_versions();
  }
}

// A shard's fenced_map_version advances only while all of its homes are active.
void SoleWriterPlanner::collect_adopted_versions() {
  next_collection_time_ = Timestamp::max();
  const auto handle_replies = [this](const std::vector<NodeMetrics>& reports) {
    const ClusterMap& map = *context_.get_map();
    next_collection_time_ = context_.get_running_time() + context_.options.mark_interval;
    std::map<NodeId, MapVersion> node_versions;
    for (const NodeMetrics& report : reports) {
      if (!report.is_ahead_of_reply) node_versions[report.node] = report.fenced_map_version;
    }
    adopted_version_ = barrier_.add_reports(map, node_versions);
    if (!is_rule_enabled("control.revoke_at_every_home")) adopted_version_ = map.version;
  };
  collector_.collect_metrics(list_up_node_ids(*context_.get_map(), NodeRole::kController),
                             handle_replies);
}

void SoleWriterPlanner::apply_changes(MapEditor& editor) const {
  change_sole_writers(editor, requests_);
  remove_revoked_sole_writers(editor, adopted_version_);
}

}  // namespace symblock
