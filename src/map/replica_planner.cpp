#include "map/replica_planner.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <tuple>

#include "base/hash.hpp"
#include "base/test_hooks.hpp"
#include "map/drain_transitions.hpp"
#include "map/failure_domains.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {
namespace {

// The limit of concurrent moves is one per kBaseSlicesPerMove, so that the map versions of a
// rebalancing, each of which is planned over all base slices, do not grow with their number.
constexpr size_t kBaseSlicesPerMove = 64;
constexpr size_t kMinMoveLimit = 64;
// A replica moves only if its source stays this much fuller than its target.
constexpr double kMoveThreshold = 1.02;
constexpr double kDeviationCount = 3;

// The hash gives a shard its mean number of extents, with a deviation of the mean's square root.
// Returns the mean that leaves space for kDeviationCount of these, so small shards do not fill
// first.
double compute_weight(const Node& node) {
  const double extent_count = std::max(1.0, static_cast<double>(node.shard_capacity) / kExtentSize);
  const double root =
      std::sqrt(extent_count + kDeviationCount * kDeviationCount / 4) - kDeviationCount / 2;
  return root * root;
}

bool is_moving(const ClusterMap& map, const BaseSlice& base) {
  return base.pool_replicas.size() > map.settings.pool_replica_count &&
         is_fully_redundant(map, base);
}

bool has_returning_replica(const ClusterMap& map, const BaseSlice& base) {
  return std::ranges::any_of(base.pool_replicas, [&](const PoolReplica& replica) {
    return is_returning(map, base, replica);
  });
}

// A stopped cluster lists the nodes of machines that are off as up. A replacement on one that stays
// off counts as a second absent holder of writes, and so prevents a merge.
bool is_replacement_deferred(const ClusterMap& map, const BaseSlice& base) {
  return map.settings.is_stopping &&
         std::ranges::any_of(base.pool_replicas, [&](const PoolReplica& replica) {
           const Node& node = *map.find_node(replica.shard.node);
           return node.is_restarting && !node.is_draining && !replica.is_rolled_back &&
                  is_returning(map, base, replica);
         });
}

}  // namespace

double estimate_balanced_replica_count(const ClusterMap& map, const Node& node) {
  const auto get_shard_bytes = [](const Node& other) {
    return static_cast<uint64_t>(compute_weight(other) * kExtentSize);
  };
  std::map<std::string_view, uint64_t> domain_bytes;
  for (const auto& [id, other] : *map.nodes) {
    const bool is_leaving = is_drained_by_administrator(&other);
    if (other.role == NodeRole::kPool && (!is_leaving || id == node.id)) {
      domain_bytes[other.failure_domain] += other.shard_count * get_shard_bytes(other);
    }
  }
  const uint64_t replica_set_bytes =
      std::max(compute_replicated_capacity(domain_bytes, map.settings.pool_replica_count),
               domain_bytes[node.failure_domain]);
  const double mean_count = static_cast<double>(map.base_slices.size() * get_shard_bytes(node)) /
                            static_cast<double>(replica_set_bytes);
  return (mean_count + 1) * kMoveThreshold * kMoveThreshold + 1;
}

ReplicaPlanner::ReplicaPlanner(MapEditor& editor) : editor_(editor), map_(editor.get_map()) {
  for (const Node* node : map_.list_up_nodes(NodeRole::kPool)) {
    for (uint32_t index = 0; index < node->shard_count; ++index) {
      loads_[{node->id, index}] = {node, compute_weight(*node)};
    }
  }
  for (const auto& base : map_.base_slices) {
    // A returning replica is about to make its replacements obsolete.
    const bool has_returning = has_returning_replica(map_, *base);
    for (const PoolReplica& replica : base->pool_replicas) {
      const auto entry = loads_.find(replica.shard);
      const bool is_counted = has_returning ? !is_partial(replica) : is_active(replica);
      if (is_counted && entry != loads_.end()) ++entry->second.count;
    }
  }
}

void ReplicaPlanner::add_missing_replicas(size_t base_index, bool may_use_draining_node) {
  const bool is_empty = get_base(base_index).pool_replicas.empty();
  if (!is_empty && count_pool_replicas(get_base(base_index), ReplicaState::kInSync) == 0) return;
  if (is_replacement_deferred(map_, get_base(base_index))) return;
  for (size_t count = count_active_replicas(get_base(base_index));
       count < map_.settings.pool_replica_count; ++count) {
    const auto shard = choose_shard(base_index);
    if (!shard) return;
    if (get_load(*shard).node->is_draining &&
        (!may_use_draining_node || count >= kMinPoolReplicaCount ||
         has_returning_replica(map_, get_base(base_index)))) {
      return;
    }
    add_replica(base_index, *shard, is_empty ? ReplicaState::kInSync : ReplicaState::kSyncing);
  }
}

void ReplicaPlanner::drop_excess_replicas(size_t base_index) {
  if (!is_moving(map_, get_base(base_index))) return;
  BaseSlice& base = editor_.edit_pool_placement(base_index);
  release_retained_replicas(map_, base);
  std::erase_if(base.pool_replicas, std::not_fn(is_complete));
  if (base.pool_replicas.size() == map_.settings.pool_replica_count) return;
  const ShardId source = choose_source(base);
  --get_load(source).count;
  std::erase_if(base.pool_replicas, make_node_predicate(source.node));
}

