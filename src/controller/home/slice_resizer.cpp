#include "controller/home/slice_resizer.hpp"

#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/home/slice_home.hpp"
#include "controller/shard_context.hpp"
#include "map/resize_transitions.hpp"

namespace symblock {

bool SliceResizer::is_resizing() const {
  return (!home_.slice.split_keys.empty() && !is_split_proposed_) || home_.slice.merges_with_next;
}

// The marker is an empty record. Its commit shows that both copies have every earlier record.
bool SliceResizer::is_marker_committed() {
  if (marker_version_ == 0 && log_.has_space(0))
    marker_version_ = log_.append_without_data({}).header.version;
  return marker_version_ != 0 && home_.cache.get_commit_version() >= marker_version_;
}

// Each child takes the records and locks that start in it, so none may cross a split key. New ones
// do not, and the older ones must have ended on both copies.
void SliceResizer::advance_split() {
  if (home_.slice.split_keys.empty() || is_split_proposed_ || !home_.has_mirror() ||
      home_.slice.syncing)
    return;
  const auto is_crossing = [&](const LockValue& lock) {
    const RoutingKey key = get_routing_key(lock.intent.volume_id, lock.first_block);
    return lock.block_count > count_blocks_in_record(home_.slice, key);
  };
  if (is_rule_enabled("split_awaits_records")) {
    if (std::ranges::any_of(locks_.get_locks(), is_crossing) || !is_marker_committed()) return;
    if (marker_read_sequence_ == 0) {
      log_.send_progress();
      marker_read_sequence_ = log_.allocate_read_sequence();
    }
    if (log_.get_confirmed_read_sequence() < marker_read_sequence_) return;
  }
  is_split_proposed_ = true;
  home_.report_step(SliceStep::kSplit);
}

// Activation needs the mirror's merged log to be a prefix of the home's. That holds while both
// slices stream over one connection, since their versions come from one counter.
void SliceResizer::advance_merge() {
  if (!home_.slice.merges_with_next || is_merge_proposed() ||
      !can_merge_with_next(home_.shard.get_map(), home_.slice)) {
    return;
  }
  SliceHome& next = *home_.shard.slices.find_home(home_.slice.last_key + 1);
  if (!next.is_active() || next.get_resizer().is_merge_proposed()) return;
  // The merged slice has the higher void_marker_version, which could void a shutdown marker.
  if ((home_.is_caching_stopped() || next.is_caching_stopped()) &&
      is_rule_enabled("merge_awaits_resumption")) {
    return;
  }
  // A marker also gives a copy a shared version that the merged since_epoch does not exceed.
  const bool is_next_marked = next.get_resizer().is_marker_committed();
  if (!is_marker_committed() || !is_next_marked) return;
  std::erase_if(home_.shard.proposed_merges, [&](const ProposedMerge& merge) {
    return home_.shard.get_map().get_slice(merge.lower_key).epoch != merge.lower_epoch;
  });
  home_.shard.proposed_merges.push_back(
      {home_.slice.first_key, home_.slice.epoch, next.slice.first_key, next.slice.epoch});
  home_.shard.control.report_slices(
      {{SliceStep::kMerge, home_.slice.first_key, home_.slice.epoch, next.slice.epoch}});
}

// After a broken connection the slices would resend separately, so both wait for the outcome.
bool SliceResizer::is_merge_proposed() const {
  const ClusterMap& map = home_.shard.get_map();
  return std::ranges::any_of(home_.shard.proposed_merges, [&](const ProposedMerge& merge) {
    return (merge.lower_key == home_.slice.first_key || merge.upper_key == home_.slice.first_key) &&
           map.get_slice(merge.lower_key).epoch == merge.lower_epoch &&
           map.get_slice(merge.upper_key).epoch == merge.upper_epoch;
  });
}

}  // namespace symblock
