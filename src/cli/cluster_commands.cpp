#include "cli/cluster_destage.hpp"
#include "cli/command.hpp"
#include "cli/output.hpp"

namespace symblock {

void add_cluster_commands(CLI::App& root, ClientOptions& client) {
  CLI::App& noun = add_noun(root, "cluster", "Stop or resume the whole cluster");
  add_client_command(noun, "stop", "Destage everything, so that all machines can be powered off",
                     client, [](ClusterConnection& connection) {
                       destage_cluster(connection);
                       print_message("All data is in the pool. The machines can be powered off.");
                     });
  add_client_command(noun, "resume", "Cache writes again after a stop", client,
                     [](ClusterConnection& connection) {
                       connection.apply_change({.operation = AdminOperation::kResumeCluster});
                     });
}

}  // namespace symblock
