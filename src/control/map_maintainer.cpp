#include "control/map_maintainer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"
#include "control/node_messages.hpp"
#include "control/repair_planner.hpp"
#include "map/catalog_transitions.hpp"
#include "map/map_check.hpp"

namespace symblock {
namespace {

// Sessions and the map's age are checked this many times per timeout.
constexpr int kChecksPerTimeout = 16;

Duration get_session_timeout(const ClusterMap& map, const ControlOptions& options) {
  return map.sessions->size() > kSessionWarningCount
             ? std::min(options.short_session_timeout, options.session_timeout)
             : options.session_timeout;
}

}  // namespace

bool MapMaintainer::has_recent_admission() const {
  return context_.get_running_time() - admission_time_ < context_.options.startup_timeout;
}

uint32_t MapMaintainer::get_load_round_count() const {
  const LoadModel* model = loads_.find_model();
  return model == nullptr ? 0 : model->get_round_count();
}

void MapMaintainer::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = *context_.get_map();
  map_time_ = context_.get_running_time();
  if (previous != nullptr && previous->nodes == map.nodes) return;
  may_resume_ = false;
  bool has_takeover = false;
  for (const auto& [id, node] : *map.nodes) {
    // A readmission does not count: a flapping link could otherwise postpone recovery forever.
    const Node* known = previous == nullptr ? nullptr : previous->find_node(id);
    if (node.is_up && (known == nullptr || known->incarnation != node.incarnation ||
                       (!known->is_up && !is_rule_enabled("control.ignore_readmission")))) {
      admission_time_ = map_time_;
    }
    has_takeover |=
        node.role == NodeRole::kController && !node.is_up && known != nullptr && known->is_up;
  }
  if (has_takeover) takeover_time_ = map_time_;
  if (!context_.is_planner()) {
    renewal_times_.clear();
  } else if (has_takeover) {
    // The eviction's proposer may have had no load model for its swaps.
    has_unplanned_takeover_ = true;
    if (!is_proposing_) propose_maintenance(Urgency::kImmediate);
  }
}

void MapMaintainer::handle_tick(const std::function<bool(NodeId, Timestamp)>& probe_liveness) {
  const ClusterMap& map = *context_.get_map();
  const ControlOptions& options = context_.options;
  if (is_proposing_ || context_.node.role != NodeRole::kController ||
      context_.get_admitted_id(map) == 0 || context_.can_rely_on_planner()) {
    return;
  }
  const auto is_silent = [&](const Node* node) {
    return !probe_liveness(node->id, admission_time_);
  };
  may_resume_ = has_restarted_after_stop(map) &&
                std::ranges::count_if(map.list_up_nodes(NodeRole::kPool), is_silent) == 0;
  Duration interval = context_.is_planner() ? options.planning_interval : options.startup_timeout;
  if (map.version == planned_version_ && has_recent_admission() == had_recent_admission_ &&
      get_load_round_count() == planned_round_count_ && may_resume_ == could_resume_) {
    interval = std::min(get_session_timeout(map, options), options.max_map_age) / kChecksPerTimeout;
  }
  if (context_.get_running_time() - planning_time_ < interval) return;
  propose_maintenance(Urgency::kBatched);
}

void MapMaintainer::propose_maintenance(Urgency urgency) {
  is_proposing_ = true;
  context_.proposer.propose([this](MapEditor& editor) { return maintain_map(editor); }, urgency,
                            [this](const Result<void>& result) {
                              if (result) loads_.record_decisions(decisions_, planned_version_ + 1);
                              is_proposing_ = false;
                              if (had_unplanned_takeover_) has_unplanned_takeover_ = false;
                              planning_time_ = context_.get_running_time();
                            });
}

Result<void> MapMaintainer::maintain_map(MapEditor& editor) {
  if (context_.can_rely_on_planner()) return make_error(EAGAIN, "the planner maintains the map");
  const ClusterMap& map = editor.get_map();
  // An admission that this loop has not adopted yet is as recent as any.
  const bool is_adopted = map.nodes == context_.get_map()->nodes;
  planned_version_ = map.version - 1;
  had_recent_admission_ = has_recent_admission() || !is_adopted;
  had_unplanned_takeover_ = has_unplanned_takeover_;
  could_resume_ = may_resume_ && is_adopted;
  const uint64_t edit_count = editor.get_edit_count();
  planned_round_count_ = get_load_round_count();
  const bool is_takeover_recent =
      has_takeover_within(context_.options.planner.balancer.round_interval);
  decisions_ =
      plan_placement(editor, context_.options,
                     {.has_recent_admission = had_recent_admission_,
                      .should_balance = true,
                      .load_model = loads_.find_model(),
                      .previous_decisions = decisions_,
                      .is_after_takeover = had_unplanned_takeover_ && !had_recent_admission_,
                      .is_takeover_recent = is_takeover_recent,
                      .has_silent_pool_node =
                          !could_resume_ && is_rule_enabled("control.resume_awaits_pool_nodes")});
  if (context_.is_planner()) close_expired_sessions(editor);
  const bool is_map_old =
      context_.get_running_time() - map_time_ >= context_.options.max_map_age / 2;
  if (editor.get_edit_count() == edit_count && !is_map_old) {
    return make_error(EALREADY, "the map needs no maintenance");
  }
  return {};
}

// Recovering homes are left to the planner, which knows whether to wait for more reports.
void MapMaintainer::repair_placement(MapEditor& editor) const {
  plan_placement(editor, context_.options, {.has_recent_admission = true});
}

void MapMaintainer::plan_takeover(MapEditor& editor, bool has_controller, bool has_pool_node) {
  takeover_decisions_ =
      plan_placement(editor, context_.options,
                     {.has_recent_admission = true,
                      .load_model = loads_.find_takeover_model(),
                      .should_plan_pool = has_pool_node,
                      .is_after_takeover = has_controller && !has_recent_admission() &&
                                           is_rule_enabled("control.swap_in_eviction")});
}

void MapMaintainer::record_takeover() {
  loads_.record_decisions(std::exchange(takeover_decisions_, {}),
                          context_.proposer.get_committed_version());
}

void MapMaintainer::renew_sessions(std::vector<SessionId> ids) {
  if (context_.is_planner()) {
    for (const SessionId id : ids) renewal_times_.erase(id);
  } else if (const NodeId planner = context_.get_planner_id(); planner != 0) {
    send_encoded(context_.get_channel(planner), MessageType::kSessionRenewal,
                 SessionRenewal{std::move(ids)});
  }
}

// A session's timeout starts when this planner first sees it unrenewed, so it never ends early.
void MapMaintainer::close_expired_sessions(MapEditor& editor) {
  const Timestamp now = context_.get_running_time();
  std::erase_if(renewal_times_, [&](const auto& entry) {
    return editor.get_map().find_session(entry.first) == nullptr;
  });
  const Duration timeout = get_session_timeout(editor.get_map(), context_.options);
  close_sessions(editor, [&](const Session& session) {
    if (session.owner_node != 0) return false;
    const Timestamp renewal_time = renewal_times_.try_emplace(session.id, now).first->second;
    if (now - renewal_time < timeout) return false;
    spdlog::info("closing session {:x} of {}, which was not renewed", session.id,
                 session.owner_name);
    return true;
  });
}

}  // namespace symblock
