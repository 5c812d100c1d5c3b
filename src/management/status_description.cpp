#include "management/status_description.hpp"

#include "management/cluster_risks.hpp"
#include "management/cluster_upgrade.hpp"
#include "management/etcd_status.hpp"
#include "management/node_description.hpp"
#include "management/redundancy_estimate.hpp"
#include "map/deleted_volumes.hpp"
#include "map/nvme_transitions.hpp"
#include "map/pool_space.hpp"
#include "map/volume_access.hpp"

namespace symblock {

Json describe_status(const ClusterStatus& status, bool is_abbreviated) {
  const HealthSummary& summary = status.summary;
  const auto sum_controllers = [&status](uint64_t ShardSample::* field) {
    return status.sum_metric(NodeRole::kController, field);
  };
  const RedundancyEstimate redundancy = estimate_redundancy(status);
  const std::optional<uint64_t> seconds = redundancy.remaining_seconds;
  const uint64_t provisioned_bytes = compute_provisioned_bytes(*status.map);
  const uint64_t usable_bytes = estimate_usable_bytes(*status.map);
  return {{"health", get_health_name(status.get_health())},
          {"map_version", status.map->version},
          {"cluster_version", status.map->settings.cluster_version},
          {"is_stopping", status.map->settings.is_stopping},
          {"nvme_subsystem_nqn", get_subsystem_nqn(status.map->settings.cluster_id)},
          {"volume_count", count_live_volumes(*status.map)},
          {"deleted_volume_count", status.map->volumes->size() - count_live_volumes(*status.map)},
          {"deleted_bytes", status.sum_metric(NodeRole::kPool, &ShardSample::pool_deleted_bytes) /
                                status.map->settings.pool_replica_count},
          {"provisioned_bytes", provisioned_bytes},
          {"used_bytes", status.estimate_used_bytes().value_or(0)},
          {"usable_bytes", usable_bytes},
          {"storable_bytes", status.estimate_storable_bytes()},
          {"overcommitment", usable_bytes == 0 ? Json()
                                               : Json(static_cast<double>(provisioned_bytes) /
                                                      static_cast<double>(usable_bytes))},
          {"blocked_rebuild_bytes", redundancy.blocked_bytes},
          {"pool_replicas", status.map->settings.pool_replica_count},
          {"session_count", status.map->sessions->size()},
          {"snapshot_bytes", status.sum_metric(NodeRole::kPool, &ShardSample::pool_snapshot_bytes) /
                                 status.map->settings.pool_replica_count},
          {"dirty_bytes", sum_controllers(&ShardSample::dirty_bytes)},
          {"single_copy_bytes", sum_controllers(&ShardSample::single_copy_bytes)},
          {"seconds_until_redundant", seconds ? Json(*seconds) : Json()},
          {"slices",
           {{"total", summary.slice_count},
            {"may_be_dirty", summary.dirty_count},
            {"syncing", summary.syncing_count},
            {"unmirrored", summary.unmirrored_count},
            {"pool_degraded", summary.pool_degraded_count},
            {"without_home", summary.without_home_count},
            {"pool_offline", summary.pool_offline_count},
            {"lost", summary.lost_count}}},
          {"versions", describe_versions(*status.map)},
          {"risks", find_risks(status).format_entries(is_abbreviated)},
          {"warnings", find_warnings(status).format_entries(is_abbreviated)},
          {"etcd_members", describe_etcd_members(status)},
          {"controllers", describe_nodes(status, NodeRole::kController)},
          {"pool_nodes", describe_nodes(status, NodeRole::kPool)}};
}

}  // namespace symblock
