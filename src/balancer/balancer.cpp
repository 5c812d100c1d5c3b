#include "balancer/balancer.hpp"

#include <algorithm>

#include "balancer/move_planner.hpp"
#include "balancer/resize_planner.hpp"
#include "balancer/swap_flow.hpp"
#include "map/drain_transitions.hpp"
#include "map/move_transitions.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {
namespace {

// Raises the limit of moves, because hosts wait for a slow controller until its last copy is gone.
constexpr uint32_t kSlowDrainFactor = 32;

}  // namespace

void move_clean_homes(SliceLayout& layout) {
  MapEditor& editor = layout.get_editor();
  const auto is_clean_and_alone = [](const Slice& slice) {
    return slice.home && !slice.may_be_dirty && !slice.syncing;
  };
  for (const RoutingKey key : editor.select_slices(is_clean_and_alone)) {
    const ShardUsage& home = layout.get_usage(editor.get_map().get_slice(key).home->shard);
    const ShardUsage& target = *layout.choose_home();
    if (!target.node->is_draining &&
        (home.node->is_draining || home.home_count > target.home_count + 1)) {
      layout.set_home(key, target.id);
    }
  }
}

std::vector<Decision> swap_after_takeover(SliceLayout& layout, const LoadModel& model) {
  MapEditor& editor = layout.get_editor();
  if (editor.get_map().settings.is_balancer_paused) return {};
  LoadTable table(layout, model);
  std::vector<Decision> decisions;
  for (const MovableSlice* slice : select_even_swaps(table)) {
    const auto [home, mirror] = slice->shards;
    SYMBLOCK_CHECK(swap_home_and_mirror(editor, slice->first_key));
    Decision& decision = decisions.emplace_back();
    decision.kind = DecisionKind::kSwap;
    decision.reason = DecisionReason::kOperations;
    decision.first_key = slice->first_key;
    decision.source = table.get_placement({home, mirror});
    decision.target = table.get_placement({mirror, home});
    decision.operations = slice->operations;
    decision.shard = decision.source.home;
    decision.share = static_cast<float>(1 + table.get_shard(home).excess[kOperations]);
  }
  return decisions;
}

std::vector<Decision> balance_slices(SliceLayout& layout, const LoadModel* model,
                                     uint32_t max_moves_per_shard,
                                     std::span<const Decision> previous_decisions) {
  MapEditor& editor = layout.get_editor();
  const bool follows_load = model != nullptr && !editor.get_map().settings.is_balancer_paused;
  const bool has_drain = std::ranges::any_of(layout.get_shards(), [](const ShardUsage& shard) {
    return shard.node->is_draining && shard.copy_count != 0;
  });
  std::vector<Decision> decisions;
  if (!follows_load && !has_drain) return decisions;
  std::set<ShardId> bottlenecks;
  if (follows_load) {
    bottlenecks = list_bottlenecks(editor.get_map(), *model);
    request_splits(editor, *model, bottlenecks.empty() ? 0 : 1, decisions);
    const bool is_repairing = has_repair_copies(editor.get_map());
    request_merges(layout, *model, is_repairing ? 0 : max_moves_per_shard, decisions);
  }

  const size_t started_count = decisions.size();
  LoadTable table(layout, model != nullptr ? *model : LoadModel());
  const bool has_slow_node =
      std::ranges::any_of(layout.get_shards(), is_drained_as_slow, &ShardUsage::node);
  plan_drain_moves(table, max_moves_per_shard * (has_slow_node ? kSlowDrainFactor : 1), decisions);
  // Until a drain has been planned in full, every other shard is below its share.
  const bool is_drain_advancing = decisions.size() != started_count;
  if (follows_load && !is_drain_advancing) {
    if (bottlenecks.empty() && !table.is_repairing()) {
      plan_partner_moves(table, max_moves_per_shard, decisions);
    }
    table.focus_on_bottlenecks(bottlenecks);
    // The pieces will even out the other shards with far fewer moves.
    const bool waits_for_pieces = model->is_any_split_expected() && bottlenecks.empty() &&
                                  !table.is_repairing() && !model->has_recent_failure();
    if (!waits_for_pieces) {
      plan_load_moves(table, *model, max_moves_per_shard, previous_decisions, decisions);
    }
  }
  for (const Decision& decision : decisions | std::views::drop(started_count)) {
    SYMBLOCK_CHECK(start_move(editor, decision.first_key, decision.target));
  }
  return decisions;
}

}  // namespace symblock
