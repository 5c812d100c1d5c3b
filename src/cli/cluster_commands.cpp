#include "cli/command.hpp"
#include "cli/local/running_nodes.hpp"
#include "cli/output.hpp"
#include "config/cluster_config.hpp"
#include "config/key_file.hpp"
#include "management/cluster_destage.hpp"
#include "management/cluster_upgrade.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

// A running node keeps the old key, which no file would have any longer.
void require_stopped_nodes(const ClusterConfig& config, bool ignores_unreachable) {
  auto names_by_state = probe_nodes(config);
  if (const auto& names = names_by_state[EndpointState::kListening]; !names.empty()) {
    throw CommandError(EBUSY, "the key is unchanged, because these nodes must be stopped first: {}",
                       format_name_list(names));
  }
  if (const auto& names = names_by_state[EndpointState::kUnreachable];
      !names.empty() && !ignores_unreachable) {
    throw GuardError(
        {"--ignore-unreachable"},
        "the key is unchanged, because these nodes are unreachable and may run: {}. If they are "
        "stopped, add --ignore-unreachable",
        format_name_list(names));
  }
}

void add_rekey_command(CLI::App& noun, CommandOptions& client) {
  const auto path = std::make_shared<std::filesystem::path>();
  CLI::App& command = *noun.add_subcommand("rekey", "Replace the key file of a stopped cluster");
  add_cluster_file_option(command, *path)->required();
  command.add_flag("--revoke-all-keys")
      ->description("Confirm that all client files become invalid")
      ->required();
  const CLI::Option* ignore_option =
      command.add_flag("--ignore-unreachable")
          ->description("Confirm that unreachable nodes are stopped");
  command.callback([path, ignore_option, &client] {
    const ClusterConfig config = require_success(load_cluster_config(*path));
    require_stopped_nodes(config, ignore_option->as<bool>());
    require_success(save_cluster_key(config.key_path, config.cluster_id, generate_key()));
    if (client.is_json) return print_json({{"key_file", config.key_path}});
    fmt::print(
        "Wrote {}. Every node needs it before it starts, and every administrator and host needs a "
        "new client file.\n",
        config.key_path.string());
  });
}

std::string describe_stored_data(const std::vector<std::string>& names) {
  if (names.empty()) return "All data is in the pool.";
  return fmt::format("Writes to {} are lost or damaged. The other data is in the pool.",
                     format_name_list(names));
}

void print_upgrade(const Json& result, bool is_json) {
  if (is_json) return print_json(result);
  const auto version = result["cluster_version"].get<uint32_t>();
  if (version == result["previous_cluster_version"]) {
    return fmt::print("The cluster already has version {}, the highest that its nodes support.\n",
                      version);
  }
  fmt::print("The cluster has version {}. {}\n", version,
             result["can_upgrade"] ? "Its nodes support a higher one: repeat the command."
                                   : "Now upgrade the hosts that 'symblock status' names.");
}

}  // namespace

void add_cluster_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "cluster", "Stop, resume, upgrade or rekey the whole cluster");
  const auto stop_cluster = [&client](ClusterConnection& connection) {
    const std::vector<std::string> damaged_names = destage_cluster(connection);
    print_message(describe_stored_data(damaged_names) + " The machines can be powered off.");
    if (!client.is_json) return;
    print_json(
        {{"map_version", connection.get_map()->version}, {"damaged_volumes", damaged_names}});
  };
  add_cluster_key_command(noun, "stop",
                          "Destage everything, so that all machines can be powered off", client,
                          stop_cluster);
  add_change_command(noun, "resume", "Cache writes again after a stop", client,
                     AdminOperation::kResumeCluster);
  add_client_command(noun, "upgrade",
                     "Finish a rolling upgrade, after which no node can be downgraded", client,
                     [&client](ClusterConnection& connection) {
                       print_upgrade(upgrade_cluster(connection), client.is_json);
                     });
  add_rekey_command(noun, client);
}

}  // namespace symblock
