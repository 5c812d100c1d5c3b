#include "cli/local/running_nodes.hpp"

#include <cerrno>
#include <future>
#include <map>

#include "io/sockets.hpp"
#include "management/command_error.hpp"

namespace symblock {
namespace {

EndpointState probe_endpoint(const Endpoint& endpoint) {
  const int error = require_success(probe_connection(endpoint));
  if (error == 0) return EndpointState::kListening;
  return error == ECONNREFUSED ? EndpointState::kClosed : EndpointState::kUnreachable;
}

}  // namespace

bool is_endpoint_listening(const Endpoint& endpoint) {
  return probe_endpoint(endpoint) == EndpointState::kListening;
}

std::vector<std::string> list_running_nodes(const ClusterConfig& config) {
  return probe_nodes(config)[EndpointState::kListening];
}

std::map<EndpointState, std::vector<std::string>> probe_nodes(const ClusterConfig& config) {
  std::map<std::string, std::future<EndpointState>> probes;
  const auto start_probe = [&probes](const std::string& name, const Endpoint& endpoint) {
    probes.emplace(name, std::async(std::launch::async, probe_endpoint, endpoint));
  };
  for (const NodeConfig& node : list_storage_nodes(config)) {
    start_probe(node.name, node.control_endpoint);
  }
  for (const EtcdConfig& member : config.etcd_members) {
    start_probe(member.name, {member.address, member.client_port});
  }
  std::map<EndpointState, std::vector<std::string>> names;
  for (auto& [name, probe] : probes) names[probe.get()].push_back(name);
  return names;
}

}  // namespace symblock
