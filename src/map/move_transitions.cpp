#include "map/move_transitions.hpp"

#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {
namespace {

bool is_same_domain(const ClusterMap& map, ShardId first, ShardId second) {
  return map.find_node(first.node)->failure_domain == map.find_node(second.node)->failure_domain;
}

bool is_swap_next(const Placement& current, const Placement& target) {
  return current.home != target.home &&
         (current.mirror == target.home || current.mirror == target.mirror);
}

// A home that has reported this epoch's "in sync" has already waited for its oldest write.
bool needs_home_report(const Slice& slice, const Placement& target) {
  return is_swap_next(get_placement(slice), target) && slice.epoch != slice.mirror->in_sync_epoch &&
         is_rule_enabled("map.home_reports_swap");
}

// A slice leaves such a home only once, and without its report, because it may be slow.
bool is_home_draining(const ClusterMap& map, const Slice& slice) {
  return map.find_node(slice.home->shard.node)->is_draining;
}

bool has_next_step(const Slice& slice) { return slice.target && slice.mirror && !slice.syncing; }

// Only the mirror can be replaced, so the copy that stays must be the home while the other moves.
void take_move_step(MapEditor& editor, RoutingKey first_key, Placement target) {
  const ClusterMap& map = editor.get_map();
  const Placement current = get_placement(map.get_slice(first_key));
  if (is_swap_next(current, target)) {
    SYMBLOCK_CHECK(swap_home_and_mirror(editor, first_key));
  } else if (current != target) {
    const bool is_home_next = !is_same_domain(map, current.home, target.home);
    SYMBLOCK_CHECK(add_syncing_copy(editor, first_key, is_home_next ? target.home : target.mirror));
  }
  Slice& slice = editor.edit_slice(first_key);
  slice.target.reset();
  if (get_final_placement(map, slice) != target) slice.target = target;
}

void advance_move(MapEditor& editor, RoutingKey first_key) {
  const Placement target = *editor.get_map().get_slice(first_key).target;
  if (check_target(editor.get_map(), target)) {
    take_move_step(editor, first_key, target);
  } else {
    record_probe("map.move_canceled");
    editor.edit_slice(first_key).target.reset();
  }
}

}  // namespace

Placement get_placement(const Slice& slice) {
  return {slice.home->shard, slice.mirror ? slice.mirror->shard : ShardId()};
}

Placement get_final_placement(const ClusterMap& map, const Slice& slice) {
  if (slice.target && check_target(map, *slice.target)) return *slice.target;
  return slice.syncing ? Placement{slice.home->shard, slice.syncing->shard} : get_placement(slice);
}

bool is_moving(const Slice& slice) { return slice.mirror && (slice.syncing || slice.target); }

bool is_steady(const Slice& slice) {
  return slice.mirror && !is_moving(slice) && slice.split_keys.empty();
}

// `slice` may already have the target of the next move.
bool has_move_ended(const Slice& previous, const Slice& slice) {
  return previous.mirror && slice.mirror && get_placement(previous) != get_placement(slice) &&
         (!slice.target || slice.target != previous.target);
}

bool has_repair_copies(const ClusterMap& map) {
  return std::ranges::any_of(map.get_slices(),
                             [](const Slice& slice) { return slice.syncing && !slice.mirror; });
}

Result<void> check_target(const ClusterMap& map, const Placement& target) {
  for (const ShardId shard : {target.home, target.mirror}) {
    const Node* node = map.find_node(shard.node);
    if (node == nullptr || node->role != NodeRole::kController) {
      return make_error(ENOENT, "node {} is not a controller", shard.node);
    }
    if (shard.index >= node->shard_count) {
      return make_error(EINVAL, "controller {:?} has no shard {}: its shards are 0 to {}",
                        node->name, shard.index, node->shard_count - 1);
    }
    if (!node->is_up || node->is_draining) {
      return make_error(EINVAL, "controller {:?} is {}", node->name,
                        node->is_up ? "draining" : "down");
    }
  }
  if (is_same_domain(map, target.home, target.mirror)) {
    return make_error(EINVAL, "the home and the mirror would both be in failure domain {:?}",
                      map.find_node(target.home.node)->failure_domain);
  }
  return {};
}

Result<void> start_move(MapEditor& editor, RoutingKey key, const Placement& target) {
  const Slice& slice = editor.get_map().get_slice(key);
  if (!slice.mirror || is_moving(slice)) {
    return make_error(EBUSY, "slice {:016x} {}", slice.first_key,
                      slice.mirror ? "is already moving" : "has no mirror");
  }
  const Placement current = get_placement(slice);
  if (target.home == current.home && is_home_draining(editor.get_map(), slice)) {
    return add_syncing_copy(editor, slice.first_key, target.mirror);
  }
  if (current != Placement{target.mirror, target.home}) {
    if (auto result = check_target(editor.get_map(), target); !result) return result;
  }
  if (needs_home_report(slice, target) && !is_home_draining(editor.get_map(), slice)) {
    editor.edit_slice(key).target = target;
  } else if (current != target) {
    take_move_step(editor, slice.first_key, target);
  }
  return {};
}

bool is_swap_requested(const Slice& slice) {
  return has_next_step(slice) && needs_home_report(slice, *slice.target);
}

bool complete_swap(MapEditor& editor, RoutingKey first_key, MapVersion epoch) {
  const Slice& slice = editor.get_map().get_slice(first_key);
  if (slice.epoch != epoch || !is_swap_requested(slice)) return false;
  advance_move(editor, first_key);
  return true;
}

void advance_moves(MapEditor& editor) {
  const ClusterMap& map = editor.get_map();
  const auto is_ready = [&](const Slice& slice) {
    return has_next_step(slice) && (!is_swap_requested(slice) || is_home_draining(map, slice));
  };
  for (const RoutingKey key : editor.select_slices(is_ready)) advance_move(editor, key);
}

}  // namespace symblock
