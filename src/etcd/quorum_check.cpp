#include "etcd/quorum_check.hpp"

#include <algorithm>
#include <map>
#include <ranges>

#include "etcd/etcd_gateway.hpp"
#include "etcd/member_command.hpp"

namespace symblock {
namespace {

constexpr Duration kRequestTimeout = std::chrono::seconds(4);

// Returns the argument that identifies the member's process, or "" if it does not answer. The start
// time in its metrics would change with each step of the clock.
std::string fetch_start_id(EtcdGateway& gateway, const EtcdConfig& member) {
  const std::string text =
      gateway.fetch_text(get_client_url(member), "debug/vars", kRequestTimeout).value_or("");
  const Json variables = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  for (const Json& argument : get_field(variables, "/cmdline")) {
    std::string value = argument.get<std::string>();
    if (value.starts_with(kStartIdOption)) return value;
  }
  return "";
}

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

// The gauge counts transports, and a member that has joined from a snapshot may have two per peer.
bool is_peer_active(const std::string& metrics, uint64_t local_id, uint64_t remote_id) {
  const std::string series = fmt::format(
      R"(etcd_network_active_peers{{Local="{:x}",Remote="{:x}"}} )", local_id, remote_id);
  const size_t position = metrics.find(series);
  return position != std::string::npos && std::stoi(metrics.substr(position + series.size())) > 0;
}

size_t count_linked_members(const ClusterConfig& config,
                            const std::vector<std::string>& absent_names) {
  EtcdGateway gateway(config.credential);
  std::map<uint64_t, std::string> metrics_by_id;
  for (const EtcdConfig& member : config.etcd_members) {
    if (std::ranges::count(absent_names, member.name) != 0) continue;
    const std::string url = get_client_url(member);
    const auto status =
        gateway.post_request(url, "maintenance/status", Json::object(), kRequestTimeout);
    const auto metrics = gateway.fetch_text(url, "metrics", kRequestTimeout);
    if (!status || !metrics) continue;
    metrics_by_id[std::stoull(get_string_field(*status, "/header/member_id"))] = *metrics;
  }
  const auto is_active = [&](uint64_t local_id, uint64_t remote_id) {
    return is_peer_active(metrics_by_id[local_id], local_id, remote_id);
  };
  const auto ids = std::views::keys(metrics_by_id);
  size_t max_count = 0;
  for (const uint64_t id : ids) {
    const auto is_linked = [&](uint64_t other_id) {
      return other_id == id || (is_active(id, other_id) && is_active(other_id, id));
    };
    max_count = std::max<size_t>(max_count, std::ranges::count_if(ids, is_linked));
  }
  return max_count;
}

std::vector<std::string> announce_member_exit(const ClusterConfig& config,
                                              const std::string& name) {
  EtcdGateway gateway(config.credential);
  const std::vector<EtcdConfig>& members = config.etcd_members;
  const auto encode_key = [&config](const std::string& member_name) {
    return encode_base64(fmt::format("/symblock/{:016x}/exit/{}", config.cluster_id, member_name));
  };
  Json request;
  for (const EtcdConfig& member : members) {
    request["success"].push_back({{"request_range", {{"key", encode_key(member.name)}}}});
  }
  const std::string value = encode_base64(fetch_start_id(gateway, *find_config(members, name)));
  request["success"].push_back({{"request_put", {{"key", encode_key(name)}, {"value", value}}}});
  Result<Json> response;
  for (const EtcdConfig& member : members) {
    response = gateway.post_request(get_client_url(member), "kv/txn", request, kRequestTimeout);
    if (response) break;
  }

  const auto is_exiting = [&](size_t index) {
    if (!response || members[index].name == name) return true;
    const std::string start_id =
        get_bytes_field(*response, fmt::format("/responses/{}/response_range/kvs/0/value", index));
    return !start_id.empty() && start_id == fetch_start_id(gateway, members[index]);
  };
  std::vector<std::string> names;
  for (size_t index = 0; index < members.size(); ++index) {
    if (is_exiting(index)) names.push_back(members[index].name);
  }
  return names;
}

}  // namespace symblock
