#include "controller/durability/flush_planner.hpp"

#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>

#include <algorithm>
#include <bit>
#include <iterator>

#include "base/test_hooks.hpp"
#include "map/interim_homes.hpp"
#include "map/pool_placement.hpp"
#include "map/pool_replicas.hpp"
#include "wire/flush_listing.hpp"

namespace symblock {
namespace {

using WitnessList = boost::container::small_vector<ShardId, 4>;

// For fewer shards, a listing saves no message, and it delays the dirty ones by a round trip.
constexpr int kMinGroupShardCount = 3;

const KeyRanges::value_type kAllKeys{0, UINT64_MAX};

// Calls `visit(const Slice&, range)` for each slice's part of `ranges`.
void for_each_slice_range(const ClusterMap& map, const KeyRanges& ranges, auto&& visit) {
  for (auto [first_key, last_key] : ranges) {
    for (bool is_last = false; !is_last;) {
      record_probe("controller.flush_slice_planned");
      const Slice& slice = map.get_slice(first_key);
      visit(slice, std::pair(first_key, std::min(last_key, slice.last_key)));
      is_last = slice.last_key >= last_key;
      first_key = slice.last_key + 1;
    }
  }
}

// Returns false if the witnesses cannot confirm the slice's epoch at this map version. Only the
// home knows whether a syncing copy is a witness yet, so it always counts as one.
bool list_witnesses(const ClusterMap& map, const Slice& slice, WitnessList& witnesses) {
  if (slice.syncing && is_rule_enabled("syncing_copy_confirms_flushes")) {
    witnesses.push_back(slice.syncing->shard);
  }
  if (slice.mirror) {
    witnesses.push_back(slice.mirror->shard);
    return true;
  }
  if (!is_rule_enabled("pool_confirms_flushes")) return true;
  const BaseSlice& base = map.get_base_slice(slice.first_key);
  for (const PoolReplica& replica : base.pool_replicas) {
    if (is_active(replica)) witnesses.push_back(replica.shard);
  }
  return count_pool_replicas(base, ReplicaState::kInSync) != 0 && !is_placement_unconfirmed(base);
}

void group_shards(FlushPlan& plan) {
  boost::container::flat_map<NodeId, ShardMask> masks;
  for (const auto* shards : {&plan.homes, &plan.witnesses}) {
    for (const ShardId shard : *shards) {
      if (shard.index < kShardMaskBitCount) masks[shard.node] |= ShardMask{1} << shard.index;
    }
  }
  for (const auto& [node, mask] : masks) {
    if (std::popcount(mask) >= kMinGroupShardCount &&
        plan.map->find_node(node)->role == NodeRole::kController) {
      plan.shard_groups.emplace(node, mask);
    }
  }
}

KeyRanges merge_key_ranges(KeyRanges ranges) {
  std::ranges::sort(ranges);
  KeyRanges merged_ranges;
  for (const auto& [first_key, last_key] : ranges) {
    if (merged_ranges.empty() || first_key > merged_ranges.back().second) {
      merged_ranges.emplace_back(first_key, last_key);
    }
    merged_ranges.back().second = std::max(merged_ranges.back().second, last_key);
  }
  return merged_ranges;
}

}  // namespace

bool is_shard_running(const ClusterMap& map, ShardId shard) {
  const Node* node = map.find_node(shard.node);
  return node != nullptr && node->is_up && shard.index < node->shard_count;
}

void FlushPlanner::adopt_map(MapPointer map) {
  *this = {};
  map_ = std::move(map);
}

FlushPlanPointer FlushPlanner::plan_ranges(KeyRanges ranges, bool needs_witnesses) const {
  FlushPlan plan{.map = map_, .ranges = std::move(ranges), .needs_witnesses = needs_witnesses};
  boost::container::flat_set<ShardId> homes;
  boost::container::flat_set<ShardId> witnesses;
  const auto is_running = [&](ShardId shard) {
    return homes.contains(shard) || witnesses.contains(shard) || is_shard_running(*map_, shard);
  };
  for_each_slice_range(*map_, plan.ranges, [&](const Slice& slice, const auto& range) {
    WitnessList slice_witnesses;
    if (slice.home && is_running(slice.home->shard) &&
        (!needs_witnesses || !is_rule_enabled("confirm_flushes") ||
         list_witnesses(*map_, slice, slice_witnesses)) &&
        std::ranges::all_of(slice_witnesses, is_running)) {
      homes.insert(slice.home->shard);
      if (has_interim_home(slice)) {
        plan.interim_version = std::max(plan.interim_version, slice.interim_version);
      }
      for (const ShardId witness : slice_witnesses) witnesses.insert(witness);
    } else if (is_rule_enabled("flush_awaits_offline_ranges")) {
      plan.blocked_ranges.push_back(range);
    }
  });
  plan.homes.assign(homes.begin(), homes.end());
  std::ranges::set_difference(witnesses, homes, std::back_inserter(plan.witnesses));
  // The shards of a few ranges have just been written, or hold their mirrors.
  if (plan.ranges.size() > kMaxFlushedExtentCount ||
      (!plan.ranges.empty() && plan.ranges.front() == kAllKeys))
    group_shards(plan);
  return std::make_shared<const FlushPlan>(std::move(plan));
}

FlushPlanPointer FlushPlanner::plan_all_ranges(bool needs_witnesses) {
  FlushPlanPointer& plan = full_plans_[needs_witnesses ? 1 : 0];
  if (!plan || !is_rule_enabled("share_flush_plans")) {
    plan = get_shared_plan({kAllKeys}, needs_witnesses);
  }
  return plan;
}

// Flushes that have started at different versions converge on one plan.
FlushPlanPointer FlushPlanner::get_shared_plan(KeyRanges ranges, bool needs_witnesses) {
  FlushPlanPointer& plan = shared_plans_[{ranges, needs_witnesses}];
  if (!plan || !is_rule_enabled("share_flush_plans")) {
    plan = plan_ranges(std::move(ranges), needs_witnesses);
  }
  return plan;
}

FlushPlanPointer FlushPlanner::plan_repetition(const FlushPlanPointer& plan) {
  FlushPlanPointer& repetition = repetitions_[plan];
  if (!repetition) repetition = get_shared_plan(plan->ranges, plan->needs_witnesses);
  return repetition;
}

FlushPlanPointer FlushPlanner::plan_remainder(const FlushPlanPointer& plan) {
  if (plan->map == map_ && plan->blocked_ranges.empty()) return nullptr;
  const auto [entry, is_new] = remainders_.try_emplace(plan);
  if (!is_new) return entry->second;
  KeyRanges ranges =
      is_rule_enabled("flush_follows_slices") ? list_changed_ranges(*plan) : KeyRanges();
  ranges.insert(ranges.end(), plan->blocked_ranges.begin(), plan->blocked_ranges.end());
  if (ranges.empty()) return nullptr;
  entry->second = get_shared_plan(merge_key_ranges(std::move(ranges)), plan->needs_witnesses);
  return entry->second;
}

// This shard has adopted the map of every reply. A slice whose epochs are unchanged in it had the
// same home and witnesses throughout, and none of those knew of a successor.
KeyRanges FlushPlanner::list_changed_ranges(const FlushPlan& plan) const {
  KeyRanges candidates = plan.ranges;
  if (candidates.front() == kAllKeys) {
    candidates.clear();
    for (const size_t index : map_->list_changed_bases(plan.map.get())) {
      const auto& slices = map_->base_slices[index]->slices;
      candidates.emplace_back(slices.front().first_key, slices.back().last_key);
    }
  }
  KeyRanges ranges;
  for_each_slice_range(*map_, candidates, [&](const Slice& slice, const auto& range) {
    const bool has_new_pool_witnesses =
        plan.needs_witnesses && !slice.mirror &&
        map_->get_base_slice(slice.first_key).pool_epoch > plan.map->version;
    if (slice.epoch > plan.map->version || has_new_pool_witnesses) ranges.push_back(range);
  });
  return ranges;
}

}  // namespace symblock
