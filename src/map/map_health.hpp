// What a map version says about redundancy and availability, for status and recovery commands.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "map/cluster_map.hpp"

namespace symblock {

enum class Health : uint8_t { kOk, kDegraded, kOffline };

// Returns "ok", "degraded" or "offline".
std::string_view get_health_name(Health health);

struct HealthSummary {
  Health health = Health::kOk;
  // The counts are of slices.
  uint32_t slice_count = 0;
  uint32_t dirty_count = 0;          // may_be_dirty is set.
  uint32_t syncing_count = 0;        // A cached copy is being added or moved.
  uint32_t unmirrored_count = 0;     // Degraded: served in write-through, without a mirror.
  uint32_t pool_degraded_count = 0;  // Degraded: too few pool replicas are in sync.
  uint32_t without_home_count = 0;   // Offline: without a home, or with a recovering one.
  uint32_t interim_count = 0;        // Those of them that an interim home serves in part.
  uint32_t pool_offline_count = 0;   // Offline: no pool replica is in sync.
  uint32_t lost_count = 0;           // Offline for lost_volumes.
  // Volumes that fail with EIO in some range until the loss is accepted.
  std::vector<VolumeId> lost_volumes;
  // Nodes that are down and hold the only copies of an offline slice.
  std::vector<NodeId> awaited_nodes;
};

HealthSummary summarize_health(const ClusterMap& map);

}  // namespace symblock
