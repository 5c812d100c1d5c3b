// Completing a split or a merge that the map requests.
#include <algorithm>

#include "base/test_hooks.hpp"
#include "controller/shard_context.hpp"
#include "controller/slice_home.hpp"
#include "map/resize_transitions.hpp"

namespace symblock {

bool SliceHome::is_resizing() const {
  return (!slice_.split_keys.empty() && !is_split_proposed_) || slice_.merges_with_next;
}

// The marker is an empty record. Its commit shows that both copies have every earlier record.
bool SliceHome::is_marker_committed() {
  if (marker_version_ == 0 && has_space(0))
    marker_version_ = append_without_data({}).header.version;
  return marker_version_ != 0 && cache_.get_commit_version() >= marker_version_;
}

// Each child takes the records and locks that start in it, so none may cross a split key. New ones
// do not, and the older ones must have ended on both copies.
void SliceHome::advance_split() {
  if (slice_.split_keys.empty() || is_split_proposed_ || !has_mirror() || slice_.syncing) return;
  const auto is_crossing = [&](const LockValue& lock) {
    const RoutingKey key = get_routing_key(lock.intent.volume_id, lock.first_block);
    return lock.block_count > count_blocks_in_record(slice_, key);
  };
  if (is_rule_enabled("split_awaits_records")) {
    if (std::ranges::any_of(locks_, is_crossing) || !is_marker_committed()) return;
    if (marker_ticket_ == 0) {
      send_progress();
      marker_ticket_ = allocate_ticket();
    }
    if (mirror_.confirmed_ticket < marker_ticket_) return;
  }
  is_split_proposed_ = true;
  context_.control.report_slices({{SliceStep::kSplit, slice_.first_key, slice_.epoch}});
}

// Activation needs the mirror's merged log to be a prefix of the home's. That holds while both
// slices stream over one connection, since their versions come from one counter.
void SliceHome::advance_merge() {
  if (!slice_.merges_with_next || is_merge_proposed() ||
      !can_merge_with_next(context_.get_map(), slice_)) {
    return;
  }
  SliceHome& next = *context_.slices.find_home(slice_.last_key + 1);
  if (!next.is_active_ || next.is_merge_proposed()) return;
  // A marker also gives a copy a shared version that the merged since_epoch does not exceed.
  const bool is_next_marked = next.is_marker_committed();
  if (!is_marker_committed() || !is_next_marked) return;
  std::erase_if(context_.proposed_merges, [&](const ProposedMerge& merge) {
    return context_.get_map().get_slice(merge.lower_key).epoch != merge.lower_epoch;
  });
  context_.proposed_merges.push_back(
      {slice_.first_key, slice_.epoch, next.slice_.first_key, next.slice_.epoch});
  context_.control.report_slices(
      {{SliceStep::kMerge, slice_.first_key, slice_.epoch, next.slice_.epoch}});
}

// After a broken connection the slices would resend separately, so both wait for the outcome.
bool SliceHome::is_merge_proposed() const {
  const ClusterMap& map = context_.get_map();
  return std::ranges::any_of(context_.proposed_merges, [&](const ProposedMerge& merge) {
    return (merge.lower_key == slice_.first_key || merge.upper_key == slice_.first_key) &&
           map.get_slice(merge.lower_key).epoch == merge.lower_epoch &&
           map.get_slice(merge.upper_key).epoch == merge.upper_epoch;
  });
}

}  // namespace symblock
