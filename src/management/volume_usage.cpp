#include "management/volume_usage.hpp"

#include <algorithm>
#include <cmath>

#include "management/attached_hosts.hpp"
#include "map/attachments.hpp"

namespace symblock {
namespace {

constexpr Duration kUsageTimeout = std::chrono::seconds(3);

// Exact while each base slice has two replicas. Otherwise it relies on the even spread of the hash.
std::optional<std::map<VolumeId, uint64_t>> compute_used_bytes(const ClusterMap& map,
                                                               const AdminReply& reply) {
  uint64_t replica_count = 0;
  for (const auto& base : map.base_slices) {
    replica_count += std::ranges::count_if(base->pool_replicas, [&](const PoolReplica& replica) {
      return replica.state == ReplicaState::kInSync &&
             std::ranges::binary_search(reply.metrics, replica.shard.node, {}, &NodeMetrics::node);
    });
  }
  if (replica_count == 0) return std::nullopt;
  std::map<VolumeId, uint64_t> used_bytes;
  for (const auto& [id, block_count] : reply.stored_block_counts) {
    used_bytes[id] = block_count * map.base_slices.size() / replica_count * kBlockSize;
  }
  return used_bytes;
}

std::optional<std::map<VolumeId, int64_t>> compute_throttled_percents(const AdminReply& reply) {
  for (const NodeMetrics& node : reply.metrics) {
    if (!node.balancer) continue;
    std::map<VolumeId, int64_t> percents;
    for (const ClientLoad& volume : node.balancer->volumes) {
      percents[volume.id] = std::lround(100 * volume.get_throttled_fraction());
    }
    return percents;
  }
  return std::nullopt;
}

}  // namespace

VolumeUsage fetch_volume_usage(ClusterConnection& connection) {
  VolumeUsage usage;
  const auto reply =
      connection.send_request({.operation = AdminOperation::kGetVolumeUsage}, kUsageTimeout);
  HostReports reports = fetch_host_reports(connection);
  const MapPointer map = connection.get_map();
  if (reply) {
    usage.used_bytes = compute_used_bytes(*map, *reply);
    usage.throttled_percents = compute_throttled_percents(*reply);
  }
  usage.report_completeness = reports.completeness;
  usage.library_ids = std::move(reports.library_ids);
  for (auto& [id, hosts] : reports.attached_hosts)
    usage.attached_hosts[id] = std::move(hosts.names);
  const std::string own_name = connection.get_host_name();
  for (const auto& [id, host] : *map->hosts) {
    if (!own_name.empty() && host.name != own_name) continue;
    for (const Grant& grant : host.grants) {
      (grant.is_writable ? usage.read_write_hosts : usage.read_only_hosts)[grant.volume_id].insert(
          host.name);
    }
  }
  for (const auto& [id, attachment] : *map->attachments) {
    const std::string name = get_client_name(*map, attachment);
    if (!is_interrupted(*map, attachment) && (own_name.empty() || name == own_name)) {
      usage.attached_hosts[make_snapshot_volume_id(attachment.volume_id, attachment.cut_version)]
          .insert(name);
    }
  }
  return usage;
}

}  // namespace symblock
