#include "management/volume_operations.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <thread>

#include "base/units.hpp"
#include "management/clone_description.hpp"
#include "management/command_error.hpp"
#include "management/slice_description.hpp"
#include "management/volume_usage.hpp"
#include "map/map_check.hpp"
#include "map/map_health.hpp"
#include "map/snapshot_names.hpp"
#include "map/volume_access.hpp"
#include "shard/stored_block_counts.hpp"

namespace symblock {
namespace {

constexpr int kReservedNameRetryCount = 5;
constexpr Duration kReservedNameRetryDelay = std::chrono::milliseconds(50);
// A wrong unit multiplies a size by 1024.
constexpr uint64_t kLargeGrowthFactor = 100;
constexpr uint64_t kMinLargeGrowthSize = uint64_t{1} << 40;
// Indexed by DirtyMark.
constexpr std::array kMarkNames{"clear", "set", "clearing"};

Json describe_limit(uint64_t rate) { return rate != 0 ? Json(rate) : Json(); }

Json describe_throttling(const Volume& volume, VolumeUsage& usage) {
  if (!volume.limits.has_rate_limit()) return 0;
  return usage.throttled_percents ? Json((*usage.throttled_percents)[volume.id]) : Json();
}

Json describe_failover_snapshot(const ClusterMap& map, const Volume& volume) {
  if (volume.rollback_version == 0) return {};
  const VolumeSnapshot entry = find_snapshot(map, volume.id, volume.rollback_cut_version);
  // An interrupted failover has already cleared is_replica, and must be repeated.
  return entry.snapshot != nullptr ? Json(entry.get_name()) : Json();
}

Json describe_volume(const ClusterMap& map, const Volume& volume, const HealthSummary& summary,
                     VolumeUsage& usage, const CloneDescriber& clones) {
  const bool is_lost = std::ranges::count(summary.lost_volumes, volume.id) > 0;
  const auto get_bytes = [&](VolumeId key) {
    return usage.used_bytes ? Json((*usage.used_bytes)[key]) : Json();
  };
  Json description = {{"name", volume.name},
                      {"id", volume.id},
                      {"size_bytes", volume.size},
                      {"used_bytes", get_bytes(volume.id)},
                      {"snapshot_bytes", get_bytes(get_history_key(volume.id))},
                      {"policy", get_policy_name(volume.policy)},
                      {"max_iops", describe_limit(volume.limits.max_iops)},
                      {"max_bandwidth_bytes", describe_limit(volume.limits.max_bandwidth)},
                      {"burst_seconds", static_cast<double>(volume.limits.burst_nanoseconds) / 1e9},
                      {"weight", volume.limits.weight},
                      {"throttled_percent", describe_throttling(volume, usage)},
                      {"dirty_mark", kMarkNames.at(static_cast<size_t>(volume.mark))},
                      {"has_lost_data", is_lost},
                      {"is_rolling_back", volume.is_rolling_back()},
                      {"is_replica", volume.is_replica},
                      {"failover_snapshot", describe_failover_snapshot(map, volume)},
                      {"read_write_hosts", usage.read_write_hosts[volume.id]},
                      {"read_only_hosts", usage.read_only_hosts[volume.id]},
                      {"attached_hosts", usage.attached_hosts[volume.id]}};
  description.update(clones.describe_ancestors(volume, usage));
  return description;
}

void apply_policy_change(ClusterConnection& connection, const AdminRequest& request) {
  // The change has no timeout, because it may destage, so check first that the cluster answers.
  connection.apply_change({.operation = AdminOperation::kFetchMap});
  const auto reply = connection.submit_request(request, AdminClient::kNoTimeout);
  while (!connection.wait_for_reply(reply, kAdminTimeout)) {
    connection.report_progress(
        "Waiting for every slice to apply the policy; see 'symblock status'.");
  }
  require_success(**reply);
}

}  // namespace

Json::array_t describe_volumes(ClusterConnection& connection, const NameSelection& selection,
                               const std::string& host_name) {
  const MapPointer map = connection.fetch_map();
  VolumeUsage usage = fetch_volume_usage(connection);
  const HealthSummary summary = summarize_health(*map);
  Json::array_t rows;
  const VolumeView view(*map, connection.get_host_name());
  const CloneDescriber clones(view);
  std::vector<const Volume*> volumes = view.list_volumes();
  if (!host_name.empty()) {
    const Host& host = require_host(*map, host_name, connection.get_host_name());
    std::erase_if(volumes,
                  [&](const Volume* volume) { return host.find_grant(volume->id) == nullptr; });
  }
  selection.select_entries(volumes, std::mem_fn(&Volume::name));
  for (const Volume* volume : volumes) {
    rows.push_back(describe_volume(*map, *volume, summary, usage, clones));
  }
  return rows;
}

Json describe_volume(ClusterConnection& connection, const std::string& name) {
  const MapPointer map = connection.fetch_map();
  VolumeUsage usage = fetch_volume_usage(connection);
  return describe_volume(*map, require_volume(*map, name, connection.get_host_name()),
                         summarize_health(*map), usage,
                         CloneDescriber(VolumeView(*map, connection.get_host_name())));
}

Json describe_location(ClusterConnection& connection, const std::string& name, uint64_t offset) {
  const MapPointer map = connection.fetch_map();
  const Volume& volume = require_volume(*map, name, connection.get_host_name());
  if (offset >= volume.size) {
    throw CommandError(EINVAL, "offset {} is outside volume '{}', which has {} bytes", offset,
                       volume.name, volume.size);
  }
  const RoutingKey key = get_routing_key(volume.id, offset / kBlockSize);
  Json location = {
      {"volume", volume.name}, {"offset", offset}, {"routing_key", fmt::format("{:016x}", key)}};
  location.update(describe_slice(*map, map->get_slice(key)));
  return location;
}

// A name stays reserved until the server has recorded that its NBD client has disconnected.
void apply_naming_change(ClusterConnection& connection, const AdminRequest& request) {
  for (int attempt = 0; attempt < kReservedNameRetryCount; ++attempt) {
    const Result<AdminReply> reply = connection.send_request(request);
    if (reply) return;
    if (reply.error().code != EBUSY) require_success(reply);
    std::this_thread::sleep_for(kReservedNameRetryDelay * (1 << attempt));
  }
  connection.apply_change(request);
}

void change_volumes(ClusterConnection& connection, const VolumeChange& change) {
  if (!change.policy && change.limits.empty()) {
    throw CommandError(EINVAL, "nothing to set: give a policy, a limit, a burst or a weight");
  }
  require_success(check_limits(apply_limit_change({}, change.limits)));
  // Both requests apply to the same volumes.
  std::vector<VolumeId> ids;
  if (change.policy && !change.limits.empty()) {
    connection.require_administrator();
    const MapPointer map = connection.apply_change({.operation = AdminOperation::kFetchMap});
    for (const std::string& name : change.names) ids.push_back(require_volume(*map, name).id);
  }
  if (!change.limits.empty()) {
    connection.apply_change({.operation = AdminOperation::kSetVolumeLimits,
                             .names = change.names,
                             .ids = ids,
                             .limits = change.limits});
  }
  if (!change.policy) return;
  apply_policy_change(connection, {.operation = AdminOperation::kSetVolumePolicy,
                                   .names = change.names,
                                   .ids = ids,
                                   .policy = *change.policy});
}

void grow_volume(ClusterConnection& connection, const VolumeGrowth& growth) {
  connection.require_administrator();
  const MapPointer map = connection.apply_change({.operation = AdminOperation::kFetchMap});
  const Volume& volume = require_volume(*map, growth.name);
  Volume grown_volume = volume;
  grown_volume.size = growth.size;
  require_success(check_volume(grown_volume));
  if (const uint64_t factor = growth.size / volume.size; factor >= kLargeGrowthFactor &&
                                                         growth.size >= kMinLargeGrowthSize &&
                                                         !growth.allows_large_growth) {
    throw GuardError({"--allow-large-growth"},
                     "volume '{}' would grow {} times, from {} to {}, and can never shrink; if "
                     "that size is right, add --allow-large-growth",
                     volume.name, factor, format_size(volume.size), format_size(growth.size));
  }
  connection.apply_change({.operation = AdminOperation::kResizeVolume,
                           .name = volume.name,
                           .ids = {volume.id},
                           .size = growth.size});
}

}  // namespace symblock
