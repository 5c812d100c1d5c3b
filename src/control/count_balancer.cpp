#include "control/count_balancer.hpp"

#include <algorithm>
#include <map>

namespace symblock {
namespace {

// Moving a mirror copies data, so copy counts may differ by this fraction.
constexpr uint32_t kCopyToleranceDivisor = 32;

bool should_move(const ShardUsage& source, const ShardUsage& target, uint32_t ShardUsage::* count,
                 uint32_t tolerance) {
  if (target.node->is_draining) return false;
  return source.node->is_draining || source.*count > target.*count + tolerance;
}

bool is_movable(const Slice& slice) { return slice.mirror && !slice.syncing; }

void swap_homes(SliceLayout& layout, uint32_t max_moves_per_shard) {
  MapEditor& editor = layout.get_editor();
  std::map<ShardId, uint32_t> swap_counts;
  for (const RoutingKey key : editor.select_slices(is_movable)) {
    const Slice& slice = editor.get_map().get_slice(key);
    const ShardUsage& home = layout.get_usage(slice.home->shard);
    const ShardUsage& mirror = layout.get_usage(slice.mirror->shard);
    if (!should_move(home, mirror, &ShardUsage::home_count, 1) ||
        std::max(swap_counts[home.id], swap_counts[mirror.id]) >= max_moves_per_shard) {
      continue;
    }
    ++swap_counts[home.id];
    ++swap_counts[mirror.id];
    layout.swap_roles(key);
  }
}

void replace_mirrors(SliceLayout& layout, uint32_t max_moves_per_shard) {
  MapEditor& editor = layout.get_editor();
  const ClusterMap& map = editor.get_map();
  // Copies that restore redundancy get the bandwidth first.
  const bool is_repairing = std::ranges::any_of(
      map.get_slices(), [](const Slice& slice) { return slice.syncing && !slice.mirror; });
  for (const RoutingKey key : editor.select_slices(is_movable)) {
    const Slice& slice = map.get_slice(key);
    const ShardUsage& mirror = layout.get_usage(slice.mirror->shard);
    if (!mirror.node->is_draining) {
      // The slice of a draining home is waiting for its swap.
      if (is_repairing || layout.get_usage(slice.home->shard).node->is_draining) continue;
    }
    const ShardUsage* target = layout.choose_mirror(slice, max_moves_per_shard);
    const uint32_t tolerance = std::max(1U, mirror.copy_count / kCopyToleranceDivisor);
    if (target != nullptr && should_move(mirror, *target, &ShardUsage::copy_count, tolerance)) {
      layout.add_syncing(key, target->id);
    }
  }
}

}  // namespace

void move_clean_homes(SliceLayout& layout) {
  MapEditor& editor = layout.get_editor();
  const auto is_clean_and_alone = [](const Slice& slice) {
    return slice.home && !slice.may_be_dirty && !slice.syncing;
  };
  for (const RoutingKey key : editor.select_slices(is_clean_and_alone)) {
    const ShardUsage& home = layout.get_usage(editor.get_map().get_slice(key).home->shard);
    const ShardUsage& target = *layout.choose_home();
    if (should_move(home, target, &ShardUsage::home_count, 1)) layout.set_home(key, target.id);
  }
}

void move_mirrored_slices(SliceLayout& layout, uint32_t max_moves_per_shard) {
  swap_homes(layout, max_moves_per_shard);
  replace_mirrors(layout, max_moves_per_shard);
}

}  // namespace symblock
