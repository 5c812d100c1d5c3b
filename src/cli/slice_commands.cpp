#include "cli/command.hpp"
#include "management/slice_description.hpp"
#include "management/slice_move.hpp"

namespace symblock {
namespace {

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

void print_move(ClusterConnection& connection, const SliceMove& options, bool is_json) {
  print_object(move_slice(connection, options), is_json);
  if (!connection.get_map()->settings.is_balancer_paused) {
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

  const auto options = std::make_shared<SliceMove>();
  CLI::App& move =
      add_client_command(noun, "move", "Move a slice to another home, and wait until it is there",
                         client, [&client, options](ClusterConnection& connection) {
                           print_move(connection, *options, client.is_json);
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
