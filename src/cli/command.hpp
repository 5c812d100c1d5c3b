// Building blocks of the command tree. Each noun has a file that defines its add_* function.
#pragma once

#include <CLI/CLI.hpp>

#include <filesystem>
#include <functional>
#include <string>

#include "cli/output.hpp"
#include "cli/program.hpp"
#include "management/cluster_connection.hpp"

namespace symblock {

void add_local_commands(CLI::App& root, CommandOptions& client);
void add_init_command(CLI::App& root, CommandOptions& client);
void add_run_commands(CLI::App& root);
void add_etcd_commands(CLI::App& root, CommandOptions& client);
void add_status_command(CLI::App& root, CommandOptions& client);
void add_volume_commands(CLI::App& root, CommandOptions& client);
void add_snapshot_commands(CLI::App& root, CommandOptions& client);
void add_schedule_commands(CLI::App& root, CommandOptions& client);
void add_replicate_command(CLI::App& root, CommandOptions& client);
void add_rollback_commands(CLI::App& noun, CommandOptions& client);
void add_host_commands(CLI::App& root, CommandOptions& client);
void add_administrator_commands(CLI::App& root, CommandOptions& client);
void add_session_commands(CLI::App& root, CommandOptions& client);
void add_controller_commands(CLI::App& root, CommandOptions& client);
void add_pool_commands(CLI::App& root, CommandOptions& client);
void add_slice_commands(CLI::App& root, CommandOptions& client);
void add_balancer_commands(CLI::App& root, CommandOptions& client);
void add_top_command(CLI::App& root, CommandOptions& client);
void add_cluster_commands(CLI::App& root, CommandOptions& client);
void add_recover_command(CLI::App& root, CommandOptions& client);

// Adds a command that requires a verb.
CLI::App& add_noun(CLI::App& root, const std::string& name, const std::string& description);

CLI::Option* add_cluster_file_option(CLI::App& command, std::filesystem::path& path);

// Adds a command with --config. `action` runs after parsing.
CLI::App& add_client_command(CLI::App& parent, const std::string& name,
                             const std::string& description, CommandOptions& client,
                             std::function<void(ClusterConnection&)> action);

// As add_client_command, but with --cluster-file the command uses the cluster key.
CLI::App& add_cluster_key_command(CLI::App& parent, const std::string& name,
                                  const std::string& description, CommandOptions& client,
                                  std::function<void(ClusterConnection&)> action);

using ChangeAction = std::function<void(ClusterConnection&, AdminRequest&)>;

// Adds a command whose `action` applies the returned request, once its options have filled it in.
std::pair<CLI::App&, AdminRequest&> add_change_command(
    CLI::App& noun, const std::string& name, const std::string& description, CommandOptions& client,
    AdminOperation operation, ChangeAction action = &ClusterConnection::apply_change);

// Prints the result of a change, if it was asked for with --json.
void print_map_version(const ClusterConnection& connection, const CommandOptions& client);

// Adds a command that calls `operation` with the returned arguments, once its options have filled
// them in.
template <typename Arguments>
std::pair<CLI::App&, Arguments&> add_operation_command(
    CLI::App& noun, const std::string& name, const std::string& description, CommandOptions& client,
    void (*operation)(ClusterConnection&, const Arguments&)) {
  const auto arguments = std::make_shared<Arguments>();
  const auto run_operation = [arguments, operation, &client](ClusterConnection& connection) {
    operation(connection, *arguments);
    print_map_version(connection, client);
  };
  return {add_client_command(noun, name, description, client, run_operation), *arguments};
}

// Restricts a numeric option to the range from 1 to `max_count`, and returns it.
CLI::Option* accept_count(CLI::Option* option, uint32_t max_count);
// Each makes a numeric option accept a unit, and returns it: "10G" as bytes, "5s" as nanoseconds.
CLI::Option* accept_size(CLI::Option* option);
CLI::Option* accept_duration(CLI::Option* option);

}  // namespace symblock
