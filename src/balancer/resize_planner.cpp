#include "balancer/resize_planner.hpp"

#include <algorithm>
#include <map>

#include "base/test_hooks.hpp"
#include "map/move_transitions.hpp"
#include "map/resize_transitions.hpp"

namespace symblock {
namespace {

// A slice above kMaxPlaceableShare leaves too little room on a shard, and accepts more slow writes.
constexpr double kMaxPlaceableShare = 0.75;
constexpr double kMaxCrossingFraction = 1.0 / 16;
constexpr double kMaxForcedCrossingFraction = 1.0 / 2;

struct Boundary {
  RoutingKey key = 0;
  double preceding_work = 0;
  double crossing_work = 0;
};

std::vector<Boundary> list_boundaries(std::span<const RangeLoad> ranges) {
  std::vector<Boundary> boundaries;
  std::multimap<RoutingKey, double> open_writes;  // By last key.
  Boundary next;
  for (const RangeLoad& range : ranges) {
    if (boundaries.empty() || boundaries.back().key != range.key) {
      for (; !open_writes.empty() && open_writes.begin()->first < range.key;
           open_writes.erase(open_writes.begin())) {
        next.crossing_work -= open_writes.begin()->second;
      }
      if (open_writes.empty()) next.crossing_work = 0;
      next.key = range.key;
      boundaries.push_back(next);
    }
    next.preceding_work += range.work;
    next.crossing_work += range.write_work;
    open_writes.emplace(range.key + range.block_count - 1, range.write_work);
  }
  return boundaries;
}

// Returns null unless the estimate is of exactly the slice's range.
const SliceEstimate* find_exact_estimate(const LoadModel& model, const Slice& slice) {
  const SliceEstimate* estimate = model.find_estimate(slice);
  return estimate != nullptr && estimate->last_key == slice.last_key ? estimate : nullptr;
}

// Returns the number of leading slices that may become one.
size_t count_cold_run(const LoadModel& model, std::span<const Slice> slices) {
  const BalancerOptions& options = model.get_options();
  Load total;
  size_t count = 0;
  for (const Slice& slice : slices) {
    const SliceEstimate* estimate = find_exact_estimate(model, slice);
    if (estimate == nullptr || estimate->cold_round_count < options.cold_round_count ||
        !slice.mirror || !slice.split_keys.empty() ||
        slice.loss_version != slices.front().loss_version) {
      break;
    }
    total += estimate->mean;
    if (model.count_shares(total) > options.split_share / 2) break;
    ++count;
  }
  return count;
}

// The widest slice stays, because it has the most data.
void merge_run(const SliceLayout& layout, std::span<const Slice> run, uint32_t& move_budget,
               std::vector<Decision>& decisions) {
  MapEditor& editor = layout.get_editor();
  const Slice& anchor = *std::ranges::max_element(
      run, {}, [](const Slice& slice) { return slice.last_key - slice.first_key; });
  const Placement target = get_placement(anchor);
  if (!is_steady(anchor) || !check_target(editor.get_map(), target)) return;
  // Otherwise the anchor is about to move.
  if (!layout.has_partner(layout.get_index(target.home), layout.get_index(target.mirror))) return;
  bool is_gathered = true;
  for (const Slice& slice : run) {
    const Placement source = get_placement(slice);
    if (is_steady(slice) && source == target) continue;
    is_gathered = false;
    if (!is_steady(slice) || move_budget == 0) continue;
    --move_budget;
    SYMBLOCK_CHECK(start_move(editor, slice.first_key, target));
    const bool is_swap = source == Placement{target.mirror, target.home};
    decisions.push_back({is_swap ? DecisionKind::kSwap : DecisionKind::kMove,
                         DecisionReason::kColdSlices, slice.first_key, source, target});
  }
  const auto lower_slices = run.first(run.size() - 1);
  if (!is_gathered || std::ranges::all_of(lower_slices, &Slice::merges_with_next)) return;
  record_probe("balancer.merge_requested");
  for (const Slice& slice : lower_slices) SYMBLOCK_CHECK(request_merge(editor, slice.first_key));
  decisions.push_back({.kind = DecisionKind::kMerge,
                       .reason = DecisionReason::kColdSlices,
                       .first_key = run.front().first_key,
                       .source = target,
                       .target = target,
                       .slice_count = static_cast<uint32_t>(run.size())});
}

}  // namespace

std::vector<RoutingKey> choose_split_keys(std::span<const RangeLoad> ranges, double piece_work,
                                          double max_crossing_fraction) {
  const std::vector<Boundary> boundaries = list_boundaries(ranges);
  double total_work = 0;
  for (const RangeLoad& range : ranges) total_work += range.work;
  std::vector<RoutingKey> keys;
  double start_work = 0;
  const auto is_acceptable = [&](const Boundary& boundary) {
    const double work = boundary.preceding_work - start_work;
    const double smaller_side = std::min(work, total_work - boundary.preceding_work);
    return smaller_side >= piece_work / 2 &&
           boundary.crossing_work <= max_crossing_fraction * smaller_side;
  };
  for (auto boundary = boundaries.begin(); boundary != boundaries.end(); ++boundary) {
    // A boundary before a heavy block ends a short piece, so that the block stays alone.
    const auto next = boundary + 1;
    const double next_work = next == boundaries.end() ? total_work : next->preceding_work;
    const bool is_due = (boundary->preceding_work + next_work) / 2 - start_work >= piece_work;
    if (!is_due || !is_acceptable(*boundary)) continue;
    const double max_work = boundary->preceding_work + piece_work / 2;
    for (auto later = next; later != boundaries.end() && later->preceding_work <= max_work;
         ++later) {
      if (later->crossing_work < boundary->crossing_work * 0.99 && is_acceptable(*later)) {
        boundary = later;
      }
    }
    keys.push_back(boundary->key);
    start_work = boundary->preceding_work;
  }
  return keys;
}

void request_splits(MapEditor& editor, const LoadModel& model, double min_share,
                    std::vector<Decision>& decisions) {
  const BalancerOptions& options = model.get_options();
  for (const SliceEstimate& estimate : model.get_estimates()) {
    if (estimate.hot_round_count < options.hot_round_count || estimate.ranges.empty()) continue;
    const Slice& slice = editor.get_map().get_slice(estimate.first_key);
    if (find_exact_estimate(model, slice) != &estimate || !is_steady(slice)) continue;
    const double share = model.count_shares(estimate.latest);
    if (share < min_share) continue;
    const double share_work = estimate.latest.home_work / share;
    std::vector<RoutingKey> keys =
        choose_split_keys(estimate.ranges, options.piece_share * share_work, kMaxCrossingFraction);
    if (keys.empty() && share > kMaxPlaceableShare) {
      keys = choose_split_keys(estimate.ranges, kMaxPlaceableShare / 2 * share_work,
                               kMaxForcedCrossingFraction);
    }
    const Placement placement = get_placement(slice);
    const auto piece_count = static_cast<uint32_t>(keys.size() + 1);
    if (keys.empty() || !request_split(editor, estimate.first_key, std::move(keys))) continue;
    record_probe("balancer.split_requested");
    decisions.push_back({.kind = DecisionKind::kSplit,
                         .reason = DecisionReason::kHotSlice,
                         .first_key = estimate.first_key,
                         .source = placement,
                         .target = placement,
                         .operations = estimate.latest.operations,
                         .slice_count = piece_count,
                         .share = static_cast<float>(share)});
  }
}

void request_merges(const SliceLayout& layout, const LoadModel& model, uint32_t max_move_count,
                    std::vector<Decision>& decisions) {
  MapEditor& editor = layout.get_editor();
  const ClusterMap& map = editor.get_map();
  for (const auto& base : map.base_slices) {
    if (base->slices.size() == 1) continue;
    // Edits invalidate the map's slices.
    const std::vector<Slice> slices = base->slices;
    const auto moving_count = static_cast<uint32_t>(
        std::ranges::count_if(slices, [](const Slice& slice) { return !is_steady(slice); }));
    uint32_t move_budget = max_move_count - std::min(max_move_count, moving_count);
    for (std::span rest(slices); !rest.empty();) {
      const size_t count = count_cold_run(model, rest);
      if (count > 1) merge_run(layout, rest.first(count), move_budget, decisions);
      rest = rest.subspan(std::max<size_t>(count, 1));
    }
    // A move has separated the slices of a requested merge.
    for (const Slice& slice : slices) {
      const Slice& current = map.get_slice(slice.first_key);
      if (current.merges_with_next && !current.syncing && !can_merge_with_next(map, current)) {
        editor.edit_slice(slice.first_key).merges_with_next = false;
      }
    }
  }
}

}  // namespace symblock
