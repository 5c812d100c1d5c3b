#include "control/schedule_planner.hpp"

#include <cerrno>

#include "base/test_hooks.hpp"
#include "control/cluster_clock.hpp"
#include "control/node_selection.hpp"
#include "map/cut_transitions.hpp"

namespace symblock {
namespace {

constexpr Duration kScheduleCheckInterval = std::chrono::milliseconds(100);
// After a check that found a run due and could not begin it.
constexpr Duration kBlockedRunCheckInterval = std::chrono::milliseconds(500);
// Also the time in which the sweep after a deletion must have begun to free space.
constexpr Duration kSpaceCheckInterval = std::chrono::seconds(5);
// A silent pool node counts as empty.
constexpr Duration kMaxSpaceCheckWait = std::chrono::milliseconds(200);
// For the reports of open snapshots. A controller that never answers must not fill the pool.
constexpr Duration kMaxExpiryDelay = std::chrono::minutes(1);
// Of a pool shard's capacity.
constexpr uint64_t kHighPressurePercent = 70;
constexpr uint64_t kCriticalPressurePercent = 95;

bool depends_on_pool_space(const Schedule& schedule) {
  return schedule.unpruned_count != 0 || schedule.full_pool_action == FullPoolAction::kDeleteOldest;
}

}  // namespace

void SchedulePlanner::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = *context_.get_map();
  may_have_expired_snapshots_ |= previous == nullptr || previous->snapshots != map.snapshots ||
                                 previous->schedules != map.schedules;
}

void SchedulePlanner::handle_tick() {
  const MapPointer& map = context_.get_map();
  const Timestamp now = context_.get_running_time();
  if (map == nullptr || map->schedules->empty() || context_.node.role != NodeRole::kController ||
      context_.get_admitted_id(*map) == 0 || context_.can_rely_on_planner()) {
    return incomplete_report_time_.reset();
  }
  if (is_busy_ || now < next_check_time_) return;
  next_check_time_ = now + kScheduleCheckInterval;
  const bool is_periodic = now >= next_space_check_time_;
  if (is_periodic) {
    next_space_check_time_ = now + kSpaceCheckInterval;
    // The end of a connection or of a rollback may have released one.
    may_have_expired_snapshots_ = true;
  }
  if ((context_.cut_limiter.allows_cut(now) && can_begin_runs(*map, get_wall_time())) ||
      (is_periodic &&
       std::ranges::any_of(std::views::values(*map->schedules), depends_on_pool_space))) {
    check_pool_space(is_periodic);
  } else if (may_have_expired_snapshots_) {
    take_steps({});
  }
}

// In a full pool, a new snapshot would make its volumes' overwrites fail at once.
void SchedulePlanner::check_pool_space(bool is_periodic) {
  is_busy_ = true;
  const std::vector<NodeId> nodes = list_up_node_ids(*context_.get_map(), NodeRole::kPool);
  const auto handle_reports = [this, is_periodic, nodes](const std::vector<NodeMetrics>& reports) {
    // Each change between a right and a wrong clock would begin a run, and so expire a snapshot.
    if (const auto times = find_median_times(*context_.get_map(), nodes, reports);
        times && is_rule_enabled("control.expire_by_median_time")) {
      const uint64_t time = context_.reactor.get_wall_time();
      const bool is_plausible =
          time + kMaxClockSkew >= times->lower && time <= times->upper + kMaxClockSkew;
      clock_correction_ = is_plausible ? 0 : times->lower - time;
    }
    const bool is_full = std::ranges::any_of(
        reports, [](const NodeMetrics& node) { return node.total.pool_full_shard_count != 0; });
    take_steps({.pressure = measure_pressure(reports, is_periodic), .begins_runs = !is_full});
  };
  collector_.collect_metrics(nodes, handle_reports, {}, kMaxSpaceCheckWait);
}

