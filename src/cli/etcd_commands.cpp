#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

#include "admin/etcd_member_status.hpp"
#include "cli/command.hpp"
#include "cli/local/running_nodes.hpp"
#include "cli/output.hpp"
#include "etcd/quorum_check.hpp"
#include "management/cluster_destage.hpp"
#include "management/command_error.hpp"
#include "node/reseed.hpp"

namespace symblock {
namespace {

void print_report(const ReseedReport& report, bool is_json) {
  if (is_json) {
    return print_json({{"has_changed", report.has_changed},
                       {"previous_map_version", report.previous_version},
                       {"map_version", report.version},
                       {"unreachable_nodes", report.unreachable_nodes}});
  }
  if (!report.unreachable_nodes.empty()) {
    fmt::print("Ignored the maps of {}.\n", format_name_list(report.unreachable_nodes));
  }
  if (report.has_changed) {
    fmt::print("Replaced map version {} in etcd by version {}.\n", report.previous_version,
               report.version);
  } else {
    fmt::print("etcd already has the newest map, version {}.\n", report.previous_version);
  }
}

// The cluster file may be older than an addition or a change of address.
std::vector<Endpoint> list_running_map_controllers(const ClusterConfig& config) {
  ClusterConfig map_config;
  const MapPointer map = fetch_database_map(config);
  if (map == nullptr) {
    print_warning("etcd provided no map, so only the cluster file's controllers are known");
    return {};
  }
  for (const Node* node : map->list_up_nodes(NodeRole::kController)) {
    map_config.controllers.push_back(
        {{.name = node->name, .control_endpoint = node->control_endpoint}});
  }
  std::vector<Endpoint> endpoints;
  for (const std::string& name : list_running_nodes(map_config))
    endpoints.push_back(map->find_node(name)->control_endpoint);
  return endpoints;
}

// Without etcd's quorum, the remaining controllers could neither drain nor stop the cluster, and
// their machines' power-off would lose the dirty data (journal/planned-shutdown.md).
void prepare_member_exit(const ClusterConfig& config, const std::string& name, bool /*is_json*/) {
  const std::vector<std::string> running_names = list_running_nodes(config);
  const auto is_running = [&](const auto& node) {
    return std::ranges::binary_search(running_names, node.name);
  };
  const auto quorum = static_cast<ptrdiff_t>(get_quorum_size(config.etcd_members.size()));
  if (std::ranges::count_if(config.etcd_members, is_running) < quorum) return;
  ClusterConfig running_config = config;
  std::erase_if(running_config.etcd_members, std::not_fn(is_running));
  const std::vector<Endpoint> map_endpoints = list_running_map_controllers(running_config);
  if (map_endpoints.empty() && std::ranges::none_of(config.controllers, is_running)) return;
  // A controller of the file may listen and yet be hung.
  ClientConfig client_config = make_client_config(config);
  std::ranges::copy(map_endpoints, std::back_inserter(client_config.controller_endpoints));
  const std::vector<std::string> absent_names = announce_member_exit(config, name);
  if (std::cmp_greater_equal(count_linked_members(config, absent_names), quorum)) return;
  print_message(fmt::format("etcd has no quorum without {}, so the cluster stops.", name));
  ClusterConnection connection(client_config, make_notice_printer());
  destage_cluster(connection);
}

void check_member_stop(const ClusterConfig& config, const std::string& name, bool is_json) {
  std::vector<std::string> absent_names = list_members_outside_quorum(config);
  if (std::ranges::count(absent_names, name) == 0) absent_names.push_back(name);
  const size_t member_count = config.etcd_members.size();
  if (member_count - absent_names.size() < get_quorum_size(member_count)) {
    throw CommandError(EBUSY, "do not stop {}: etcd has no quorum without {}", name,
                       format_name_list(absent_names));
  }
  if (count_linked_members(config, absent_names) < get_quorum_size(member_count)) {
    throw CommandError(EBUSY, "do not stop {}: the other members cannot reach each other", name);
  }
  if (!is_json) fmt::print("etcd keeps its quorum without {}.\n", name);
}

void add_member_command(CLI::App& noun, const std::string& verb, const std::string& description,
                        CommandOptions& client,
                        void (*run_command)(const ClusterConfig&, const std::string& name,
                                            bool is_json)) {
  struct Arguments {
    std::filesystem::path cluster_path;
    std::string name;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *noun.add_subcommand(verb, description);
  add_cluster_file_option(command, arguments->cluster_path)->required();
  command.add_option("NAME", arguments->name, "The etcd member")->required();
  command.callback([arguments, run_command, &client] {
    const ClusterConfig config = require_success(load_cluster_config(arguments->cluster_path));
    if (find_config(config.etcd_members, arguments->name) == nullptr) {
      throw CommandError(ENOENT, "the cluster file has no etcd member {:?}", arguments->name);
    }
    run_command(config, arguments->name, client.is_json);
  });
}

void add_reseed_command(CLI::App& noun, CommandOptions& client) {
  struct Arguments {
    std::filesystem::path directory;
    std::filesystem::path cluster_path;
    ReseedOptions options;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *noun.add_subcommand("reseed",
                                           "Write the nodes' newest map to an etcd that "
                                           "is empty, behind or forked");
  CLI::App& source = *command.add_option_group("Cluster")->require_option(1);
  source.add_option("--dir", arguments->directory, "A local cluster's directory")->type_name("DIR");
  add_cluster_file_option(source, arguments->cluster_path);
  command.add_flag("--ignore-unreachable", arguments->options.ignores_unreachable,
                   "Proceed without the maps of unreachable nodes, which may be newer");
  command.add_flag("--accept-data-loss", arguments->options.accept_data_loss,
                   "Proceed although no cache survives, or one shows that map versions are lost");
  command.callback([arguments, &client] {
    const ClusterConfig config = require_success(load_cluster_config(
        arguments->directory.empty() ? arguments->cluster_path
                                     : get_cluster_file_path(arguments->directory)));
    print_report(reseed_map_database(config, arguments->options), client.is_json);
  });
}

}  // namespace

void add_etcd_commands(CLI::App& root, CommandOptions& client) {
  CLI::App& noun = add_noun(root, "etcd", "Maintain the map database");
  add_member_command(noun, "check-stop", "Fail if etcd has no quorum without this member", client,
                     check_member_stop);
  add_member_command(noun, "prepare-exit",
                     "Run 'cluster stop' if etcd has no quorum without this member", client,
                     prepare_member_exit);
  add_reseed_command(noun, client);
}

}  // namespace symblock