void ReplicaPlanner::start_moves() {
  for (const auto& base : map_.base_slices) {
    if (is_moving(map_, *base)) --get_load(choose_source(*base)).count;
  }
  size_t move_count = 0;
  for (size_t index = 0; index < map_.base_slices.size(); ++index) {
    reassign_copy(index);
    move_count += is_moving(map_, get_base(index));
  }
  const size_t move_limit = std::max(kMinMoveLimit, map_.base_slices.size() / kBaseSlicesPerMove);
  if (move_count > move_limit / 2) return;
  for (size_t index = 0; index < map_.base_slices.size(); ++index) {
    if (start_move(index) && ++move_count == move_limit) return;
  }
}

// Ties are broken by a hash, so that the partners of a shard, and its rebuild, are spread.
std::optional<ShardId> ReplicaPlanner::choose_shard(size_t base_index, const Node* source) const {
  const BaseSlice& base = get_base(base_index);
  std::optional<std::tuple<bool, double, size_t, ShardId>> best;
  for (const auto& [shard, load] : loads_) {
    const IntegerHash hash;
    const std::tuple rank{load.node->is_draining, load.get_utilization(1),
                          hash(hash(hash(base_index + 1) + shard.node) + shard.index), shard};
    if ((best && rank >= *best) || (load.node->is_draining && source != nullptr) ||
        std::ranges::any_of(base.pool_replicas, make_node_predicate(shard.node)) ||
        (is_domain_in_use(map_, base, *load.node) &&
         (source == nullptr || source->failure_domain != load.node->failure_domain))) {
      continue;
    }
    best = rank;
  }
  return best ? std::optional(std::get<ShardId>(*best)) : std::nullopt;
}

ShardId ReplicaPlanner::choose_source(const BaseSlice& base) {
  const auto get_rank = [&](const PoolReplica& replica) {
    const ShardLoad& load = get_load(replica.shard);
    const bool is_replaced = std::ranges::any_of(base.pool_replicas, [&](const PoolReplica& other) {
      return other.state == ReplicaState::kSyncing &&
             get_load(other.shard).node->failure_domain == load.node->failure_domain;
    });
    return std::tuple{is_replaced, load.node->is_draining, load.get_utilization(0)};
  };
  const auto is_in_sync = [](const PoolReplica& replica) {
    return replica.state == ReplicaState::kInSync;
  };
  return std::ranges::max(base.pool_replicas | std::views::filter(is_in_sync), {}, get_rank).shard;
}

std::optional<ShardId> ReplicaPlanner::choose_better_shard(size_t base_index,
                                                           const ShardLoad& source) {
  const auto is_overloaded = [&](double target_utilization) {
    return source.node->is_draining ||
           source.get_utilization(-1) > target_utilization * kMoveThreshold;
  };
  if (!min_utilization_) {
    min_utilization_ = HUGE_VAL;
    for (const auto& [shard, load] : loads_) {
      if (load.node->is_draining) continue;
      min_utilization_ = std::min(*min_utilization_, load.get_utilization(1));
    }
  }
  if (!is_overloaded(*min_utilization_)) return std::nullopt;
  const auto target = choose_shard(base_index, source.node);
  return target && is_overloaded(get_load(*target).get_utilization(1)) ? target : std::nullopt;
}

void ReplicaPlanner::reassign_copy(size_t base_index) {
  const BaseSlice& base = get_base(base_index);
  if (count_pool_replicas(base, ReplicaState::kSyncing) != 1 ||
      count_pool_replicas(base, ReplicaState::kInSync) == 0 || has_returning_replica(map_, base)) {
    return;
  }
  const PoolReplica copy =
      *std::ranges::find(base.pool_replicas, ReplicaState::kSyncing, &PoolReplica::state);
  ShardLoad& load = get_load(copy.shard);
  ShardLoad* source = is_moving(map_, base) ? &get_load(choose_source(base)) : nullptr;
  // The source was resumed, or has become emptier than the target.
  const bool is_obsolete = source != nullptr && !source->node->is_draining &&
                           (load.node->is_draining ||
                            load.get_utilization(0) > source->get_utilization(1) * kMoveThreshold);
  const auto target = is_obsolete ? std::nullopt : choose_better_shard(base_index, load);
  if (!is_obsolete && !target) return;
  record_probe("pool.copy_reassigned");
  --load.count;
  if (is_obsolete) ++source->count;
  std::vector<PoolReplica>& replicas = editor_.edit_pool_placement(base_index).pool_replicas;
  const auto replica = std::ranges::find(replicas, copy);
  if (source != nullptr || copy.since_epoch == map_.version) {
    replicas.erase(replica);
  } else {
    retain_replica(*replica, map_.version);  // It has the second copy of recent writes.
  }
  if (target) add_replica(base_index, *target, ReplicaState::kSyncing);
}

bool ReplicaPlanner::start_move(size_t base_index) {
  const BaseSlice& base = get_base(base_index);
  if (!is_fully_redundant(map_, base) || is_moving(map_, base)) return false;
  ShardLoad& source = get_load(choose_source(base));
  const auto target = choose_better_shard(base_index, source);
  if (!target) return false;
  --source.count;
  add_replica(base_index, *target, ReplicaState::kSyncing);
  return true;
}

void ReplicaPlanner::add_replica(size_t base_index, ShardId shard, ReplicaState state) {
  BaseSlice& base = editor_.edit_pool_placement(base_index);
  base.pool_replicas.push_back({.shard = shard, .state = state, .since_epoch = map_.version});
  // With a replacement, the digest can be compared only with that of a single retained replica.
  if (count_pool_replicas(base, ReplicaState::kRetained) != 1 ||
      !is_rule_enabled("pool.keep_digest_beside_replacement")) {
    base.sole_replica_digest.reset();
  }
  release_retained_replicas(map_, base);
  ++get_load(shard).count;
}

}  // namespace symblock
