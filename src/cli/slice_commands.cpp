#include "cli/command.hpp"
#include "cli/slice_description.hpp"

namespace symblock {
namespace {

void print_slices(const ClusterMap& map, bool is_json) {
  Json rows = Json::array();
  for (const auto& base_slice : map.base_slices) {
    for (const Slice& slice : base_slice->slices) rows.push_back(describe_slice(map, slice));
  }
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

}  // namespace

void add_slice_commands(CLI::App& root, ClientOptions& client) {
  CLI::App& noun = add_noun(root, "slice", "Inspect the placement of slices");
  add_client_command(noun, "list", "List every slice and its copies", client,
                     [&client](ClusterConnection& connection) {
                       print_slices(*connection.fetch_map(), client.is_json);
                     });
}

}  // namespace symblock
