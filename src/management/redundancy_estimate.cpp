#include "management/redundancy_estimate.hpp"

#include <algorithm>

#include "base/units.hpp"
#include "management/description.hpp"
#include "map/drain_transitions.hpp"
#include "map/pool_replicas.hpp"
#include "map/pool_space.hpp"
#include "map/shutdown_transitions.hpp"

namespace symblock {
namespace {

// Hashing spreads the data evenly, so every replica has about the mean size.
uint64_t estimate_missing_pool_bytes(const ClusterStatus& status) {
  uint64_t replica_count = 0;
  uint64_t missing_count = 0;
  for (const auto& base : status.map->base_slices) {
    const size_t in_sync_count = count_pool_replicas(*base, ReplicaState::kInSync);
    replica_count += in_sync_count;
    const size_t target_count = status.map->settings.pool_replica_count;
    if (in_sync_count != 0) missing_count += target_count - std::min(target_count, in_sync_count);
  }
  return status.sum_metric(NodeRole::kPool, &ShardSample::used_bytes) /
         std::max<uint64_t>(replica_count, 1) * missing_count;
}

// Whether the replicas that are being copied leave the base slice short of the target.
bool lacks_replacement(const ClusterMap& map, const BaseSlice& base) {
  const auto count = std::ranges::count_if(base.pool_replicas, [&](const PoolReplica& replica) {
    return is_active(replica) || can_rejoin(map, base, replica);
  });
  return count < map.settings.pool_replica_count;
}

// Returns what must happen before the missing copies can be made, or an empty string.
std::string find_precondition(const ClusterStatus& status) {
  const ClusterMap& map = *status.map;
  if (status.summary.health == Health::kOffline) return "the offline slices are recovered";
  if (map.settings.is_stopping) return "the cluster is resumed";
  for (const auto& [id, node] : *map.nodes) {
    if (is_restart_awaited(node) && !node.is_up && count_node_copies(map, node) != 0) {
      return fmt::format("{} has restarted, or its delayed rebuild has run", node.name);
    }
  }
  if (status.summary.unmirrored_count != 0 && count_up_domains(map, NodeRole::kController) < 2) {
    return "a controller in a second failure domain is up";
  }
  if (status.summary.pool_degraded_count != 0 && count_up_domains(map, NodeRole::kPool) < 2) {
    return "a pool node in a second failure domain is up";
  }
  if (std::ranges::any_of(map.base_slices,
                          [&](const auto& base) { return lacks_replacement(map, *base); })) {
    return "a pool node in a further failure domain is up and not draining";
  }
  return {};
}

}  // namespace

RedundancyEstimate estimate_redundancy(const ClusterStatus& status) {
  if (status.summary.health == Health::kOk) return {0, ""};
  if (const uint64_t bytes = SpaceForecast(*status.map).count_blocked_bytes(); bytes != 0) {
    return {std::nullopt,
            fmt::format("The rebuild is blocked: its pool nodes lack about {}. Start the nodes "
                        "that are down, add a pool node, or delete or trim data.",
                        format_size(bytes)),
            bytes};
  }
  if (const std::string precondition = find_precondition(status); !precondition.empty()) {
    return {std::nullopt, fmt::format("Redundancy returns after {}.", precondition)};
  }
  const uint64_t cache_bytes =
      status.sum_metric(NodeRole::kController, &ShardSample::single_copy_bytes);
  const uint64_t pool_bytes = estimate_missing_pool_bytes(status);
  const std::string size_text = format_size(cache_bytes + pool_bytes);
  uint64_t seconds = 1;
  uint64_t total_rate = 0;
  for (const auto& [role, bytes] :
       {std::pair(NodeRole::kController, cache_bytes), std::pair(NodeRole::kPool, pool_bytes)}) {
    if (bytes == 0) continue;
    const uint64_t rate = status.get_copy_rate(role);
    if (rate == 0) {
      return {std::nullopt,
              fmt::format("Redundancy returns after about {} is copied; no copy rate is known yet.",
                          size_text)};
    }
    seconds = std::max(seconds, (bytes + rate - 1) / rate);
    total_rate += rate;
  }
  return {seconds, fmt::format("Redundancy returns in about {}: {} left to copy at {}/s.",
                               format_duration(std::chrono::seconds(seconds)), size_text,
                               format_size(total_rate))};
}

}  // namespace symblock
