#include "control/mark_maintainer.hpp"

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"
#include "control/node_messages.hpp"
#include "control/node_selection.hpp"
#include "map/mark_transitions.hpp"

namespace symblock {
namespace {

// Volumes that become idle between two checks share their map versions.
constexpr int kChecksPerIdleTimeout = 8;
// Map versions never wrap around, and last 34 years at one per second. So after a burst of this
// size, marks get this many versions per idle timeout, or per its default if that is shorter.
constexpr int kChangesPerIdleTimeout = 30;

std::vector<VolumeId> list_ids(const std::set<VolumeId>& ids) { return {ids.begin(), ids.end()}; }

}  // namespace

void MarkMaintainer::submit_written_volumes(const std::vector<VolumeId>& ids) {
  unforwarded_ids_.insert(ids.begin(), ids.end());
}

void MarkMaintainer::record_written_volumes(const std::vector<VolumeId>& ids) {
  // The store is never behind the shards, unlike this loop's adopted map.
  const MapPointer map = context_.store.get_map();
  if (context_.get_map() == nullptr) return;
  for (const VolumeId id : ids) {
    const Volume* volume = map->find_volume(id);
    if (volume == nullptr) continue;
    if (needs_mark(*volume)) unconfirmed_ids_.insert(id);
    write_times_[id] = context_.get_running_time();
    idle_ids_.erase(id);
  }
}

void MarkMaintainer::handle_map(const ClusterMap* previous) {
  sole_writers_.handle_map(previous);
  const ClusterMap& map = *context_.get_map();
  if (previous != nullptr && previous->volumes == map.volumes &&
      previous->newest_losses == map.newest_losses) {
    return;
  }
  std::set<MapVersion> versions;
  for (const auto& [id, volume] : *map.volumes) {
    if (is_awaiting_destage(map, volume)) versions.insert(volume.clearing_version);
  }
  oldest_clearing_version_ = versions.empty() ? 0 : *versions.begin();
  newest_clearing_version_ = versions.empty() ? 0 : *versions.rbegin();
}

void MarkMaintainer::handle_tick() {
  if (context_.node.role != NodeRole::kController ||
      context_.get_admitted_id(*context_.get_map()) == 0) {
    return;
  }
  const Timestamp now = context_.get_running_time();
  if (!unforwarded_ids_.empty()) forward_written_volumes();
  if (now >= next_idle_check_time_) find_idle_volumes();
  if (newest_clearing_version_ > stored_version_ && !is_collecting_ &&
      now >= next_collection_time_ && !context_.can_rely_on_planner()) {
    collect_stored_versions();
  }
  if ((!unconfirmed_ids_.empty() || !confirming_ids_.empty()) && now >= next_confirmation_time_) {
    confirm_controllers();
  }
  sole_writers_.handle_tick();
  const bool has_changes =
      sole_writers_.has_changes() || !requested_ids_.empty() || !idle_ids_.empty() ||
      (oldest_clearing_version_ != 0 && oldest_clearing_version_ <= stored_version_);
  if (has_changes && !is_proposing_ && now >= next_proposal_time_) propose_changes();
}

// A report that is lost costs only time: the shards repeat it while the writes continue.
void MarkMaintainer::forward_written_volumes() {
  const std::vector<VolumeId> ids = list_ids(std::exchange(unforwarded_ids_, {}));
  if (!context_.can_rely_on_planner()) record_written_volumes(ids);
  if (context_.is_planner()) return;
  send_encoded(context_.get_channel(context_.get_planner_id()), MessageType::kWrittenVolumes,
               WrittenVolumes{ids});
}

// A controller that the map lists as up may have lost its cache already. That loss would be
// declared after the new mark, and so affect a volume that had no data in the cache.
void MarkMaintainer::confirm_controllers() {
  next_confirmation_time_ = Timestamp::max();
  if (confirming_ids_.empty()) {
    confirming_ids_ = std::exchange(unconfirmed_ids_, {});
    confirmed_nodes_.clear();
  }
  const auto handle_replies = [this](const std::vector<NodeMetrics>& replies) {
    for (const NodeMetrics& reply : replies) confirmed_nodes_.insert(reply.node);
    if (list_unconfirmed_controllers().empty() ||
        !is_rule_enabled("control.confirm_before_marking")) {
      requested_ids_.merge(std::exchange(confirming_ids_, {}));
    }
    next_confirmation_time_ = context_.get_running_time() + context_.options.mark_interval;
  };
  collector_.collect_metrics(list_unconfirmed_controllers(), handle_replies);
}

// In a large cluster some controller is late in nearly every round, so the answers accumulate.
std::vector<NodeId> MarkMaintainer::list_unconfirmed_controllers() const {
  std::vector<NodeId> ids = list_up_node_ids(*context_.get_map(), NodeRole::kController);
  std::erase_if(ids, [this](NodeId id) { return confirmed_nodes_.contains(id); });
  return ids;
}

void MarkMaintainer::find_idle_volumes() {
  const Timestamp now = context_.get_running_time();
  const Duration timeout = context_.options.mark_idle_timeout;
  next_idle_check_time_ = now + timeout / kChecksPerIdleTimeout;
  idle_ids_.clear();
  const std::map<VolumeId, Timestamp> previous_times = std::exchange(write_times_, {});
  if (!context_.is_planner()) return;
  for (const auto& [id, volume] : *context_.get_map()->volumes) {
    if (volume.mark != DirtyMark::kSet) continue;
    const auto previous = previous_times.find(id);
    const Timestamp write_time = previous == previous_times.end() ? now : previous->second;
    write_times_.emplace_hint(write_times_.end(), id, write_time);
    if (now - write_time >= timeout) idle_ids_.insert(id);
  }
}

void MarkMaintainer::collect_stored_versions() {
  is_collecting_ = true;
  const std::vector<NodeId> controllers =
      list_up_node_ids(*context_.get_map(), NodeRole::kController);
  collector_.collect_metrics(controllers, [this](const std::vector<NodeMetrics>& metrics) {
    is_collecting_ = false;
    next_collection_time_ = context_.get_running_time() + context_.options.mark_interval;
    std::map<NodeId, MapVersion> node_versions;
    for (const NodeMetrics& report : metrics)
      node_versions[report.node] = report.stored_map_version;
    stored_version_ = stored_barrier_.add_reports(*context_.get_map(), node_versions);
  });
}

void MarkMaintainer::schedule_next_proposal(bool has_committed) {
  const Timestamp now = context_.get_running_time();
  const Duration period =
      std::min(context_.options.mark_idle_timeout, ControlOptions().mark_idle_timeout);
  if (has_committed) {
    sustained_time_ = std::max(sustained_time_, now) + period / kChangesPerIdleTimeout;
  }
  next_proposal_time_ = std::max(now + context_.options.mark_interval, sustained_time_ - period);
}

void MarkMaintainer::propose_changes() {
  is_proposing_ = true;
  // The inputs are read at each run, since a proposal may outlast an outage of the database.
  const auto proposed_ids = std::make_shared<std::vector<VolumeId>>();
  const auto transition = [this, proposed_ids](MapEditor& editor) -> Result<void> {
    const uint64_t edit_count = editor.get_edit_count();
    *proposed_ids = list_ids(requested_ids_);
    set_marks(editor, *proposed_ids);
    finish_clearing_marks(editor, stored_version_);
    begin_clearing_marks(editor, list_ids(idle_ids_));
    sole_writers_.apply_changes(editor);
    if (editor.get_edit_count() == edit_count) return make_error(EALREADY, "no mark can change");
    return {};
  };
  context_.proposer.propose(transition, Urgency::kBatched,
                            [this, proposed_ids](const Result<void>& result) {
                              is_proposing_ = false;
                              schedule_next_proposal(result.has_value());
                              for (const VolumeId id : *proposed_ids) requested_ids_.erase(id);
                              idle_ids_.clear();
                              sole_writers_.drop_requests();
                            });
}

}  // namespace symblock
