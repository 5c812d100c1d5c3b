#include "simulation/cluster/slice_moves.hpp"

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

}  // namespace symblock::simulation
