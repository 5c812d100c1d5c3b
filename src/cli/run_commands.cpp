#include "cli/command.hpp"
#include "io/endpoint_text.hpp"
#include "management/command_error.hpp"
#include "node/api_process.hpp"
#include "node/run_node.hpp"
#include "node/storage_id.hpp"

namespace symblock {
namespace {

using RoleFunction = std::function<Result<void>(const ClusterConfig&, std::string_view name)>;

struct NodeArguments {
  std::filesystem::path cluster_path;
  std::string name;
};

struct HostAgentArguments {
  std::filesystem::path client_path;
  NbdConfig nbd;
  std::optional<std::string> metrics_endpoint;
  std::filesystem::path vhost_user_directory;  // Also with a cluster file.
};

// Returns --cluster-file, which needs NAME.
CLI::Option* add_node_options(CLI::App& command, NodeArguments& arguments) {
  CLI::Option* file = add_cluster_file_option(command, arguments.cluster_path);
  CLI::Option* name =
      command.add_option("NAME", arguments.name, "The node's name in the cluster file");
  name->needs(file);
  return file->needs(name);
}

void run_role_of_cluster_file(const NodeArguments& arguments, const RoleFunction& run_role) {
  const ClusterConfig config = require_success(load_cluster_config(arguments.cluster_path));
  require_success(run_role(config, arguments.name));
}

CLI::App& add_role_command(CLI::App& noun, const std::string& role, const std::string& description,
                           RoleFunction run_role) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App& command = *noun.add_subcommand(role, description);
  add_node_options(command, *arguments)->required();
  command.callback([arguments, run_role = std::move(run_role)] {
    run_role_of_cluster_file(*arguments, run_role);
  });
  return command;
}

void add_storage_role_command(CLI::App& noun, const std::string& role,
                              const std::string& description, decltype(&run_pool) run_role) {
  const auto node = std::make_shared<NodeArguments>();
  const auto storage_id_path = std::make_shared<std::filesystem::path>();
  CLI::App& command = *noun.add_subcommand(role, description);
  add_node_options(command, *node)->required();
  command
      .add_option("--storage-id-file", *storage_id_path,
                  "A file outside the data_dir's disk; while it exists, other disks are refused "
                  "(default: NAME.id beside the cluster file)")
      ->type_name("FILE");
  command.callback([node, storage_id_path, run_role] {
    if (storage_id_path->empty()) {
      *storage_id_path = get_storage_id_path(node->cluster_path.parent_path(), node->name);
    }
    run_role_of_cluster_file(*node, [&](const ClusterConfig& config, std::string_view name) {
      return run_role(config, name, *storage_id_path);
    });
  });
}

void run_agent_of_client_file(const HostAgentArguments& arguments) {
  if (arguments.client_path.empty()) {
    throw UsageError("pass --config FILE and --socket PATH, or --cluster-file FILE and NAME");
  }
  std::optional<Endpoint> metrics_endpoint;
  if (arguments.metrics_endpoint) {
    metrics_endpoint = require_success<UsageError>(parse_endpoint(*arguments.metrics_endpoint));
    if (metrics_endpoint->port == 0) {
      throw UsageError("--metrics-listen {}: expected ADDRESS:PORT", *arguments.metrics_endpoint);
    }
  }
  const ClientConfig config = require_success(load_client_config(arguments.client_path));
  require_success(
      run_host_agent(config, arguments.nbd, metrics_endpoint, arguments.vhost_user_directory));
}

void add_agent_command(CLI::App& noun) {
  const auto node = std::make_shared<NodeArguments>();
  const auto host = std::make_shared<HostAgentArguments>();
  CLI::App& command = *noun.add_subcommand("agent", "Run a host agent");
  CLI::Option* config = command.add_option("--config", host->client_path, "The host's client file")
                            ->type_name("FILE");
  CLI::Option* socket =
      command.add_option("--socket", host->nbd.endpoint.host, "The Unix socket to serve NBD on")
          ->type_name("PATH")
          ->needs(config);
  config->needs(socket);
  accept_count(command.add_option("--threads", host->nbd.thread_count, "I/O threads (default: 1)"),
               kMaxThreadCount)
      ->needs(config);
  command.add_option("--metrics-listen", host->metrics_endpoint, "The endpoint for Prometheus")
      ->type_name("ADDRESS:PORT")
      ->needs(config);
  command
      .add_option("--vhost-user-dir", host->vhost_user_directory,
                  "Also serve each volume as vhost-user-blk, at DIR/VOLUME.sock")
      ->type_name("DIR");
  add_node_options(command, *node)->excludes(config);
  command.callback([node, host] {
    if (node->cluster_path.empty()) {
      run_agent_of_client_file(*host);
    } else {
      run_role_of_cluster_file(*node, [&](const ClusterConfig& cluster, std::string_view name) {
        return run_agent(cluster, name, host->vhost_user_directory);
      });
    }
  });
}

struct ApiArguments {
  std::filesystem::path cluster_path;
  std::filesystem::path client_path;
  std::optional<std::string> endpoint;
  ApiOptions options;
};

void run_api_command(ApiArguments& arguments) {
  std::optional<Endpoint> endpoint;
  if (arguments.endpoint) {
    endpoint = require_success<UsageError>(parse_endpoint(*arguments.endpoint));
    if (endpoint->port == 0) {
      throw UsageError("--listen {}: expected ADDRESS:PORT", *arguments.endpoint);
    }
    arguments.options.endpoint = *endpoint;
  }
  if (!arguments.client_path.empty()) {
    return require_success(
        run_api(require_success(load_client_config(arguments.client_path)), arguments.options));
  }
  if (arguments.cluster_path.empty()) throw UsageError("pass --cluster-file FILE or --config FILE");
  const ClusterConfig config = require_success(load_cluster_config(arguments.cluster_path));
  if (!endpoint) endpoint = config.api_endpoint;
  if (!endpoint)
    throw UsageError("pass --listen ADDRESS:PORT, or set api_listen in the cluster file");
  arguments.options.endpoint = *endpoint;
  require_success(run_api(config, arguments.options));
}

void add_api_command(CLI::App& noun) {
  const auto arguments = std::make_shared<ApiArguments>();
  ApiOptions& options = arguments->options;
  CLI::App& command = *noun.add_subcommand("api", "Serve the management API over HTTPS");
  CLI::Option* cluster_file = add_cluster_file_option(command, arguments->cluster_path);
  command.add_option("NAME", options.name, "The process's name in its log (default: api)");
  CLI::Option* listen =
      command.add_option("--listen", arguments->endpoint, "The endpoint (default: api_listen)")
          ->type_name("ADDRESS:PORT");
  CLI::Option* certificate =
      command
          .add_option("--certificate", options.certificate_path,
                      "A PEM certificate chain (default: one from the cluster's own authority)")
          ->type_name("FILE");
  certificate->needs(command.add_option("--private-key", options.private_key_path, "Its PEM key")
                         ->type_name("FILE")
                         ->needs(certificate));
  command
      .add_option("--config", arguments->client_path,
                  "Any client file, for a machine without the cluster key. Its key is not used")
      ->type_name("FILE")
      ->excludes(cluster_file)
      ->needs(listen, certificate);
  command.callback([arguments] { run_api_command(*arguments); });
}

}  // namespace

void add_run_commands(CLI::App& root) {
  CLI::App& noun = add_noun(root, "run", "Run one node in the foreground");
  add_storage_role_command(noun, "controller", "Run a controller", run_controller);
  add_storage_role_command(noun, "pool", "Run a pool node", run_pool);
  add_agent_command(noun);
  add_api_command(noun);
  const auto is_bootstrap = std::make_shared<bool>();
  add_role_command(noun, "etcd", "Run an etcd member",
                   [is_bootstrap](const ClusterConfig& config, std::string_view name) {
                     return run_etcd(config, name, *is_bootstrap);
                   })
      .add_flag("--bootstrap", *is_bootstrap, "Without data, form a new etcd cluster");
}

}  // namespace symblock