// Another deletion helps only if the last one, or a purge, has stopped freeing space. The blocks of
// deleted volumes count as free, because a full shard purges them.
PoolPressure SchedulePlanner::measure_pressure(const std::vector<NodeMetrics>& reports,
                                               bool is_periodic) {
  PoolPressure pressure = PoolPressure::kLow;
  uint64_t freeable_bytes = 0;
  for (const NodeMetrics& node : reports) {
    for (const ShardSample& shard : node.shards) {
      freeable_bytes += shard.pool_snapshot_bytes + shard.pool_deleted_bytes;
      if (shard.used_bytes * 100 <= shard.capacity_bytes * kHighPressurePercent) continue;
      const uint64_t live_bytes =
          shard.used_bytes - std::min(shard.used_bytes, shard.pool_deleted_bytes);
      const bool is_critical =
          shard.pool_snapshot_bytes != 0 &&
          (shard.pool_full_shard_count != 0 ||
           live_bytes * 100 >= shard.capacity_bytes * kCriticalPressurePercent);
      pressure = std::max(pressure, is_critical ? PoolPressure::kCritical : PoolPressure::kHigh);
    }
  }
  const bool may_delete =
      is_periodic && freeable_bytes >= std::exchange(freeable_bytes_, freeable_bytes);
  return may_delete ? pressure : std::min(pressure, PoolPressure::kHigh);
}

// The map has NBD connections to snapshots, but not the handles of libraries.
void SchedulePlanner::take_steps(Steps steps) {
  is_busy_ = true;
  may_have_expired_snapshots_ = false;
  MapEditor trial(context_.get_map());
  const uint64_t edit_count = trial.get_edit_count();
  expire_snapshots(trial, steps.pressure);
  steps.expires_snapshots = trial.get_edit_count() != edit_count;
  if (!steps.expires_snapshots) {
    incomplete_report_time_.reset();
    return propose_steps(std::move(steps));
  }
  collect_open_snapshots(std::move(steps), {make_snapshot_volume_id(0, 1), ""});
}

void SchedulePlanner::collect_open_snapshots(Steps steps, OpenVolumeKey last_key) {
  const auto add_page = [this, steps = std::move(steps)](const OpenVolumePage& page) mutable {
    for (const HostOpenVolume& entry : page.entries) {
      steps.open_ids.push_back(entry.open_volume.volume_id);
    }
    const Timestamp now = context_.get_running_time();
    if (page.has_all_reports) {
      incomplete_report_time_.reset();
    } else {
      incomplete_report_time_ = incomplete_report_time_.value_or(now);
      steps.expires_snapshots = now - *incomplete_report_time_ >= kMaxExpiryDelay;
      may_have_expired_snapshots_ = true;
    }
    if (!steps.expires_snapshots || !page.has_more || page.entries.empty()) {
      return propose_steps(std::move(steps));
    }
    collect_open_snapshots(std::move(steps), page.entries.back().get_key());
  };
  collector_.collect_open_volumes(std::move(last_key), kMaxSpaceCheckWait, add_page);
}

void SchedulePlanner::propose_steps(Steps steps) {
  const auto transition = [this, steps = std::move(steps)](MapEditor& editor) -> Result<void> {
    const uint64_t edit_count = editor.get_edit_count();
    if (steps.expires_snapshots) expire_snapshots(editor, steps.pressure, steps.open_ids);
    if (steps.begins_runs && context_.cut_limiter.allows_cut(context_.get_running_time())) {
      begin_runs(editor, get_wall_time());
      begin_cut(editor);
    }
    if (editor.get_edit_count() == edit_count) return make_error(EALREADY, "no step is due");
    return {};
  };
  context_.proposer.propose(transition, Urgency::kImmediate, [this](const Result<void>& result) {
    is_busy_ = false;
    if (!result && can_begin_runs(*context_.get_map(), get_wall_time())) {
      next_check_time_ = context_.get_running_time() + kBlockedRunCheckInterval;
    }
  });
}

}  // namespace symblock
