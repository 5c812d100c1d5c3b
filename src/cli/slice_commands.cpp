#include <charconv>
#include <thread>

#include "base/hash.hpp"
#include "cli/command.hpp"
#include "management/command_error.hpp"
#include "management/slice_description.hpp"
#include "map/move_transitions.hpp"

namespace symblock {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(20);

struct MoveOptions {
  std::string key_text;
  std::string home_name;
  std::optional<uint32_t> home_shard;
  std::string mirror_name;
  std::optional<uint32_t> mirror_shard;
};

void print_slices(const ClusterMap& map, bool is_json) {
  Json rows = Json::array();
  for (const Slice& slice : map.get_slices()) rows.push_back(describe_slice(map, slice));
  print_rows(rows,
             {{"FIRST KEY", "first_key"},
              {"EPOCH", "epoch"},
              {"HOME", "home"},
              {"MIRROR", "mirrors"},
              {"SYNCING", "syncing"},
              {"RETAINED", "retained"},
              {"POOL NODES", "pool_nodes"}},
             is_json);
}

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

Placement choose_placement(const ClusterMap& map, const Slice& slice, const MoveOptions& options) {
  const Node& home = require_node(map, options.home_name, NodeRole::kController);
  if (!slice.mirror) throw CommandError("slice {:016x} has no mirror", slice.first_key);
  const Node* mirror = map.find_node(slice.mirror->shard.node);
  if (!options.mirror_name.empty()) {
    mirror = &require_node(map, options.mirror_name, NodeRole::kController);
  } else if (mirror->failure_domain == home.failure_domain) {
    mirror = map.find_node(slice.home->shard.node);
  }
  return {choose_shard(slice, home, options.home_shard),
          choose_shard(slice, *mirror, options.mirror_shard)};
}

void move_slice(ClusterConnection& connection, const MoveOptions& options, bool is_json) {
  const RoutingKey key = parse_routing_key(options.key_text);
  MapPointer map = connection.fetch_map();
  const Placement target = choose_placement(*map, map->get_slice(key), options);
  map = connection.apply_change(
      {.operation = AdminOperation::kMoveSlice, .ids = {key}, .placement = target});
  const auto is_move_pending = [&](const Slice& slice) {
    return slice.home && get_placement(slice) != target &&
           get_final_placement(*map, slice) == target;
  };
  for (ProgressPrinter progress; is_move_pending(map->get_slice(key));
       map = connection.fetch_map()) {
    progress.report_progress("Copying the slice. The move continues if this command is ended.");
    std::this_thread::sleep_for(kPollInterval);
  }
  const Slice& slice = map->get_slice(key);
  if (!slice.home || get_placement(slice) != target) {
    throw CommandError("slice {:016x} was moved elsewhere, after a failure or by the balancer",
                       slice.first_key);
  }
  print_object(describe_slice(*map, slice), is_json);
  if (!map->settings.is_balancer_paused) {
    print_message("The balancer may move the slice again. 'symblock balancer pause' prevents it.");
  }
}

}  // namespace

void add_slice_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "slice", "Inspect and change the placement of slices");
  add_client_command(noun, "list", "List every slice and its copies", client,
                     [&client](ClusterConnection& connection) {
                       print_slices(*connection.fetch_map(), client.is_json);
                     });

  const auto options = std::make_shared<MoveOptions>();
  CLI::App& move =
      add_client_command(noun, "move", "Move a slice to another home, and wait until it is there",
                         client, [&client, options](ClusterConnection& connection) {
                           move_slice(connection, *options, client.is_json);
                         });
  move.add_option("KEY", options->key_text, "Any key of the slice, such as its first_key")
      ->required();
  move.add_option("CONTROLLER", options->home_name, "The new home")->required();
  move.add_option("--shard", options->home_shard, "The home's shard");
  move.add_option("--mirror", options->mirror_name,
                  "The new mirror (default: a controller that has a copy)")
      ->type_name("CONTROLLER");
  move.add_option("--mirror-shard", options->mirror_shard, "The mirror's shard");
}

}  // namespace symblock
