#include "controller/durability/mark_reporter.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/mark_transitions.hpp"

namespace symblock {
namespace {

// A written volume keeps its mark even if some reports are late or lost.
constexpr int kReportsPerDirtyAge = 4;

}  // namespace

void MarkReporter::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = context_.get_map();
  // A loss affects volumes whose entries have not changed.
  if (previous != nullptr && previous->newest_losses != map.newest_losses) previous = nullptr;
  if (previous == nullptr) clearing_ids_.clear();
  const auto update_volume = [&](VolumeId id, const Volume* volume) {
    clearing_ids_.erase(id);
    if (volume == nullptr || !is_awaiting_destage(map, *volume)) return;
    clearing_ids_.insert(id);
    newest_clearing_version_ = std::max(newest_clearing_version_, volume->clearing_version);
  };
  map.volumes->for_each_change(find_table(previous, &ClusterMap::volumes), update_volume);
}

void MarkReporter::handle_tick() {
  const Timestamp now = context_.reactor.get_time();
  const bool is_full_report_due = now >= next_full_report_time_;
  if (is_full_report_due)
    next_full_report_time_ = now + context_.options.max_dirty_age / kReportsPerDirtyAge;
  if (std::exchange(has_unmarked_write_, false) || is_full_report_due)
    report_writes(is_full_report_due);
  if (!clearing_ids_.empty() && context_.metrics.stored_map_version < context_.get_map().version) {
    store_clearing_volumes();
  }
}

void MarkReporter::report_writes(bool includes_marked_volumes) {
  std::vector<VolumeId> ids;
  for (const auto& [id, volume] : context_.router.get_volumes()) {
    const bool is_included =
        volume.needs_mark || (includes_marked_volumes && volume.may_cache_writes);
    if (is_included && std::exchange(volume.has_unreported_write, false)) ids.push_back(id);
  }
  if (!ids.empty()) context_.control.report_written_volumes(ids);
}

void MarkReporter::store_clearing_volumes() {
  const VolumeFilter is_clearing = [this](VolumeId id) { return clearing_ids_.contains(id); };
  bool is_stored = true;
  for (SliceHome* home : context_.slices.get_homes()) {
    is_stored &= home->get_cleaner().store_volumes(newest_clearing_version_, is_clearing);
  }
  if (is_stored || !is_rule_enabled("store_before_clearing")) {
    context_.metrics.stored_map_version = context_.get_map().version;
  }
}

}  // namespace symblock
