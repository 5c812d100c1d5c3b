#include "map/pool_space.hpp"

#include <algorithm>
#include <cerrno>
#include <optional>
#include <set>
#include <utility>

#include "base/test_hooks.hpp"
#include "block/storage_limits.hpp"
#include "map/drain_transitions.hpp"
#include "map/failure_domains.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {
namespace {

bool is_pool_member(const Node& node) {
  return node.role == NodeRole::kPool && !is_drained_by_administrator(&node);
}

int64_t get_limit_bytes(const PoolUsage& usage, int64_t percent) {
  return static_cast<int64_t>(usage.capacity_bytes) / 100 * percent;
}

struct PoolTotals {
  DomainCapacities capacities;
  uint64_t used_bytes = 0;
  uint64_t shard_count = 0;
  // Of the largest machine or node of each domain that is not all of that domain.
  DomainCapacities part_capacities;
};

PoolTotals sum_pool_members(const ClusterMap& map) {
  PoolTotals totals;
  std::map<std::pair<std::string_view, std::string_view>, uint64_t> machine_capacities;
  std::vector<std::pair<std::string_view, uint64_t>> parts;
  for (const auto& [id, node] : *map.nodes) {
    if (!is_pool_member(node)) continue;
    totals.shard_count += node.shard_count;
    uint64_t capacity_bytes = 0;
    for (uint32_t index = 0; index < node.shard_count; ++index) {
      const PoolUsage usage = get_shard_usage(node, index);
      capacity_bytes += usage.capacity_bytes;
      totals.used_bytes += usage.used_bytes;
    }
    totals.capacities[node.failure_domain] += capacity_bytes;
    machine_capacities[{node.failure_domain, node.control_endpoint.host}] += capacity_bytes;
    parts.emplace_back(node.failure_domain, capacity_bytes);
  }
  for (const auto& [key, bytes] : machine_capacities) parts.emplace_back(key.first, bytes);
  for (const auto& [domain, bytes] : parts) {
    if (bytes == totals.capacities[domain]) continue;
    totals.part_capacities[domain] = std::max(totals.part_capacities[domain], bytes);
  }
  return totals;
}

// Returns what fits after the worst failure that the pool rebuilds, or nothing if there is none.
// Within one of only two domains, the rest of that domain gets the replicas, and writes need them.
std::optional<uint64_t> compute_surviving_capacity(const PoolTotals& totals,
                                                   uint32_t replica_count) {
  if (totals.capacities.size() > replica_count) {
    DomainCapacities capacities = totals.capacities;
    capacities.erase(
        std::ranges::max_element(capacities, {}, &DomainCapacities::value_type::second));
    return compute_replicated_capacity(capacities, replica_count);
  }
  std::optional<uint64_t> min_bytes;
  if (totals.capacities.size() != kMinPoolReplicaCount) return min_bytes;
  for (const auto& [domain, part_bytes] : totals.part_capacities) {
    DomainCapacities capacities = totals.capacities;
    capacities[domain] -= part_bytes;
    min_bytes = std::min(min_bytes.value_or(UINT64_MAX),
                         compute_replicated_capacity(capacities, replica_count));
  }
  return min_bytes;
}

}  // namespace

bool is_replacement_optional(const ClusterMap& map, const BaseSlice& base) {
  return count_pool_replicas(base, ReplicaState::kInSync) >= kMinPoolReplicaCount &&
         !is_fully_redundant(map, base) && is_rule_enabled("pool.limit_third_replicas");
}

bool is_replacing_existing_replica(const ClusterMap& map, const BaseSlice& base,
                                   const PoolReplica& copy) {
  const auto may_return = [](const PoolReplica& replica) {
    return !is_active(replica) && !is_partial(replica);
  };
  return is_partial(copy) && count_pool_replicas(base, ReplicaState::kInSync) != 0 &&
         (is_fully_redundant(map, base) || std::ranges::any_of(base.pool_replicas, may_return));
}

int64_t get_copy_limit_percent(const ClusterMap& map, const BaseSlice& base,
                               const PoolReplica& copy) {
  return is_replacing_existing_replica(map, base, copy) ? kReplacementLimitPercent
                                                        : kRebuildLimitPercent;
}

