#include <future>
#include <map>

#include "cli/cluster_destage.hpp"
#include "cli/command.hpp"
#include "cli/command_error.hpp"
#include "cli/output.hpp"
#include "config/cluster_config.hpp"
#include "config/key_file.hpp"
#include "io/sockets.hpp"

namespace symblock {
namespace {

// Also false for a machine that is powered off, after a timeout.
bool is_listening(const Endpoint& endpoint) {
  const SocketAddress address = require_success(make_socket_address(endpoint));
  const FileDescriptor probe = require_success(create_socket(address, 0));
  constexpr timeval kConnectTimeout{.tv_sec = 1, .tv_usec = 0};
  setsockopt(probe.get(), SOL_SOCKET, SO_SNDTIMEO, &kConnectTimeout, sizeof kConnectTimeout);
  return connect(probe.get(), address.get(), address.size) == 0;
}

// A running node keeps the old key, which no file would have any longer.
void require_stopped_nodes(const ClusterConfig& config) {
  std::map<std::string, std::future<bool>> probes;
  const auto start_probe = [&probes](const std::string& name, const Endpoint& endpoint) {
    probes.emplace(name, std::async(std::launch::async, is_listening, endpoint));
  };
  for (const NodeConfig& node : config.controllers) start_probe(node.name, node.control_endpoint);
  for (const NodeConfig& node : config.pools) start_probe(node.name, node.control_endpoint);
  for (const EtcdConfig& member : config.etcd_members) {
    start_probe(member.name, {member.address, member.peer_port});
  }
  std::vector<std::string> running_names;
  for (auto& [name, probe] : probes) {
    if (probe.get()) running_names.push_back(name);
  }
  if (running_names.empty()) return;
  throw CommandError("the key is unchanged, because these nodes must be stopped first: {}",
                     format_name_list(running_names));
}

void add_rekey_command(CLI::App& noun) {
  const auto path = std::make_shared<std::filesystem::path>();
  CLI::App& command = *noun.add_subcommand("rekey", "Replace the key file of a stopped cluster");
  command.add_option("--cluster-file", *path, "The cluster file")->type_name("FILE")->required();
  command.add_flag("--revoke-all-keys")
      ->description("Confirm that all client files become invalid")
      ->required();
  command.callback([path] {
    const ClusterConfig config = require_success(load_cluster_config(*path));
    require_stopped_nodes(config);
    require_success(save_cluster_key(config.key_path, config.cluster_id, generate_key()));
    fmt::print(
        "Wrote {}. Every node needs it before it starts, and every administrator and host needs a "
        "new client file.\n",
        config.key_path.string());
  });
}

}  // namespace

void add_cluster_commands(CLI::App& root, ClientOptions& client) {
  CLI::App& noun = add_noun(root, "cluster", "Stop, resume or rekey the whole cluster");
  add_client_command(noun, "stop", "Destage everything, so that all machines can be powered off",
                     client, [](ClusterConnection& connection) {
                       destage_cluster(connection);
                       print_message("All data is in the pool. The machines can be powered off.");
                     });
  add_client_command(noun, "resume", "Cache writes again after a stop", client,
                     [](ClusterConnection& connection) {
                       connection.apply_change({.operation = AdminOperation::kResumeCluster});
                     });
  add_rekey_command(noun);
}

}  // namespace symblock
