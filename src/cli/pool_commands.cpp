#include "cli/command.hpp"
#include "cli/node_commands.hpp"
#include "management/command_error.hpp"
#include "management/pool_scrub.hpp"
#include "management/pool_settings.hpp"

namespace symblock {
namespace {

void print_scrub(ClusterConnection& connection, const std::string& name, bool is_json) {
  const Json rows = scrub_pool(connection, name);
  uint64_t unrepairable_count = 0;
  for (const Json& row : rows) unrepairable_count += row["unrepairable_blocks"].get<uint64_t>();
  print_rows(rows,
             {{"POOL NODE", "name"},
              {"SCRUBBED", "scrubbed_bytes"},
              {"REPAIRED BLOCKS", "repaired_blocks"},
              {"UNREPAIRABLE BLOCKS", "unrepairable_blocks"}},
             is_json);
  if (unrepairable_count > 0) {
    throw CommandError("{} damaged blocks have no intact replica; the nodes' logs list them",
                       unrepairable_count);
  }
}

}  // namespace

void add_pool_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "pool", "Manage pool nodes");
  add_node_commands(noun, NodeRole::kPool, client);
  const auto name = std::make_shared<std::string>();
  add_client_command(noun, "scrub", "Verify every stored block, and repair the damaged ones",
                     client,
                     [name, &client](ClusterConnection& connection) {
                       print_scrub(connection, *name, client.is_json);
                     })
      .add_option("NAME", *name, "The pool node (default: all that are up)");
  const auto replica_count = std::make_shared<uint32_t>();
  add_client_command(noun, "set",
                     "Change the number of replicas, which are copied in the background", client,
                     [replica_count, &client](ClusterConnection& connection) {
                       set_pool_replicas(connection, *replica_count);
                       if (client.is_json) print_json({{"pool_replicas", *replica_count}});
                     })
      .add_option("--replicas", *replica_count, "Replicas of each block: 2 or 3")
      ->required();
}

}  // namespace symblock
