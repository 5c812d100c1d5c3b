#include "map/interim_homes.hpp"

#include <algorithm>
#include <limits>

#include "base/test_hooks.hpp"
#include "map/witnesses.hpp"

namespace symblock {

bool awaits_absent_copy(const ClusterMap& map, const Slice& slice) {
  const auto is_down = [&](const CacheCopy& copy) { return !map.is_node_up(copy.shard.node); };
  return !has_complete_home(slice) && !slice.retained.empty() &&
         (!may_have_serving_pair(slice) ||
          !is_rule_enabled("map.interim_home_needs_single_copy")) &&
         std::ranges::all_of(slice.retained, is_down);
}

MapVersion get_oldest_marked_version(const ClusterMap& map) {
  MapVersion version = std::numeric_limits<MapVersion>::max();
  for (const auto& [id, volume] : *map.volumes) {
    version = std::min(version, get_last_clear_version(volume));
  }
  return version;
}

void remove_interim_home(MapEditor& editor, RoutingKey key) {
  if (has_interim_home(editor.get_map().get_slice(key))) editor.edit_slice(key).home.reset();
}

void reset_to_clean(Slice& slice) {
  SYMBLOCK_CHECK(slice.may_be_dirty && !has_complete_home(slice));
  slice.home.reset();
  slice.retained.clear();
  slice.may_be_dirty = slice.has_pre_loss_copies = slice.has_dropped_witness = false;
  slice.interim_version = 0;
}

}  // namespace symblock
