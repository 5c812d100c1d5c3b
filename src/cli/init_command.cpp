#include <set>

#include "base/files.hpp"
#include "base/identifier.hpp"
#include "cli/command.hpp"
#include "cli/deployment_bundles.hpp"
#include "cli/local/lock_file.hpp"
#include "cli/output.hpp"
#include "cli/size_options.hpp"
#include "config/deployment.hpp"
#include "config/key_file.hpp"
#include "management/command_error.hpp"
#include "map/failure_domains.hpp"
#include "node/process.hpp"

namespace symblock {
namespace {

constexpr size_t kRedundantDomainCount = 3;

struct InitOptions {
  std::filesystem::path directory;
  DeploymentRequest request;
  bool is_update = false;
};

// Adds each of the option's machines to all of `lists`.
void add_machine_option(CLI::App& command, const std::string& name, const std::string& description,
                        const std::vector<std::vector<Machine>*>& lists) {
  const auto add_to_lists = [lists](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const Machine machine = require_success<UsageError>(parse_machine(text));
      for (std::vector<Machine>* list : lists) list->push_back(machine);
    }
  };
  command.add_option_function<std::vector<std::string>>(name, add_to_lists, description)
      ->type_name("MACHINE");
}

template <typename Entry>
void warn_about_few_domains(std::string_view description, const std::vector<Entry>& entries) {
  std::set<std::string_view> domains;
  for (const Entry& entry : entries) domains.insert(entry.failure_domain);
  if (domains.size() >= kRedundantDomainCount) return;
  print_warning(fmt::format(
      "the {} are in {} failure domains; with fewer than {}, the loss of one slows or stops writes",
      description, domains.size(), kRedundantDomainCount));
}

void warn_about_etcd_quorum(const ClusterConfig& config, const std::vector<Machine>& machines) {
  std::vector<NodeLocation> nodes;
  for (const NodeConfig& node : list_storage_nodes(config)) {
    nodes.push_back({node.name, node.control_endpoint.host, node.failure_domain});
  }
  std::vector<NodeLocation> members;
  members.reserve(machines.size());
  for (const Machine& machine : machines) {
    members.push_back({machine.name, machine.address, machine.failure_domain});
  }
  if (const auto majority = describe_etcd_majority(nodes, members)) {
    print_warning(fmt::format("{}; its loss stops takeovers", *majority));
  }
}

void create_deployment(const InitOptions& options, const std::filesystem::path& cluster_path) {
  ClusterConfig config{.cluster_id = generate_identifier()};
  require_success<UsageError>(add_machines(options.request, config));
  require_success(create_private_directory(options.directory));
  const FileDescriptor lock = acquire_lock_file(options.directory / "lock");
  if (exists(cluster_path)) {
    throw CommandError(EEXIST, "{} already exists; pass --update to add machines to that cluster",
                       cluster_path.string());
  }
  const std::filesystem::path key_path = options.directory / config.key_path;
  if (exists(key_path)) {
    throw CommandError(EEXIST, "{} may be the key of another cluster; choose another --dir",
                       key_path.string());
  }
  config.credential.key = generate_key();
  require_success(save_cluster_key(key_path, config.cluster_id, config.credential.key));
  require_success(save_cluster_config(config, cluster_path));
}

void check_edited_members(const ClusterConfig& config, const std::filesystem::path& directory) {
  const std::optional<ClusterConfig> previous = load_bundled_config(directory);
  if (!previous) return;
  const auto checked = check_etcd_change(previous->etcd_members, config.etcd_members);
  if (checked) return;
  throw UsageError("{}. If the cluster has never run, delete its bundles and repeat the command",
                   checked.error().message);
}

void run_init(const InitOptions& options, bool is_json) {
  const std::filesystem::path cluster_path = get_cluster_file_path(options.directory);
  if (!options.is_update) create_deployment(options, cluster_path);
  if (!exists(cluster_path)) {
    throw CommandError(ENOENT, "{} does not exist; omit --update to create a cluster",
                       cluster_path.string());
  }
  const FileDescriptor lock = acquire_lock_file(options.directory / "lock");
  ClusterConfig config = require_success(load_cluster_config(cluster_path));
  if (options.is_update) {
    check_edited_members(config, options.directory);
    require_success<UsageError>(add_machines(options.request, config));
    require_success(extend_cluster_file(config, cluster_path));
  }
  print_rows(write_bundles(config, options.directory),
             {{"MACHINE", "name"}, {"ROLES", "roles"}, {"BUNDLE", "bundle"}}, is_json);
  warn_about_few_domains("controllers", config.controllers);
  warn_about_few_domains("pool nodes", config.pools);
  warn_about_etcd_quorum(config, options.request.etcd_machines);
}

}  // namespace

void add_init_command(CLI::App& root, CommandOptions& client) {
  const auto options = std::make_shared<InitOptions>();
  DeploymentRequest& request = options->request;
  CLI::App& command = *root.add_subcommand("init", "Write the files of a cluster of machines");
  command.footer(
      "A MACHINE is NAME=ADDRESS or NAME=ADDRESS@FAILURE_DOMAIN. With --update, sizes and shard\n"
      "counts apply to the added machines, and default to those of the last one.");
  command.add_option("--dir", options->directory, "The output directory")
      ->type_name("DIR")
      ->required();
  command.add_flag("--update", options->is_update,
                   "Add to the cluster in DIR, and rewrite the bundles from its cluster file");
  add_machine_option(command, "--storage", "Machines with a controller and a pool node",
                     {&request.controller_machines, &request.pool_machines});
  add_machine_option(command, "--controller", "Machines with a controller",
                     {&request.controller_machines});
  add_machine_option(command, "--pool", "Machines with a pool node", {&request.pool_machines});
  const auto add_disks = [&disks = request.pool_disks](const std::vector<std::string>& texts) {
    for (const std::string& text : texts)
      disks.push_back(require_success<UsageError>(parse_pool_disk(text)));
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--pool-disk", add_disks,
          "Further disks of the pool machine NAME, each with its own node")
      ->type_name("NAME=SIZE");
  add_machine_option(command, "--etcd", "Machines with an etcd member (default: 3 of the above)",
                     {&request.etcd_machines});
  command.add_flag("--nvme", request.serves_nvme, "Serve NVMe/TCP on the new controllers");
  add_size_options(command, request,
                   {.shard_count = "default: 4",
                    .cache_size = "required for a new cluster",
                    .pool_shard_count = "default: 2",
                    .pool_capacity = "required for a new cluster",
                    .pool_replica_count = "default: 3 with 4 or more failure domains, or else 2"});
  command.callback([options, &client] { run_init(*options, client.is_json); });
}

}  // namespace symblock
