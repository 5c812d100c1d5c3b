#include <systemd/sd-daemon.h>

#include "cli/command.hpp"
#include "cli/command_error.hpp"
#include "node/run_node.hpp"

namespace symblock {
namespace {

using RoleFunction = std::function<Result<void>(const ClusterConfig&, std::string_view name)>;

CLI::App& add_role_command(CLI::App& noun, const std::string& role, const std::string& description,
                           RoleFunction run_role) {
  struct Arguments {
    std::filesystem::path cluster_path;
    std::string name;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *noun.add_subcommand(role, description);
  command.add_option("--cluster-file", arguments->cluster_path, "The cluster file")
      ->type_name("FILE")
      ->required();
  command.add_option("NAME", arguments->name, "The node's name in the cluster file")->required();
  command.callback([arguments, run_role = std::move(run_role)] {
    const ClusterConfig config = require_success(load_cluster_config(arguments->cluster_path));
    require_success(run_role(config, arguments->name));
  });
  return command;
}

RoleFunction bind_ready_callback(decltype(&run_controller) run_role) {
  return [run_role](const ClusterConfig& config, std::string_view name) {
    return run_role(config, name, [] { sd_notify(/*unset_environment=*/0, "READY=1"); });
  };
}

}  // namespace

void add_run_commands(CLI::App& root) {
  CLI::App& noun = add_noun(root, "run", "Run one node in the foreground");
  add_role_command(noun, "controller", "Run a controller", bind_ready_callback(run_controller));
  add_role_command(noun, "pool", "Run a pool node", bind_ready_callback(run_pool));
  add_role_command(noun, "agent", "Run a host agent", bind_ready_callback(run_agent));
  const auto is_bootstrap = std::make_shared<bool>();
  add_role_command(noun, "etcd", "Run an etcd member",
                   [is_bootstrap](const ClusterConfig& config, std::string_view name) {
                     return run_etcd(config, name, *is_bootstrap);
                   })
      .add_flag("--bootstrap", *is_bootstrap, "Without data, form a new etcd cluster");
}

}  // namespace symblock
