#include "control/schedule_planner.hpp"

#include <cerrno>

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
  if (map == nullptr || map->schedules->empty() || is_busy_ || now < next_check_time_ ||
      context_.node.role != NodeRole::kController || context_.get_admitted_id(*map) == 0 ||
      context_.can_rely_on_planner()) {
    return;
  }
  next_check_time_ = now + kScheduleCheckInterval;
  const bool is_periodic = now >= next_space_check_time_;
  if (is_periodic) {
    next_space_check_time_ = now + kSpaceCheckInterval;
    // The end of a connection or of a rollback may have released one.
    may_have_expired_snapshots_ = true;
  }
  if ((context_.cut_limiter.allows_cut(now) &&
       can_begin_runs(*map, context_.reactor.get_wall_time())) ||
      (is_periodic &&
       std::ranges::any_of(std::views::values(*map->schedules), depends_on_pool_space))) {
    check_pool_space(is_periodic);
  } else if (may_have_expired_snapshots_) {
    propose_steps(PoolPressure::kLow, /*begins_runs=*/false);
  }
}

// In a full pool, a new snapshot would make its volumes' overwrites fail at once.
void SchedulePlanner::check_pool_space(bool is_periodic) {
  is_busy_ = true;
  const auto handle_reports = [this, is_periodic](const std::vector<NodeMetrics>& reports) {
    const bool is_full = std::ranges::any_of(
        reports, [](const NodeMetrics& node) { return node.total.pool_full_shard_count != 0; });
    propose_steps(measure_pressure(reports, is_periodic), /*begins_runs=*/!is_full);
  };
  collector_.collect_metrics(list_up_node_ids(*context_.get_map(), NodeRole::kPool), handle_reports,
                             {}, kMaxSpaceCheckWait);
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

void SchedulePlanner::propose_steps(PoolPressure pressure, bool begins_runs) {
  is_busy_ = true;
  may_have_expired_snapshots_ = false;
  const auto transition = [=, this](MapEditor& editor) -> Result<void> {
    const uint64_t edit_count = editor.get_edit_count();
    expire_snapshots(editor, pressure);
    if (begins_runs && context_.cut_limiter.allows_cut(context_.get_running_time())) {
      begin_runs(editor, context_.reactor.get_wall_time());
      begin_cut(editor);
    }
    if (editor.get_edit_count() == edit_count) return make_error(EALREADY, "no step is due");
    return {};
  };
  context_.proposer.propose(transition, Urgency::kImmediate, [this](const Result<void>& result) {
    is_busy_ = false;
    if (!result && can_begin_runs(*context_.get_map(), context_.reactor.get_wall_time())) {
      next_check_time_ = context_.get_running_time() + kBlockedRunCheckInterval;
    }
  });
}

}  // namespace symblock
