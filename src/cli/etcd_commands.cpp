#include "cli/command.hpp"
#include "cli/command_error.hpp"
#include "cli/output.hpp"
#include "node/reseed.hpp"

namespace symblock {
namespace {

void print_report(const ReseedReport& report) {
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

}  // namespace

void add_etcd_commands(CLI::App& root) {
  struct Arguments {
    std::filesystem::path directory;
    std::filesystem::path cluster_path;
    bool ignores_unreachable = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *add_noun(root, "etcd", "Repair the map database")
                           .add_subcommand("reseed",
                                           "Write the nodes' newest map to an etcd that "
                                           "is empty, behind or forked");
  CLI::App& source = *command.add_option_group("Cluster")->require_option(1);
  source.add_option("--dir", arguments->directory, "A local cluster's directory")->type_name("DIR");
  source.add_option("--cluster-file", arguments->cluster_path, "The cluster file")
      ->type_name("FILE");
  command.add_flag("--ignore-unreachable", arguments->ignores_unreachable,
                   "Proceed without the maps of unreachable nodes, which may be newer");
  command.callback([arguments] {
    const ClusterConfig config = require_success(load_cluster_config(
        arguments->directory.empty() ? arguments->cluster_path
                                     : get_cluster_file_path(arguments->directory)));
    const ReseedReport report =
        require_success(reseed_map_database(config, arguments->ignores_unreachable));
    print_report(report);
  });
}

}  // namespace symblock
