#include "management/slice_move.hpp"

#include <charconv>
#include <thread>

#include "base/hash.hpp"
#include "management/command_error.hpp"
#include "management/slice_description.hpp"
#include "map/move_transitions.hpp"

namespace symblock {
namespace {

constexpr Duration kMovePollInterval = std::chrono::milliseconds(20);

RoutingKey parse_routing_key(std::string_view text) {
  RoutingKey key = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), key, 16);
  if (error != std::errc() || end != text.end() || text.size() != 2 * sizeof key) {
    throw UsageError("key '{}' is not 16 hexadecimal digits, as in 'symblock slice list'", text);
  }
  return key;
}

// By default, returns the controller's shard that has a copy, and otherwise spreads the keys.
ShardId choose_shard(const Slice& slice, const Node& node, std::optional<uint32_t> index) {
  if (index) return {node.id, *index};
  for (const auto& copy : {slice.home, slice.mirror}) {
    if (copy && copy->shard.node == node.id) return copy->shard;
  }
  return {node.id, static_cast<uint32_t>(IntegerHash()(slice.first_key) % node.shard_count)};
}

Placement choose_placement(const ClusterMap& map, const Slice& slice, const SliceMove& options) {
  const Node& home = require_node(map, options.home_name, NodeRole::kController);
  if (!slice.mirror) throw CommandError(EAGAIN, "slice {:016x} has no mirror", slice.first_key);
  const Node* mirror = map.find_node(slice.mirror->shard.node);
  if (!options.mirror_name.empty()) {
    mirror = &require_node(map, options.mirror_name, NodeRole::kController);
  } else if (mirror->failure_domain == home.failure_domain) {
    mirror = map.find_node(slice.home->shard.node);
  }
  return {choose_shard(slice, home, options.home_shard),
          choose_shard(slice, *mirror, options.mirror_shard)};
}

}  // namespace

Json move_slice(ClusterConnection& connection, const SliceMove& options) {
  const RoutingKey key = parse_routing_key(options.key_text);
  MapPointer map = connection.fetch_confirmed_map();
  const Placement target = choose_placement(*map, map->get_slice(key), options);
  map = connection.apply_change(
      {.operation = AdminOperation::kMoveSlice, .ids = {key}, .placement = target});
  const auto is_move_pending = [&](const Slice& slice) {
    return slice.home && get_placement(slice) != target &&
           get_final_placement(*map, slice) == target;
  };
  for (; is_move_pending(map->get_slice(key)); map = connection.fetch_confirmed_map()) {
    connection.report_progress("Moving the slice. The move continues if this command is ended.");
    std::this_thread::sleep_for(kMovePollInterval);
  }
  const Slice& slice = map->get_slice(key);
  if (!slice.home || get_placement(slice) != target) {
    throw CommandError(ECANCELED,
                       "slice {:016x} was moved elsewhere, after a failure or by the balancer",
                       slice.first_key);
  }
  return describe_slice(*map, slice);
}

}  // namespace symblock
