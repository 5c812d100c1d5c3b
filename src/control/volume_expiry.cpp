#include "control/volume_expiry.hpp"

#include <cerrno>
#include <utility>
#include <vector>

#include "base/test_hooks.hpp"
#include "control/node_selection.hpp"
#include "map/deleted_volumes.hpp"
#include "map/schedule_runs.hpp"

namespace symblock {
namespace {

// Every 10 minutes by default. A process waits that long for its first check too, by which time
// machines that have booted with wrong clocks have corrected them.
constexpr int kChecksPerRetention = 144;
constexpr Duration kVerificationInterval = std::chrono::milliseconds(200);

bool is_backdated(const Volume* volume, uint64_t wall_time) {
  return volume != nullptr && volume->is_deleted() &&
         volume->deletion_time + kMaxClockSkew < wall_time;
}

}  // namespace

// The controller that has executed a deletion has stored its own time.
void VolumeExpiry::handle_map(const ClusterMap* previous) {
  if (context_.node.role != NodeRole::kController || previous == nullptr ||
      context_.get_admitted_id(*previous) == 0 || !is_rule_enabled("control.check_deletion_time")) {
    return;
  }
  const auto check_volume = [&](VolumeId id, const Volume* volume) {
    if (previous->find_live_volume(id) == nullptr || volume == nullptr || !volume->is_deleted())
      return;
    // The planner's own clock may be the wrong one, and it could purge before another's correction.
    if (context_.is_planner() || is_backdated(volume, context_.reactor.get_wall_time())) {
      unverified_ids_.insert(id);
    }
  };
  context_.get_map()->volumes->for_each_change(find_table(previous, &ClusterMap::volumes),
                                               check_volume);
}

void VolumeExpiry::handle_tick() {
  if (context_.node.role != NodeRole::kController || is_busy_) return;
  const Timestamp now = context_.get_running_time();
  if (!unverified_ids_.empty() && now >= next_verification_time_) {
    next_verification_time_ = now + kVerificationInterval;
    return collect_times([this](MedianTimes times) { correct_deletion_times(times.upper); });
  }
  if (now < next_check_time_) return;
  const Duration interval = context_.options.deleted_volume_retention / kChecksPerRetention;
  const bool is_first_tick = std::exchange(next_check_time_, now + interval) == Timestamp();
  if (is_first_tick || context_.can_rely_on_planner() ||
      count_live_volumes(*context_.get_map()) == context_.get_map()->volumes->size()) {
    return;
  }
  collect_times([this](MedianTimes times) {
    purge_expired_volumes(is_rule_enabled("control.expire_by_median_time")
                              ? times.lower
                              : context_.reactor.get_wall_time());
  });
}

// `callback` does not run if too few nodes answer.
void VolumeExpiry::collect_times(std::function<void(MedianTimes)> callback) {
  is_busy_ = true;
  const std::vector<NodeId> nodes = list_up_node_ids(*context_.get_map());
  collector_.collect_metrics(nodes, [this, nodes, callback = std::move(callback)](
                                        const std::vector<NodeMetrics>& reports) {
    is_busy_ = false;
    if (const auto times = find_median_times(*context_.get_map(), nodes, reports)) callback(*times);
  });
}

void VolumeExpiry::correct_deletion_times(uint64_t wall_time) {
  std::erase_if(unverified_ids_, [&](VolumeId id) {
    return !is_backdated(context_.get_map()->find_volume(id), wall_time);
  });
  if (unverified_ids_.empty()) return;
  is_busy_ = true;
  const auto transition = [ids = unverified_ids_, wall_time](MapEditor& editor) -> Result<void> {
    const uint64_t edit_count = editor.get_edit_count();
    for (const VolumeId id : ids) {
      if (!is_backdated(editor.get_map().find_volume(id), wall_time)) continue;
      Volume volume = *editor.get_map().find_volume(id);
      volume.deletion_time = wall_time;
      editor.put_volume(volume);
    }
    if (editor.get_edit_count() == edit_count) return make_error(EALREADY, "no time is wrong");
    return {};
  };
  context_.proposer.propose(transition, Urgency::kBatched,
                            [this, ids = unverified_ids_](const Result<void>& result) {
                              is_busy_ = false;
                              if (!result && result.error().code != EALREADY) return;
                              for (const VolumeId id : ids) unverified_ids_.erase(id);
                            });
}

void VolumeExpiry::purge_expired_volumes(uint64_t wall_time) {
  const MapPointer map = context_.get_map();
  std::vector<VolumeId> ids;
  for (const Volume* volume : list_deleted_volumes(*map)) {
    if (volume->deletion_time + context_.options.deleted_volume_retention.count() <= wall_time &&
        !unverified_ids_.contains(volume->id)) {
      ids.push_back(volume->id);
    }
  }
  if (ids.empty()) return;
  record_probe("control.deleted_volume_expired");
  is_busy_ = true;
  context_.proposer.propose(
      make_purge_transition(std::move(ids), map->version, "the retention has ended", wall_time),
      Urgency::kBatched, [this](const Result<void>&) { is_busy_ = false; });
}

}  // namespace symblock
