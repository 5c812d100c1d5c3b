#include "pool/volume_purger.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "base/test_hooks.hpp"
#include "map/clone_parents.hpp"
#include "map/deleted_volumes.hpp"
#include "pool/shard_context.hpp"

namespace symblock::pool {
namespace {

// One map version purges volumes until they have this fraction of the shard's capacity.
constexpr uint64_t kPurgedShareDivisor = 100;
// These are in failure timeouts. Waits persist if they last for the second, with no gap of the
// third.
constexpr int kProposalTimeoutFactor = 20;
constexpr int kPersistentWaitFactor = 20;
constexpr int kWaitGapFactor = 10;

}  // namespace

void VolumePurger::handle_map(const ClusterMap* previous) {
  const ClusterMap& map = context_.get_map();
  bool has_changed =
      previous == nullptr || (previous->parents != map.parents && !candidates_.empty());
  map.volumes->for_each_change(
      find_table(previous, &ClusterMap::volumes), [&](VolumeId id, const Volume* volume) {
        const Volume* old_volume = previous == nullptr ? nullptr : previous->find_volume(id);
        if ((volume == nullptr ? 0 : volume->deletion_version) ==
            (old_volume == nullptr ? 0 : old_volume->deletion_version)) {
          return;
        }
        has_changed = true;
        if (std::ranges::binary_search(proposed_ids_, id)) proposed_ids_.clear();
      });
  if (!has_changed) return;
  list_candidates();
  measure_volumes();
}

void VolumePurger::list_candidates() {
  const ClusterMap& map = context_.get_map();
  std::vector<const Volume*> volumes = list_deleted_volumes(map);
  // The purge of a volume with clones may free nothing.
  std::ranges::stable_partition(
      volumes, [&](const Volume* volume) { return !map.parents->contains(volume->id); });
  std::map<std::pair<VolumeId, MapVersion>, uint32_t> deleted_clone_counts;
  for (const Volume* volume : volumes) {
    for (const Ancestor& ancestor : volume->ancestors) {
      ++deleted_clone_counts[{ancestor.volume_id, ancestor.cut.cut_version}];
    }
  }
  candidates_.clear();
  for (const Volume* volume : volumes) {
    Candidate& candidate = candidates_.emplace_back(Candidate{volume->id});
    for (const Ancestor& ancestor : volume->ancestors) {
      const auto [id, cut_version] = std::pair(ancestor.volume_id, ancestor.cut.cut_version);
      if (find_cut(map.get_cuts(id), cut_version) == nullptr &&
          count_clones(map, id, cut_version) == deleted_clone_counts[{id, cut_version}] &&
          is_rule_enabled("pool.purge_last_clones")) {
        candidate.ancestor_ids.push_back(id);
      }
    }
  }
}

void VolumePurger::handle_tick() {
  if (!context_.is_serving) return;
  if (context_.scheduler.get_time() >= next_measurement_time_) measure_volumes();
  if (has_held_space_ && context_.store.is_full()) request_space();
}

uint64_t VolumePurger::count_blocks(VolumeId id) const {
  const StoredBlockCounts& counts = context_.metrics.stored_blocks;
  return counts.get_count(id) + counts.get_count(get_history_key(id));
}

bool VolumePurger::is_holding_space(const Candidate& candidate) const {
  return count_blocks(candidate.id) != 0 ||
         std::ranges::any_of(candidate.ancestor_ids, [this](VolumeId id) {
           return is_purged_parent(context_.get_map(), id)
                      ? count_blocks(id) != 0
                      : context_.metrics.stored_blocks.get_count(get_history_key(id)) != 0;
         });
}

void VolumePurger::measure_volumes() {
  next_measurement_time_ = context_.scheduler.get_time() + context_.options.failure_timeout;
  uint64_t block_count = 0;
  std::set<VolumeId> ancestor_ids;
  for (const Candidate& candidate : candidates_) {
    block_count += count_blocks(candidate.id);
    ancestor_ids.insert(candidate.ancestor_ids.begin(), candidate.ancestor_ids.end());
  }
  freeable_block_count_ = block_count;
  for (const VolumeId id : ancestor_ids) freeable_block_count_ += count_blocks(id);
  context_.metrics.pool_deleted_bytes = block_count * kBlockSize;
  has_held_space_ =
      std::ranges::any_of(candidates_, std::bind_front(&VolumePurger::is_holding_space, this));
}

bool VolumePurger::can_free_space() const {
  return (has_held_space_ || context_.store.get_sweeper().has_purged_volumes()) &&
         is_rule_enabled("pool.purge_before_refusal");
}

bool VolumePurger::request_space() {
  // A deleted volume's dirty blocks may have arrived since the last measurement.
  if (!has_held_space_) measure_volumes();
  if (!can_free_space()) return false;
  const Timestamp now = context_.scheduler.get_time();
  recent_purge_end_ = now + context_.options.failure_timeout;
  if (context_.store.get_sweeper().has_purged_volumes() ||
      (!proposed_ids_.empty() && now < proposal_timeout_)) {
    return true;
  }
  std::vector<VolumeId> ids;
  uint64_t count = 0;
  for (const Candidate& candidate : candidates_) {
    if (!is_holding_space(candidate)) continue;
    // The earlier purges may suffice.
    if (!ids.empty() && context_.get_map().parents->contains(candidate.id)) break;
    ids.push_back(candidate.id);
    count += count_blocks(candidate.id);
    for (const VolumeId id : candidate.ancestor_ids) count += count_blocks(id);
    if (count >= context_.metrics.capacity_bytes / kBlockSize / kPurgedShareDivisor) break;
  }
  if (ids.empty()) return true;
  record_probe("pool.volumes_purged");
  const ClusterMap& map = context_.get_map();
  const std::string& node_name = map.find_node(context_.get_shard_id().node)->name;
  spdlog::warn("pool shard {} lacks space, and purges {} deleted volumes, starting with {:?}",
               context_.get_shard_id().index, ids.size(), map.find_volume(ids.front())->name);
  proposed_ids_ = ids;
  std::ranges::sort(proposed_ids_);
  proposal_timeout_ = now + kProposalTimeoutFactor * context_.options.failure_timeout;
  context_.control.propose_urgently(make_purge_transition(
      std::move(ids), map.version, fmt::format("pool node {:?} lacks space", node_name),
      context_.scheduler.get_wall_time()));
  return true;
}

bool VolumePurger::has_purged_recently() const {
  return context_.scheduler.get_time() < recent_purge_end_;
}

void VolumePurger::record_wait() {
  const Timestamp now = context_.scheduler.get_time();
  const Duration timeout = context_.options.failure_timeout;
  if (now - std::exchange(last_wait_time_, now) > kWaitGapFactor * timeout) first_wait_time_ = now;
  if (now - first_wait_time_ >= kPersistentWaitFactor * timeout &&
      is_rule_enabled("pool.purge_after_waits")) {
    request_space();
  }
}

void VolumePurger::record_deferred_write() {
  if (!context_.reservations.is_restricted(freeable_block_count_) ||
      !is_rule_enabled("pool.purge_only_to_end_restriction")) {
    record_wait();
  }
}

}  // namespace symblock::pool
