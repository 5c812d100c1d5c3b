#include "management/cluster_risks.hpp"

#include <algorithm>
#include <set>

#include "base/units.hpp"
#include "block/storage_limits.hpp"
#include "management/balancer_description.hpp"
#include "management/cluster_upgrade.hpp"
#include "management/description.hpp"
#include "management/etcd_status.hpp"
#include "management/redundancy_estimate.hpp"
#include "management/rollback_operations.hpp"
#include "management/schedule_operations.hpp"
#include "map/administrators.hpp"
#include "map/drain_transitions.hpp"
#include "map/failure_domains.hpp"
#include "map/map_check.hpp"
#include "map/pool_replicas.hpp"
#include "map/pool_space.hpp"

namespace symblock {
namespace {

// The nodes whose copies slices lack or wait for.
struct CopyHolders {
  std::set<NodeId> recovering_homes;
  std::set<NodeId> outdated_caches;
  std::set<NodeId> outdated_replicas;
};

CopyHolders find_copy_holders(const ClusterMap& map) {
  CopyHolders holders;
  for (const auto& base : map.base_slices) {
    for (const PoolReplica& replica : base->pool_replicas) {
      if (replica.state != ReplicaState::kRetained) continue;
      holders.outdated_replicas.insert(replica.shard.node);
    }
    for (const Slice& slice : base->slices) {
      if (slice.home && slice.is_recovering)
        holders.recovering_homes.insert(slice.home->shard.node);
      for (const CacheCopy& copy : slice.retained) holders.outdated_caches.insert(copy.shard.node);
    }
  }
  return holders;
}

// Adds `text`, followed by "LABEL: NODES." unless `nodes` is empty.
void add_slice_risk(const ClusterMap& map, Health health, const std::string& text,
                    std::string_view label, const std::set<NodeId>& nodes, RiskList& risks) {
  if (nodes.empty()) risks.add_risk(health, text);
  for (const NodeId id : nodes) {
    risks.add_node_risk(health, map.find_node(id)->name, fmt::format("{} {}", text, label));
  }
}

// Whether the other replicas of each offline base slice of `node` are up, and together have every
// write that their disks have acknowledged.
bool are_other_replicas_sufficient(const ClusterMap& map, NodeId node) {
  return std::ranges::all_of(map.base_slices, [&](const auto& base) {
    const std::vector<PoolReplica>& replicas = base->pool_replicas;
    if (count_pool_replicas(*base, ReplicaState::kInSync) != 0 ||
        std::ranges::none_of(replicas, make_node_predicate(node))) {
      return true;
    }
    return replicas.size() >= kMinPoolReplicaCount &&
           base->destroyed_replica_count + 1 < count_write_holders(*base) &&
           std::ranges::all_of(replicas, [&](const PoolReplica& replica) {
             return replica.shard.node == node || map.is_node_up(replica.shard.node);
           });
  });
}

void add_awaited_node_risk(const ClusterMap& map, const Node& node, RiskList& risks) {
  if (node.role == NodeRole::kPool && are_other_replicas_sufficient(map, node.id)) {
    risks.add_node_risk(
        Health::kOffline, node.name, "Requests wait for pool nodes that are down",
        "Start those nodes. Otherwise 'symblock pool remove NODE --accept-data-loss' discards a "
        "node's replicas, and continues from the other disks. They have every flushed write, "
        "unless one is damaged or has lost synced writes, as a volatile write cache can in a "
        "power failure. Without the removed node, such a loss may go undetected.");
    return;
  }
  risks.add_node_risk(
      Health::kOffline, node.name, "Requests wait for the only copies",
      fmt::format("Start those nodes. If one is gone permanently, 'symblock {} remove NODE "
                  "--accept-data-loss' gives up the data that only it has.",
                  node.role == NodeRole::kPool ? "pool" : "controller"));
}

void add_offline_risks(const ClusterStatus& status, const CopyHolders& holders, RiskList& risks) {
  const HealthSummary& summary = status.summary;
  std::vector<std::string> volume_names;
  volume_names.reserve(summary.lost_volumes.size());
  for (const VolumeId id : summary.lost_volumes) {
    volume_names.push_back(status.map->find_volume(id)->name);
  }
  if (!volume_names.empty()) {
    risks.add_risk(
        Health::kOffline,
        fmt::format("{} slices lost every copy of some data, and return I/O errors in {}. Run "
                    "'symblock recover'.",
                    summary.lost_count, format_name_list(volume_names)));
  }
  if (summary.interim_count > 0) {
    risks.add_risk(Health::kOffline,
                   fmt::format("{} slices serve only the volumes that had no writes in the caches, "
                               "such as write-through ones.",
                               summary.interim_count));
  }
  if (summary.without_home_count > summary.interim_count) {
    add_slice_risk(*status.map, Health::kOffline,
                   fmt::format("{} slices are offline until a controller has recovered them.",
                               summary.without_home_count - summary.interim_count),
                   "Recovering", holders.recovering_homes, risks);
  }
  if (summary.pool_offline_count > 0) {
    add_slice_risk(*status.map, Health::kOffline,
                   fmt::format("{} slices are offline without a pool replica in sync.",
                               summary.pool_offline_count),
                   "Out of sync", holders.outdated_replicas, risks);
  }
  for (const NodeId id : summary.awaited_nodes) {
    add_awaited_node_risk(*status.map, *status.map->find_node(id), risks);
  }
}

void add_redundancy_risks(const ClusterStatus& status, const CopyHolders& holders,
                          RiskList& risks) {
  const HealthSummary& summary = status.summary;
  if (status.map->settings.is_stopping) {
    risks.add_risk(
        Health::kOk,
        fmt::format(
            "The cluster is stopped, with {} slices left to destage. Writes go through to the pool "
            "until every controller has restarted, or until 'symblock cluster resume'.",
            summary.dirty_count));
  } else if (summary.unmirrored_count > 0) {
    add_slice_risk(
        *status.map, Health::kDegraded,
        fmt::format(
            "{} slices have no mirror ({} are re-mirroring): {} has a single copy, and new writes "
            "go through to the pool.",
            summary.unmirrored_count, std::min(summary.syncing_count, summary.unmirrored_count),
            format_size(status.sum_metric(NodeRole::kController, &ShardSample::single_copy_bytes))),
        "Out of sync", holders.outdated_caches, risks);
  }
  if (summary.pool_degraded_count > 0) {
    add_slice_risk(*status.map, Health::kDegraded,
                   fmt::format("{} slices have {} in sync.", summary.pool_degraded_count,
                               status.map->settings.pool_replica_count == kMinPoolReplicaCount
                                   ? "only one pool replica"
                                   : "fewer than three pool replicas"),
                   "Out of sync", holders.outdated_replicas, risks);
  }
  if (RedundancyEstimate estimate = estimate_redundancy(status); !estimate.description.empty()) {
    risks.add_risk(Health::kOk, std::move(estimate.description));
  }
}

// Adds the risks that a node's own metrics show.
void add_reported_risks(const Node& node, const NodeMetrics& metrics, RiskList& risks) {
  const ShardSample& total = metrics.total;
  if (!metrics.resource_shortage.empty()) {
    risks.add_node_risk(Health::kDegraded, node.name,
                        fmt::format("Out of {}", metrics.resource_shortage),
                        "New connections wait until the limit is raised.");
  }
  if (node.is_draining && node.drain_reason == DrainReason::kSlow) {
    risks.add_node_risk(Health::kOk, node.name, "Drained until they respond at normal speed");
  }
  if (is_drained_as_full(&node)) {
    risks.add_node_risk(Health::kOk, node.name, "Drained because the file system is full",
                        "Free space in the file system of data_dir.");
  }
  if (total.pool_damaged_shard_count != 0) {
    risks.add_node_risk(Health::kDegraded, node.name, "Reads of unrepairable blocks fail",
                        "Their logs name the blocks. Overwrite or trim those, or restore the "
                        "volumes from a backup.");
  } else if (total.pool_unrepairable_block_count + total.pool_disk_error_count != 0) {
    risks.add_node_risk(Health::kOk, node.name, "Disk errors or unrepairable blocks",
                        "See their logs.");
  }
  if (total.cache_repaired_block_count + total.cache_unrepairable_block_count != 0) {
    risks.add_node_risk(Health::kOk, node.name, "Damaged blocks in the cache",
                        "See their logs, and test their memory.");
  }
  if (total.overdue_bytes != 0) {
    risks.add_node_risk(Health::kDegraded, node.name, "Dirty data is older than destage_age",
                        "A power failure would lose it. Check the pool's nodes, disks and links.");
  }
  if (metrics.is_cache_file_deleted) {
    risks.add_node_risk(Health::kDegraded, node.name, "The cache file was deleted",
                        "Restart them one at a time, with SIGTERM.");
  }
  if (total.tcp_only_connection_count != 0) {
    risks.add_node_risk(Health::kOk, node.name, "UDP is blocked, so some hosts use only TCP",
                        "Allow UDP on the shards' ports for lower latency.");
  }
  if (total.damaged_message_count != 0) {
    risks.add_node_risk(Health::kOk, node.name, "Received damaged blocks", "See their logs.");
  }
  if (total.pool_full_shard_count != 0) {
    risks.add_node_risk(Health::kDegraded, node.name,
                        "The pool is full, so writes to unallocated blocks fail",
                        "Delete or trim data, or add a pool node.");
  } else if (node.role == NodeRole::kPool &&
             total.used_bytes * 100 > total.capacity_bytes * kPoolWarningPercent) {
    risks.add_node_risk(Health::kOk, node.name,
                        fmt::format("More than {}% full", kPoolWarningPercent),
                        "Delete or trim data, or add a pool node.");
  }
}

void add_node_risks(const ClusterStatus& status, RiskList& risks) {
  for (const std::string& name : status.list_nodes_in_state("unresponsive")) {
    risks.add_node_risk(Health::kDegraded, name, "Nodes that are unresponsive",
                        "Check their machines and links.");
  }
  for (const std::string& name : status.list_nodes_in_state("down")) {
    risks.add_node_risk(Health::kOk, name, "Nodes that are down",
                        "See their logs, and start them.");
  }
  for (const NodeId id : status.stalled_disk_nodes) {
    const Node& node = *status.map->find_node(id);
    risks.add_node_risk(node.is_up ? Health::kDegraded : Health::kOk, node.name,
                        "Disks that make no progress",
                        "Check the file system of data_dir, or remove the node.");
  }
  std::string database_error;  // One node's error stands for all.
  for (const NodeMetrics& metrics : status.metrics) {
    const Node& node = *status.map->find_node(metrics.node);
    add_reported_risks(node, metrics, risks);
    for (const Node* slow_node : list_undrained_nodes(*status.map, metrics.slow_nodes)) {
      risks.add_node_risk(Health::kOk, slow_node->name, "Slow, and cannot be drained",
                          "Check their machines, disks and links.");
    }
    if (metrics.database_error.empty()) continue;
    if (database_error.empty()) database_error = metrics.database_error;
    risks.add_node_risk(
        Health::kDegraded, node.name,
        fmt::format("No takeover is possible without etcd ({}). Nodes that cannot use it",
                    database_error));
  }
}

// Adds what the hosts experience, whether or not the map shows a cause.
void add_request_risks(const ClusterStatus& status, RiskList& risks) {
  MapVersion accepted_version = 0;
  for (const auto& [id, volume] : *status.map->volumes) {
    accepted_version = std::max(accepted_version, volume.accepted_loss_version);
  }
  for (const NodeMetrics& metrics : status.metrics) {
    const std::string& name = status.map->find_node(metrics.node)->name;
    if (metrics.total.stalled_request_count != 0) {
      risks.add_node_risk(Health::kDegraded, name, "Requests have waited for more than 5 s");
    }
    if (metrics.no_space_version != 0) {
      risks.add_node_risk(Health::kDegraded, name, "Writes fail for lack of pool space",
                          "Delete or trim data, or add a pool node.");
    }
    if (metrics.lost_data_version > accepted_version) {
      risks.add_node_risk(Health::kDegraded, name, "Requests for lost or damaged data fail");
    }
  }
}

void add_limit_risks(const ClusterStatus& status, RiskList& risks) {
  if (const size_t count = status.map->sessions->size(); count > kSessionWarningCount) {
    risks.add_risk(count < kMaxSessionCount ? Health::kOk : Health::kDegraded,
                   fmt::format("{} of {} sessions are open, and hosts cannot attach at the limit. "
                               "'symblock session close' closes those of crashed processes.",
                               count, kMaxSessionCount));
  }
  const uint64_t usable_bytes = estimate_usable_bytes(*status.map);
  const uint64_t used_bytes = status.estimate_used_bytes().value_or(0);
  if (used_bytes > usable_bytes && reserves_rebuild_space(*status.map)) {
    risks.add_risk(Health::kOk, fmt::format("The pool holds {}, and can rebuild only {} after {} "
                                            "fails. Delete or trim data, or add a pool node.",
                                            format_size(used_bytes), format_size(usable_bytes),
                                            count_pool_domains(*status.map) > kMinPoolReplicaCount
                                                ? "its largest failure domain"
                                                : "a machine or a pool node"));
  }
}

}  // namespace

RiskList find_risks(const ClusterStatus& status) {
  RiskList risks;
  const CopyHolders holders = find_copy_holders(*status.map);
  add_offline_risks(status, holders, risks);
  add_request_risks(status, risks);
  add_redundancy_risks(status, holders, risks);
  add_node_risks(status, risks);
  add_limit_risks(status, risks);
  add_rollback_risks(*status.map, risks);
  add_schedule_risks(*status.map, risks);
  add_etcd_risks(status, risks);
  const auto add_conflicts = [&](std::string_view unit, const std::vector<std::string>& conflicts) {
    for (const std::string& conflict : conflicts) {
      risks.add_risk(
          Health::kDegraded,
          fmt::format("One {} can have both copies of a block: {}. Give these nodes "
                      "one failure_domain, and drain, restart and resume those that change.",
                      unit, conflict));
    }
  };
  add_conflicts("machine", list_domain_conflicts(*status.map));
  add_conflicts("failure domain", list_spelling_conflicts(*status.map));
  for (std::string& text : list_balance_risks(status)) risks.add_risk(Health::kOk, std::move(text));
  return risks;
}

RiskList find_warnings(const ClusterStatus& status) {
  RiskList warnings;
  for (const NodeMetrics& metrics : status.metrics) {
    if (metrics.has_ecc_memory.value_or(true)) continue;
    warnings.add_node_risk(
        Health::kOk, status.map->find_node(metrics.node)->name,
        "The kernel reports no ECC memory, so a flipped bit can cause a wrong answer",
        "Use ECC memory, and load its EDAC driver.");
  }
  for (const auto& [id, host] : *status.map->hosts) {
    if (find_administrator(*status.map, host.key_issuer_id) != nullptr) continue;
    warnings.add_node_risk(Health::kOk, host.name,
                           "A deleted administrator can use the keys that it issued to these hosts",
                           "Run 'symblock host rekey' for each.");
  }
  add_version_warnings(*status.map, warnings);
  return warnings;
}

}  // namespace symblock
