#include "management/load_description.hpp"

#include <algorithm>
#include <cmath>

#include "management/node_description.hpp"

namespace symblock {
namespace {

// "load" is the larger of a client's shares of all operations and of all bytes.
std::vector<ClientLoad> sort_clients(std::vector<ClientLoad> clients, std::string_view order) {
  ClientLoad total{.operations = 1, .bytes = 1};
  for (const ClientLoad& client : clients) total.add_scaled(client, 1);
  std::ranges::stable_sort(clients, std::greater(), [&](const ClientLoad& client) {
    if (order == "ops") return client.operations;
    if (order == "bytes") return client.bytes;
    if (order == "throttled") return client.throttled_operations;
    if (order == "latency") return client.get_mean_latency();
    return std::max(client.operations / total.operations, client.bytes / total.bytes);
  });
  return clients;
}

// `find_name` returns null for an entry that no longer exists.
Json list_clients(const std::vector<ClientLoad>& clients, const auto& find_name) {
  Json rows = Json::array();
  for (const ClientLoad& client : clients) {
    if (const std::string* name = find_name(client.id)) {
      rows.push_back(
          {{"name", *name},
           {"ops_per_second", std::lround(client.operations)},
           {"per_second_bytes", std::llround(client.bytes)},
           {"throttled_percent", std::lround(100 * client.get_throttled_fraction())},
           {"latency_microseconds",
            client.replies > 0 ? Json(std::lround(client.get_mean_latency() * 1e6)) : Json()}});
    }
  }
  return rows;
}

Json list_node_counters(const ClusterStatus& status, NodeRole role) {
  Json rows = Json::array();
  for (const Node* node : list_nodes(*status.map, role)) {
    const NodeMetrics* metrics = status.find_metrics(node->id);
    if (metrics == nullptr) continue;
    const ShardSample& total = metrics->total;
    rows.push_back({{"name", node->name},
                    {"incarnation", std::to_string(node->incarnation)},
                    {"shards", node->shard_count},
                    {"busy_seconds_total", static_cast<double>(total.busy_nanoseconds) / 1e9},
                    {"requests_total", total.request_count},
                    {"request_microseconds_total", total.request_microseconds}});
    if (role == NodeRole::kController) rows.back()["host_ops_total"] = total.host_operation_count;
  }
  return rows;
}

}  // namespace

Json describe_volume_loads(const ClusterMap& map, const BalancerStatus& balancer,
                           std::string_view order) {
  return list_clients(sort_clients(balancer.volumes, order), [&](VolumeId id) {
    const Volume* volume = map.find_live_volume(id);
    return volume == nullptr ? nullptr : &volume->name;
  });
}

Json describe_host_loads(const ClusterMap& map, const BalancerStatus& balancer,
                         std::string_view order) {
  return list_clients(sort_clients(balancer.hosts, order), [&](SessionId id) {
    const Session* session = map.find_session(id);
    return session == nullptr ? nullptr : &session->owner_name;
  });
}

Json describe_load_counters(const ClusterStatus& status) {
  const std::chrono::duration<double> time = std::chrono::steady_clock::now().time_since_epoch();
  const NodeMetrics* planner = status.find_balancer();
  const bool has_rates = planner != nullptr;
  return {
      {"monotonic_seconds", time.count()},
      {"controllers", list_node_counters(status, NodeRole::kController)},
      {"pool_nodes", list_node_counters(status, NodeRole::kPool)},
      {"volumes",
       has_rates ? describe_volume_loads(*status.map, *planner->balancer, "load") : Json()},
      {"hosts", has_rates ? describe_host_loads(*status.map, *planner->balancer, "load") : Json()}};
}

}  // namespace symblock
