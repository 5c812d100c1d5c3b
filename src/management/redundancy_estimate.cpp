#include "management/redundancy_estimate.hpp"

#include <algorithm>

#include "base/units.hpp"
#include "management/description.hpp"
#include "map/drain_transitions.hpp"
#include "map/pool_replicas.hpp"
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
    missing_count += in_sync_count == 1;
  }
  return status.sum_metric(NodeRole::kPool, &ShardSample::used_bytes) /
         std::max<uint64_t>(replica_count, 1) * missing_count;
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
  return {};
}

}  // namespace

RedundancyEstimate estimate_redundancy(const ClusterStatus& status) {
  if (status.summary.health == Health::kOk) return {0, ""};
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
