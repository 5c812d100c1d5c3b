#include "control/snapshot_planner.hpp"

#include <cerrno>

#include "base/test_hooks.hpp"
#include "control/node_selection.hpp"
#include "map/cut_transitions.hpp"
#include "map/snapshot_table.hpp"
#include "map/snapshot_transitions.hpp"

namespace symblock {
namespace {

// No request waits for the destage by age.
constexpr Duration kDestageCheckInterval = std::chrono::milliseconds(250);

}  // namespace

void SnapshotPlanner::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = *context_.get_map();
  if (context_.node.role != NodeRole::kController) return;
  if (previous == nullptr || previous->snapshots != map.snapshots) read_snapshots();
  // Only a snapshot's volume gets a flush_version.
  if ((previous != nullptr && previous->volumes == map.volumes) ||
      map.settings.next_snapshot_id == 1) {
    return;
  }
  flush_.awaited_version = 0;
  for (const auto& [id, volume] : *map.volumes) {
    if (is_awaiting_flush(volume) &&
        (flush_.awaited_version == 0 || volume.flush_version < flush_.awaited_version)) {
      flush_.awaited_version = volume.flush_version;
    }
  }
}

void SnapshotPlanner::read_snapshots() {
  const ClusterMap& map = *context_.get_map();
  const Timestamp now = context_.get_running_time();
  const MapVersion previous_prepare_version = std::exchange(prepare_version_, 0);
  auto previous_deadlines = std::exchange(creation_deadlines_, {});
  cut_.awaited_version = 0;
  for (const auto& [id, snapshot] : *map.snapshots) {
    if (is_closed(snapshot)) continue;
    creation_deadlines_.insert(
        *previous_deadlines.try_emplace(id, now + kSnapshotCreationTimeout).first);
    if (!is_being_cut(snapshot)) continue;
    prepare_version_ = snapshot.prepare_version;
    cut_.awaited_version = std::max(snapshot.prepare_version, snapshot.cut_version);
  }
  if (prepare_version_ != previous_prepare_version) {
    cut_deadline_ = now + kCutTimeout;
    if (prepare_version_ != 0) context_.cut_limiter.record_cut(now);
  }
  // A report of an older map version may be about an older snapshot.
  const MapVersion close_version = find_oldest_cached_version(map);
  if (std::exchange(oldest_cached_version_, close_version) != close_version) {
    destage_.awaited_version = close_version == 0 ? 0 : map.version;
    next_destage_check_time_ = now + context_.options.mark_interval;
  }
}

void SnapshotPlanner::handle_tick() {
  if ((creation_deadlines_.empty() && destage_.awaited_version == 0 &&
       flush_.awaited_version == 0) ||
      context_.get_admitted_id(*context_.get_map()) == 0 || context_.can_rely_on_planner()) {
    return;
  }
  if (!is_collecting_ &&
      (cut_.is_pending() || flush_.is_pending() ||
       (destage_.is_pending() && context_.get_running_time() >= next_destage_check_time_))) {
    collect_reports();
  }
  propose_steps();
}

void SnapshotPlanner::collect_reports() {
  is_collecting_ = true;
  const auto add_reports = [this](const std::vector<NodeMetrics>& reports) {
    is_collecting_ = false;
    next_destage_check_time_ = context_.get_running_time() + kDestageCheckInterval;
    for (Progress* progress : {&cut_, &destage_, &flush_}) {
      if (!progress->is_pending()) continue;
      std::map<NodeId, MapVersion> node_versions;
      for (const NodeMetrics& report : reports)
        node_versions[report.node] = report.*progress->field;
      progress->reported_version =
          progress->barrier.add_reports(*context_.get_map(), node_versions);
    }
    const bool is_cut = cut_.awaited_version != prepare_version_;
    if (is_cut ? !is_rule_enabled("control.barrier_before_close")
               : !is_rule_enabled("control.barrier_before_cut")) {
      cut_.reported_version = cut_.awaited_version;
    }
    propose_steps();
  };
  collector_.collect_metrics(list_up_node_ids(*context_.get_map(), NodeRole::kController),
                             add_reports);
}

// The oldest request has the earliest deadline.
bool SnapshotPlanner::has_due_step() const {
  const Timestamp now = context_.get_running_time();
  if (cut_.is_reached() || destage_.is_reached() || flush_.is_reached()) return true;
  if (creation_deadlines_.empty()) return false;
  return now >= creation_deadlines_.begin()->second ||
         (prepare_version_ != 0
              ? now >= cut_deadline_
              : context_.cut_limiter.allows_cut(now) && can_begin_cut(*context_.get_map()));
}

// The editor's map may be newer than the one that this planner has read.
Result<void> SnapshotPlanner::take_due_steps(MapEditor& editor) const {
  const Timestamp now = context_.get_running_time();
  const uint64_t edit_count = editor.get_edit_count();
  if (destage_.is_reached()) mark_snapshots_durable(editor, oldest_cached_version_);
  if (flush_.is_reached()) finish_snapshot_flushes(editor, flush_.reported_version);
  const bool has_advanced = advance_cut(editor, cut_.reported_version);
  if (!creation_deadlines_.empty() && now >= creation_deadlines_.begin()->second) {
    remove_snapshot_volumes(editor, [&](const Snapshot& snapshot, VolumeId /*volume_id*/) {
      const auto deadline = creation_deadlines_.find(snapshot.id);
      return !is_closed(snapshot) && deadline != creation_deadlines_.end() &&
             now >= deadline->second;
    });
  }
  if ((has_advanced || now < cut_deadline_ || !abort_cut(editor, prepare_version_)) &&
      context_.cut_limiter.allows_cut(now)) {
    begin_cut(editor);
  }
  if (editor.get_edit_count() == edit_count) return make_error(EALREADY, "no step is due");
  return {};
}

void SnapshotPlanner::propose_steps() {
  if (is_proposing_ || context_.get_running_time() < next_proposal_time_ || !has_due_step()) return;
  is_proposing_ = true;
  context_.proposer.propose(
      [this](MapEditor& editor) { return take_due_steps(editor); }, Urgency::kImmediate,
      [this](const Result<void>& /*result*/) {
        is_proposing_ = false;
        // By then this loop has adopted the result.
        next_proposal_time_ = context_.get_running_time() + context_.options.tick_interval;
      });
}

}  // namespace symblock