PoolUsage get_shard_usage(const Node& node, uint32_t shard_index) {
  return shard_index < node.shard_usages.size() &&
                 node.shard_usages[shard_index].capacity_bytes != 0
             ? node.shard_usages[shard_index]
             : PoolUsage{.capacity_bytes = node.shard_capacity};
}

uint64_t get_replica_bytes(const PoolUsage& usage, uint32_t base_index) {
  const auto size =
      std::ranges::lower_bound(usage.large_replicas, base_index, {}, &ReplicaSize::base_index);
  return size != usage.large_replicas.end() && size->base_index == base_index
             ? size->bytes
             : usage.mean_replica_bytes;
}

Transition make_usage_transition(ShardId shard, PoolUsage usage) {
  return [shard, usage = std::move(usage)](MapEditor& editor) -> Result<void> {
    if (!editor.get_map().is_node_up(shard.node)) {
      return make_error(ESTALE, "node {} is down", shard.node);
    }
    Node node = *editor.get_map().find_node(shard.node);
    if (shard.index >= node.shard_count || get_shard_usage(node, shard.index) == usage) {
      return make_error(ESTALE, "shard {} of node {} has no new usage", shard.index, shard.node);
    }
    node.shard_usages.resize(node.shard_count);
    node.shard_usages[shard.index] = usage;
    editor.put_node(node);
    return {};
  };
}

int64_t ShardSpace::get_free_bytes(int64_t percent) const {
  return std::max<int64_t>(get_limit_bytes(usage, percent) - bytes, 0);
}

int64_t ShardSpace::get_excess_bytes(int64_t percent, int64_t added_bytes) const {
  return std::max<int64_t>(bytes + added_bytes - get_limit_bytes(usage, percent), 0);
}

SpaceForecast::SpaceForecast(const ClusterMap& map) : map_(map) {
  for (const Node* node : map.list_up_nodes(NodeRole::kPool)) {
    has_reports_ |= !node->shard_usages.empty();
    for (uint32_t index = 0; index < node->shard_count; ++index) {
      shards_[{node->id, index}] = {node, get_shard_usage(*node, index)};
    }
  }
  for (size_t index = 0; index < map.base_slices.size(); ++index) {
    const BaseSlice& base = *map.base_slices[index];
    // A returning replica is about to make its replacements obsolete.
    const bool has_returning = has_returning_replica(map, base);
    const int64_t bytes = estimate_replica_bytes(index);
    for (const PoolReplica& replica : base.pool_replicas) {
      const auto entry = shards_.find(replica.shard);
      if (entry == shards_.end() || (has_returning ? is_partial(replica) : !is_active(replica))) {
        continue;
      }
      ShardSpace& shard = entry->second;
      ++shard.replica_count;
      if (replica.state == ReplicaState::kInSync) {
        // The mean of a shard's own small replicas gives their exact sum.
        const bool is_small =
            std::cmp_less(bytes, shard.usage.capacity_bytes / kLargeReplicaDivisor);
        shard.bytes += is_small ? static_cast<int64_t>(shard.usage.mean_replica_bytes) : bytes;
        continue;
      }
      shard.bytes += bytes;
      if (is_fully_redundant(map, base)) continue;
      shard.rebuilt_bytes += bytes;
      shard.rebuild_limit_percent =
          std::min(shard.rebuild_limit_percent, get_copy_limit_percent(map, base, replica));
    }
  }
}

int64_t SpaceForecast::estimate_replica_bytes(size_t base_index) const {
  if (!has_reports_) return 0;
  uint64_t bytes = 0;
  for (const PoolReplica& replica : map_.base_slices[base_index]->pool_replicas) {
    const auto entry = shards_.find(replica.shard);
    if (is_complete(replica) && entry != shards_.end()) {
      bytes = std::max(bytes, get_replica_bytes(entry->second.usage, base_index));
    }
  }
  return static_cast<int64_t>(bytes);
}

// The margin is above the copy's limit, so that rounded reports withhold no copy that would fit.
bool SpaceForecast::can_hold_replica(ShardId shard, size_t base_index) const {
  const ShardSpace& space = shards_.at(shard);
  const PoolReplica copy{.shard = shard, .state = ReplicaState::kSyncing};
  const int64_t limit_percent = get_copy_limit_percent(map_, *map_.base_slices[base_index], copy);
  return !space.usage.has_blocked_copy &&
         space.get_excess_bytes(limit_percent + 2 * kPlanningMarginPercent,
                                estimate_replica_bytes(base_index)) == 0;
}

