#include <fmt/format.h>

#include "cli/command.hpp"
#include "cli/deployment_bundles.hpp"
#include "cli/local/launcher.hpp"
#include "cli/output.hpp"
#include "cli/size_options.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

constexpr uint32_t kMaxLocalNodeCount = 256;

struct LocalOptions {
  const CommandOptions& client;
  std::filesystem::path directory;
  LocalSettings settings;
  std::string node_name;
  std::vector<std::string> node_names;
  std::string role;
  uint32_t node_count = 1;
  bool is_detached = false;
  bool is_etcd_bootstrap = false;
  bool accept_data_loss = false;
};

// nodes.json lists paths in the directory.
void require_utf8_path(const std::filesystem::path& directory) {
  try {
    std::ignore = Json(directory).dump();
  } catch (const Json::type_error&) {
    throw CommandError(EINVAL, "--dir {:?} is not valid UTF-8", directory.string());
  }
}

// These commands would start other machines' nodes here, or delete the cache of a running service.
void refuse_deployment_directory(const std::filesystem::path& directory) {
  if (!has_deployment_files(directory)) return;
  throw CommandError(EINVAL,
                     "--dir {} has the files of 'symblock init', not those of a local cluster",
                     directory.string());
}

CLI::App& add_local_command(CLI::App& root, const std::string& name, const std::string& description,
                            const std::shared_ptr<LocalOptions>& options,
                            void (*action)(const LocalOptions&)) {
  CLI::App& command = *root.add_subcommand(name, description);
  command.add_option("--dir", options->directory, "The local cluster's directory")
      ->type_name("DIR")
      ->required();
  command.callback([options, action] {
    options->directory = std::filesystem::weakly_canonical(absolute(options->directory));
    require_utf8_path(options->directory);
    refuse_deployment_directory(options->directory);
    action(*options);
  });
  return command;
}

void add_duration_option(CLI::App& command, const std::string& name, std::optional<Duration>& value,
                         const std::string& description) {
  accept_duration(command.add_option_function<int64_t>(
      name, [&value](int64_t nanoseconds) { value = Duration(nanoseconds); }, description));
}

void add_settings_options(CLI::App& command, LocalSettings& settings) {
  accept_count(
      command.add_option("--controllers", settings.controller_count, "Controllers (default: 8)"),
      kMaxLocalNodeCount);
  command.add_option("--pool-nodes", settings.pool_node_count, "Pool nodes (default: 3)")
      ->check(CLI::Range(2U, kMaxLocalNodeCount).description(""));
  command.add_option("--etcd-members", settings.etcd_member_count, "etcd members (default: 3)")
      ->check(CLI::IsMember({1, 3, 5}));
  add_size_options(command, settings,
                   {.shard_count = "default: by cores",
                    .cache_size = "default: by free memory, at most 512M",
                    .pool_shard_count = "default: by cores",
                    .pool_capacity = "default: by free disk space, at most 64G"});
  add_duration_option(command, "--destage-age", settings.destage_age,
                      "Age at which a dirty block is destaged (default: 30s)");
  add_duration_option(command, "--failure-timeout", settings.failure_timeout,
                      "Silence after which a node is evicted (default: adaptive)");
  // With add_flag, an absent flag would store false.
  command.add_flag_function(
      "--pin-shards", [&settings](int64_t count) { settings.pins_shards = count > 0; },
      "Give each shard a CPU, even if that leaves less than half for other threads");
  command.add_flag("--nvme", settings.serves_nvme, "Serve NVMe/TCP on every controller");
}

void add_membership_commands(CLI::App& root, const std::shared_ptr<LocalOptions>& options) {
  CLI::App& add = add_local_command(
      root, "add", "Add nodes to a running local cluster", options, [](const LocalOptions& parsed) {
        const NodeRole role = parsed.role == "pool" ? NodeRole::kPool : NodeRole::kController;
        const auto names = add_local_nodes(parsed.directory, role, parsed.node_count);
        parsed.client.is_json ? print_json({{"names", names}})
                              : fmt::print("{}\n", fmt::join(names, "\n"));
      });
  add.add_option("ROLE", options->role, "The role of the new nodes")
      ->check(CLI::IsMember({"controller", "pool"}))
      ->required();
  accept_count(add.add_option("--count", options->node_count, "The number of nodes (default: 1)"),
               kMaxLocalNodeCount);

  add_local_command(
      root, "remove", "Drain nodes of a running local cluster, and delete them", options,
      [](const LocalOptions& parsed) { remove_local_nodes(parsed.directory, parsed.node_names); })
      .add_option("NODE", options->node_names, "Controllers and pool nodes")
      ->required();
}

}  // namespace

void add_local_commands(CLI::App& root, CommandOptions& client) {
  const auto options = std::make_shared<LocalOptions>(LocalOptions{.client = client});

  CLI::App& up = add_local_command(root, "up", "Create or restart a local cluster", options,
                                   [](const LocalOptions& parsed) {
                                     start_local_cluster(parsed.directory, parsed.settings,
                                                         parsed.is_detached, parsed.client.is_json);
                                   });
  up.add_flag("--detach", options->is_detached, "Return once the cluster serves I/O");
  add_settings_options(up, options->settings);

  CLI::App& start = add_local_command(root, "start", "Start one stopped node of a local cluster",
                                      options, [](const LocalOptions& parsed) {
                                        start_local_node(parsed.directory, parsed.node_name,
                                                         parsed.is_etcd_bootstrap);
                                      });
  start.add_option("NODE", options->node_name, "A name from DIR/nodes.json")->required();
  start.add_flag("--bootstrap", options->is_etcd_bootstrap,
                 "For an etcd member without data: form a new etcd cluster");

  add_membership_commands(root, options);

  CLI::App& down =
      add_local_command(root, "down", "Destage, stop a local cluster and free its caches", options,
                        [](const LocalOptions& parsed) {
                          stop_local_cluster(parsed.directory, parsed.accept_data_loss);
                        });
  down.add_flag("--accept-data-loss", options->accept_data_loss,
                "Skip the destage, and lose the writes that are only in the caches");
}

}  // namespace symblock
