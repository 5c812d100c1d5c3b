#include "etcd/quorum_check.hpp"

#include "etcd/etcd_gateway.hpp"

namespace symblock {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(4);

}  // namespace

std::vector<std::string> list_members_outside_quorum(const ClusterConfig& config) {
  EtcdGateway gateway(config.credential);
  std::vector<std::string> names;
  for (const EtcdConfig& member : config.etcd_members) {
    const std::string url = get_client_url(member);
    // A change of leader fails one read.
    auto response = gateway.probe_quorum(url, kRequestTimeout);
    if (!response) response = gateway.probe_quorum(url, kRequestTimeout);
    if (!response) names.push_back(member.name);
  }
  return names;
}

}  // namespace symblock
