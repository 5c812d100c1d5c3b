#include "control/node_shutdown.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"

namespace symblock {

void NodeShutdown::start(std::function<void()> callback) {
  callback_ = std::move(callback);
  start_time_ = progress_time_ = context_.get_running_time();
}

void NodeShutdown::handle_tick() {
  if (context_.get_map() != nullptr) expire_awaited_restarts();
  if (callback_ && advance_shutdown()) std::exchange(callback_, nullptr)();
}

bool NodeShutdown::advance_shutdown() {
  const MapPointer& map = context_.get_map();
  const Node* node = map == nullptr ? nullptr : map->find_node(context_.node.name);
  if (node == nullptr || node->incarnation != context_.node.incarnation) return true;
  if (is_handover_abandoned_) return destage_.advance_destage();
  bool has_another_begun = false;
  if (std::exchange(planned_version_, map->version) != map->version) {
    const ShutdownStep previous = std::exchange(step_, plan_shutdown_step(*map, *node));
    if (previous.action != step_.action) step_time_ = context_.get_running_time();
    partners_.clear();
    if (step_.action == ShutdownAction::kEvict) partners_ = list_partner_nodes(*map, *node);
    // A proposal that loses to other nodes' versions does not mean that etcd is unavailable.
    if (is_proposing_ && context_.proposer.get_database_error().empty()) {
      progress_time_ = context_.get_running_time();
    }
    // Nodes that got their signals together begin one per map version.
    const auto stopping_count =
        std::ranges::count_if(std::views::values(*map->nodes), &Node::is_shutting_down);
    has_another_begun = std::exchange(stopping_count_, stopping_count) < stopping_count;
    // The planner's moves would win most versions, and keep the remaining nodes from beginning.
    if (has_another_begun && stopping_count > 1) {
      context_.proposer.defer_batches(context_.options.shutdown.min_eviction_delay);
    }
  }
  const ShutdownStep step = await_partners();
  record_progress(step, has_another_begun);
  const Timestamp now = context_.get_running_time();
  const ShutdownOptions& options = context_.options.shutdown;
  if ((step.needs_destage || step.action == ShutdownAction::kEvict) &&
      now - std::max(*start_time_, commit_time_) < options.min_eviction_delay) {
    return false;
  }
  if (step.needs_destage && !destage_.advance_destage()) {
    progress_time_ = now;  // The destage has its own timeout.
    return false;
  }
  if (step.action == ShutdownAction::kExit && !is_proposing_) {
    // The other nodes get the announcement of the last step before the connections close.
    return now - commit_time_ >= context_.options.heartbeat_interval;
  }
  if (has_timed_out()) {
    record_probe("control.shutdown_timeout");
    const std::string& database_error = context_.proposer.get_database_error();
    spdlog::warn(
        "shutting down without a handover: {}",
        database_error.empty() && step.action == ShutdownAction::kWait
            ? fmt::format("waited for {} {}", step.awaited_count, step.awaited_description)
            : fmt::format("etcd is unavailable ({})",
                          database_error.empty() ? "no reply to a map change" : database_error));
    is_handover_abandoned_ = true;
    return false;
  }
  if (step.action == ShutdownAction::kWait) {
    if (now >= next_log_time_) {
      next_log_time_ = now + std::chrono::seconds(1);
      spdlog::info("shutting down: waiting for {} {}", step.awaited_count,
                   step.awaited_description);
    }
  } else if (!is_proposing_) {
    propose_step(node->id, step.action);
  }
  return false;
}

// The map lists a crashed partner as up until that is detected. Nothing could destage their common
// data if this node had left by then.
ShutdownStep NodeShutdown::await_partners() {
  if (!is_rule_enabled("control.shutdown_awaits_partners")) return step_;
  const size_t silent_count = std::ranges::count_if(
      partners_, [this](NodeId id) { return !monitor_.probe_liveness(id, step_time_); });
  if (silent_count == 0) return step_;
  return {ShutdownAction::kWait, "partner nodes to answer or be evicted", silent_count};
}

void NodeShutdown::record_progress(const ShutdownStep& step, bool has_another_begun) {
  uint64_t destaged_bytes = 0;
  for (const ShardMetrics& shard : context_.metrics) {
    destaged_bytes += shard.destaged_bytes + shard.pool_written_bytes;
  }
  // A destage may clean no slice until it is nearly complete.
  const bool is_destaging = std::exchange(destaged_bytes_, destaged_bytes) != destaged_bytes &&
                            context_.get_map()->settings.is_stopping;
  if (is_destaging || has_another_begun || step.action != lowest_step_.action ||
      step.awaited_description != lowest_step_.awaited_description ||
      step.awaited_count < lowest_step_.awaited_count) {
    lowest_step_ = step;
    progress_time_ = context_.get_running_time();
  }
}

bool NodeShutdown::has_timed_out() const {
  const ShutdownOptions& options = context_.options.shutdown;
  const Timestamp now = context_.get_running_time();
  // A proposal that is only slow gets the longer timeout, because a power-off may follow the exit.
  const bool is_waiting_for_database = !context_.proposer.get_database_error().empty();
  return now - *start_time_ >= options.total_timeout ||
         now - progress_time_ >=
             (is_waiting_for_database ? options.database_timeout : options.progress_timeout);
}

void NodeShutdown::propose_step(NodeId id, ShutdownAction action) {
  is_proposing_ = true;
  const auto transition = [this, id, action](MapEditor& editor) -> Result<void> {
    if (context_.get_admitted_id(editor.get_map()) != id) {
      return make_error(ESTALE, "node {} is not up with this incarnation", id);
    }
    // A late eviction would end the wait for the destage.
    if (is_handover_abandoned_) return make_error(ESTALE, "node {} has abandoned its handover", id);
    return apply_shutdown_step(editor, id, action).map([&] {
      if (action == ShutdownAction::kEvict) maintainer_.repair_placement(editor);
    });
  };
  context_.proposer.propose(transition, Urgency::kImmediate, [this](const Result<void>&) {
    is_proposing_ = false;
    commit_time_ = context_.get_running_time();
  });
}

void NodeShutdown::expire_awaited_restarts() {
  const Timestamp now = context_.get_running_time();
  const ClusterMap& map = *context_.get_map();
  if (std::exchange(scanned_version_, map.version) != map.version) {
    is_any_restart_awaited_ =
        std::ranges::any_of(std::views::values(*map.nodes), is_restart_awaited);
  }
  if (!is_any_restart_awaited_) restart_wait_start_time_ = now;
  if (now - restart_wait_start_time_ < context_.options.shutdown.pool_restart_timeout ||
      context_.get_admitted_id(*context_.get_map()) != context_.get_planner_id()) {
    return;
  }
  restart_wait_start_time_ = now;
  const auto transition = [](MapEditor& editor) -> Result<void> {
    if (cancel_awaited_restarts(editor)) return {};
    return make_error(EALREADY, "no restart is awaited");
  };
  context_.proposer.propose(transition, Urgency::kBatched);
}

}  // namespace symblock