uint64_t SpaceForecast::count_blocked_bytes() const {
  int64_t bytes = 0;
  for (size_t index = 0; index < map_.base_slices.size(); ++index) {
    const BaseSlice& base = *map_.base_slices[index];
    if (!is_replacement_optional(map_, base) || has_returning_replica(map_, base) ||
        count_active_replicas(base) >= map_.settings.pool_replica_count) {
      continue;
    }
    const auto lacks_space = [&](const auto& entry) {
      return !entry.second.node->is_draining && !is_domain_in_use(map_, base, *entry.second.node) &&
             !can_hold_replica(entry.first, index);
    };
    if (std::ranges::any_of(shards_, lacks_space)) bytes += estimate_replica_bytes(index);
  }
  for (const auto& [id, shard] : shards_) {
    const int64_t excess = shard.get_excess_bytes(shard.rebuild_limit_percent);
    const int64_t min_bytes = shard.usage.has_blocked_copy ? int64_t{kExtentSize} : 0;
    if (shard.rebuilt_bytes != 0) bytes += std::max(excess, min_bytes);
  }
  return bytes;
}

void SpaceForecast::add_replicas(ShardId shard, size_t base_index, int64_t count) {
  ShardSpace& space = shards_.at(shard);
  space.replica_count += count;
  space.bytes += count * estimate_replica_bytes(base_index);
}

uint64_t subtract_index_pages(const ClusterMap& map, uint64_t capacity_bytes, uint64_t used_bytes,
                              uint64_t shard_count) {
  // At worst, the two copies of an index page come with every 33 blocks. The pages that can be
  // dirty at once, with the default index cache, also enlarge the reserve for checkpoints.
  constexpr uint64_t kBlocksPerPage = 33;
  constexpr uint64_t kPageSlotCount = 2;
  constexpr uint64_t kCheckpointSlotCount = 3;
  constexpr uint64_t kMaxDirtyPageBytes = kDefaultIndexCacheSize * 3 / 2;
  const uint64_t free_bytes = capacity_bytes - std::min(capacity_bytes, used_bytes);
  const uint64_t checkpoint_bytes =
      kCheckpointSlotCount *
      std::min(free_bytes / (kBlocksPerPage + kPageSlotCount + kCheckpointSlotCount),
               kMaxDirtyPageBytes * shard_count / map.settings.pool_replica_count);
  return capacity_bytes - checkpoint_bytes -
         (free_bytes - checkpoint_bytes) / (kBlocksPerPage + kPageSlotCount) * kPageSlotCount;
}

size_t count_pool_domains(const ClusterMap& map) {
  std::set<std::string_view> domains;
  for (const auto& [id, node] : *map.nodes) {
    if (is_pool_member(node)) domains.insert(node.failure_domain);
  }
  return domains.size();
}

uint32_t count_storable_replicas(const ClusterMap& map, size_t domain_count) {
  return std::clamp<size_t>(domain_count, kMinPoolReplicaCount, map.settings.pool_replica_count);
}

bool reserves_rebuild_space(const ClusterMap& map) {
  return compute_surviving_capacity(sum_pool_members(map),
                                    count_storable_replicas(map, count_pool_domains(map)))
      .has_value();
}

uint64_t estimate_usable_bytes(const ClusterMap& map) {
  const uint32_t replica_count = count_storable_replicas(map, count_pool_domains(map));
  const PoolTotals totals = sum_pool_members(map);
  const uint64_t full_bytes = compute_replicated_capacity(totals.capacities, replica_count);
  const std::optional<uint64_t> surviving_bytes = compute_surviving_capacity(totals, replica_count);
  const uint64_t usable_bytes =
      surviving_bytes ? *surviving_bytes / 100 * (kReplacementLimitPercent - kPlanningMarginPercent)
                      : full_bytes;
  // A rebuild brings the index pages of its data with it.
  const double stored_share =
      static_cast<double>(usable_bytes) / std::max(static_cast<double>(full_bytes), 1.0);
  const auto paged_bytes =
      static_cast<uint64_t>(static_cast<double>(totals.used_bytes) / replica_count * stored_share);
  return subtract_index_pages(map, usable_bytes, paged_bytes, totals.shard_count);
}

}  // namespace symblock
