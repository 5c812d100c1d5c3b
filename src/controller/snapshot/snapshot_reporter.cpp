#include "controller/snapshot/snapshot_reporter.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/cut_transitions.hpp"

namespace symblock {
namespace {

// A flush fails only if the pool is full, which lasts.
constexpr Duration kFailedFlushDelay = std::chrono::seconds(1);

// Whether a record from before `version` has yet to change a volume that `is_selected`.
bool has_older_record(SliceHome& home, MapVersion version, const auto& is_selected) {
  for (const LogRecord& record : home.cache.get_log()) {
    if (get_map_version(record.header.version) >= version) break;
    if (!record.state.is_applied && is_selected(record.header.volume_id)) return true;
  }
  return false;
}

// A new home has the newest blocks of its predecessor as uncommitted records.
bool has_destaged_older_blocks(SliceHome& home, MapVersion version) {
  const SlotList& slots = home.cache.get_dirty_slots();
  return home.is_active() && (slots.empty() || get_map_version(slots.front().version) >= version) &&
         !has_older_record(home, version,
                           [](VolumeId) { return is_rule_enabled("commit_before_durable"); });
}

}  // namespace

void SnapshotReporter::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = context_.get_map();
  if (previous == nullptr || previous->snapshots != map.snapshots) {
    oldest_cached_version_ = find_oldest_cached_version(map);
  }
  destaged_home_count_ = 0;
  map.volumes->for_each_change(find_table(previous, &ClusterMap::volumes),
                               [&](VolumeId id, const Volume* volume) {
                                 unflushed_ids_.erase(id);
                                 if (volume != nullptr && is_awaiting_flush(*volume)) {
                                   unflushed_ids_.insert(id);
                                 }
                               });
  report_cut_step();
  start_flushes();
}

bool SnapshotReporter::handle_tick() {
  report_cut_step();
  report_destage();
  start_flushes();
  return context_.cut_gate.is_cut_in_progress() || !unflushed_ids_.empty();
}

// An active home's witnesses have refused the records of every earlier home.
bool SnapshotReporter::has_finished_cut_step(SliceHome& home) const {
  const CutGate& gate = context_.cut_gate;
  if (!home.is_active()) return false;
  if (gate.get_cut_version() == 0) return true;
  const auto is_older_cell = [&](const ControlCell& cell) {
    return cell.intent_map_version < gate.get_cut_version() &&
           gate.has_volume(cell.address.volume_id);
  };
  const auto is_selected = [&](VolumeId id) { return gate.has_volume(id); };
  return (!has_older_record(home, gate.get_cut_version(), is_selected) ||
          !is_rule_enabled("close_awaits_records")) &&
         (std::ranges::none_of(home.cache.list_control_cells(), is_older_cell) ||
          !is_rule_enabled("close_awaits_intents"));
}

void SnapshotReporter::report_cut_step() {
  const MapVersion version = context_.get_map().version;
  if (context_.cut_gate.is_cut_in_progress() && context_.metrics.cut_map_version < version &&
      std::ranges::all_of(
          context_.slices.get_homes(),
          [this](SliceHome* home) { return has_finished_cut_step(*home); })) {
    context_.metrics.cut_map_version = version;
  }
}

// Within one map version, a home that has passed the check stays so.
void SnapshotReporter::report_destage() {
  if (oldest_cached_version_ == 0) return;
  const std::vector<SliceHome*>& homes = context_.slices.get_homes();
  for (; destaged_home_count_ < homes.size(); ++destaged_home_count_) {
    if (!has_destaged_older_blocks(*homes[destaged_home_count_], oldest_cached_version_) &&
        is_rule_enabled("destage_before_durable")) {
      return;
    }
  }
  context_.metrics.destaged_map_version = context_.get_map().version;
}

// A report covers no slice with a newer epoch, so the flushes are repeated in each map version.
void SnapshotReporter::start_flushes() {
  const MapVersion version = context_.get_map().version;
  if (unflushed_ids_.empty() || pending_flush_count_ != 0 ||
      context_.metrics.flushed_map_version >= version ||
      context_.reactor.get_time() < next_flush_time_) {
    return;
  }
  if (!is_rule_enabled("flush_before_durable")) {
    context_.metrics.flushed_map_version = version;
    return;
  }
  flush_map_version_ = version;
  pending_flush_count_ = unflushed_ids_.size();
  for (const VolumeId id : unflushed_ids_) context_.flusher.start_local_flush(id);
}

void SnapshotReporter::handle_flush_end(IoStatus status) {
  if (status != IoStatus::kOk) {
    flush_map_version_ = 0;
    next_flush_time_ = context_.reactor.get_time() + kFailedFlushDelay;
  }
  if (--pending_flush_count_ == 0 && flush_map_version_ != 0) {
    context_.metrics.flushed_map_version = flush_map_version_;
  }
}

}  // namespace symblock
