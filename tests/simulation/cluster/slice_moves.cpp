#include "simulation/cluster/slice_moves.hpp"

#include <cerrno>

#include "map/resize_transitions.hpp"
#include "map/slice_transitions.hpp"

namespace symblock::simulation {

Transition make_forced_swap(RoutingKey key) {
  return [key](MapEditor& editor) {
    return swap_home_and_mirror(editor, editor.get_map().get_slice(key).first_key);
  };
}

Transition make_forced_copy(RoutingKey key, ShardId target) {
  return [key, target](MapEditor& editor) {
    return add_syncing_copy(editor, editor.get_map().get_slice(key).first_key, target);
  };
}

Transition make_forced_split(std::set<RoutingKey> keys) {
  return [keys = std::move(keys)](MapEditor& editor) {
    const Slice& slice = editor.get_map().get_slice(*keys.begin());
    return request_split(editor, slice.first_key,
                         {keys.upper_bound(slice.first_key), keys.upper_bound(slice.last_key)});
  };
}

Transition make_forced_merge(RoutingKey key) {
  return [key](MapEditor& editor) -> Result<void> {
    const ClusterMap& map = editor.get_map();
    const std::vector<Slice>& slices = map.get_base_slice(key).slices;
    if (slices.size() == 1) return make_error(EINVAL, "key {:016x} is in no split slice", key);
    const Slice& lower = map.get_slice(std::min(key, slices.back().first_key - 1));
    const Slice& upper = map.get_slice(lower.last_key + 1);
    if (!lower.mirror || !upper.mirror || can_merge_with_next(map, lower)) {
      return request_merge(editor, lower.first_key);
    }
    if (upper.home->shard == lower.home->shard) {
      return add_syncing_copy(editor, upper.first_key, lower.mirror->shard);
    }
    if (has_copy_on_node(upper, lower.home->shard.node)) {
      return swap_home_and_mirror(editor, upper.first_key);
    }
    return add_syncing_copy(editor, upper.first_key, lower.home->shard);
  };
}

}  // namespace symblock::simulation
