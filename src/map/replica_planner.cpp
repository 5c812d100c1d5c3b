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
// Shares of a shard's capacity. A move starts only below the first, and ends above the second.
constexpr int64_t kMoveTargetPercent = 90;
constexpr int64_t kPlannedPercent = kReplacementLimitPercent - kPlanningMarginPercent;
constexpr int64_t kFullShardPercent = 100;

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

// Returns by how much the shard is full, or lacks the space for its rebuilds, with `added_bytes`.
int64_t get_overflow_bytes(const ShardSpace& shard, int64_t added_bytes = 0) {
  return shard.get_excess_bytes(
      std::min(kFullShardPercent, shard.rebuild_limit_percent - kPlanningMarginPercent),
      added_bytes);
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
  DomainCapacities domain_bytes;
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

ReplicaPlanner::ReplicaPlanner(MapEditor& editor)
    : editor_(editor), map_(editor.get_map()), space_(map_) {
  for (const auto& [shard, space] : space_.get_shards()) {
    loads_.emplace(shard, ShardLoad{space, *space.node, compute_weight(*space.node)});
  }
}

void ReplicaPlanner::add_missing_replicas(size_t base_index, bool may_use_draining_node) {
  const bool is_empty = get_base(base_index).pool_replicas.empty();
  if (!is_empty && count_pool_replicas(get_base(base_index), ReplicaState::kInSync) == 0) return;
  if (is_replacement_deferred(map_, get_base(base_index))) return;
  for (size_t count = count_active_replicas(get_base(base_index));
       count < map_.settings.pool_replica_count; ++count) {
    const auto shard = choose_shard(base_index, kPlannedPercent);
    if (!shard) return;
    // Every write would wait for a replacement that has no space.
    if (is_replacement_optional(map_, get_base(base_index)) &&
        !space_.can_hold_replica(*shard, base_index)) {
      return;
    }
    if (get_load(*shard).node.is_draining &&
        (!may_use_draining_node || count >= kMinPoolReplicaCount ||
         has_returning_replica(map_, get_base(base_index)))) {
      return;
    }
    add_replica(base_index, *shard, is_empty ? ReplicaState::kInSync : ReplicaState::kSyncing);
  }
}

void ReplicaPlanner::choose_excess_replica(size_t base_index) {
  if (!is_moving(map_, get_base(base_index))) return;
  BaseSlice& base = editor_.edit_pool_placement(base_index);
  release_retained_replicas(map_, base);
  std::erase_if(base.pool_replicas, std::not_fn(is_complete));
  if (base.pool_replicas.size() == map_.settings.pool_replica_count) return;
  const ShardId source = choose_source(base);
  space_.add_replicas(source, base_index, -1);
  std::ranges::stable_partition(base.pool_replicas, std::not_fn(make_node_predicate(source.node)));
  if (!is_rule_enabled("pool.confirm_drop")) base.pool_replicas.pop_back();
}

void ReplicaPlanner::start_moves() {
  for (size_t index = 0; index < map_.base_slices.size(); ++index) {
    if (!is_moving(map_, get_base(index))) continue;
    add_departures(move_sources_[index] = choose_source(get_base(index)), index, 1);
  }
  size_t move_count = 0;
  for (size_t index = 0; index < map_.base_slices.size(); ++index) {
    reassign_copies(index);
    move_count += is_moving(map_, get_base(index));
  }
  const size_t move_limit = std::max(kMinMoveLimit, map_.base_slices.size() / kBaseSlicesPerMove);
  if (move_count > move_limit / 2) return;
  for (size_t index = 0; index < map_.base_slices.size(); ++index) {
    if (start_move(index) && ++move_count == move_limit) return;
  }
}

// Ties are broken by a hash, so that the partners of a shard, and its rebuild, are spread.
std::optional<ShardId> ReplicaPlanner::choose_shard(size_t base_index, int64_t limit_percent,
                                                    const Node* source) const {
  const BaseSlice& base = get_base(base_index);
  const int64_t bytes = space_.estimate_replica_bytes(base_index);
  std::optional<std::tuple<bool, int64_t, double, size_t, ShardId>> best;
  for (const auto& [shard, load] : loads_) {
    const IntegerHash hash;
    const std::tuple rank{load.node.is_draining, load.space.get_excess_bytes(limit_percent, bytes),
                          load.get_utilization(1),
                          hash(hash(hash(base_index + 1) + shard.node) + shard.index), shard};
    if ((best && rank >= *best) || (load.node.is_draining && source != nullptr) ||
        std::ranges::any_of(base.pool_replicas, make_node_predicate(shard.node)) ||
        (is_domain_in_use(map_, base, load.node) &&
         (source == nullptr || source->failure_domain != load.node.failure_domain))) {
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
             get_load(other.shard).node.failure_domain == load.node.failure_domain;
    });
    return std::tuple{is_replaced, load.node.is_draining, get_overflow_bytes(load.space),
                      load.get_utilization(0)};
  };
  const auto is_in_sync = [](const PoolReplica& replica) {
    return replica.state == ReplicaState::kInSync;
  };
  return std::ranges::max(base.pool_replicas | std::views::filter(is_in_sync), {}, get_rank).shard;
}

const ReplicaPlanner::TargetBounds& ReplicaPlanner::get_target_bounds(int64_t limit_percent) {
  const auto [entry, is_new] = target_bounds_.try_emplace(limit_percent);
  TargetBounds& bounds = entry->second;
  if (!is_new) return bounds;
  for (const auto& [shard, load] : loads_) {
    if (load.node.is_draining) continue;
    bounds.min_utilization = std::min(bounds.min_utilization, load.get_utilization(1));
    bounds.max_free_bytes =
        std::max(bounds.max_free_bytes, load.space.get_free_bytes(limit_percent));
  }
  return bounds;
}

std::optional<ShardId> ReplicaPlanner::choose_better_shard(size_t base_index,
                                                           const ShardLoad& source,
                                                           bool lacks_space,
                                                           int64_t limit_percent) {
  if (source.node.is_draining) return choose_shard(base_index, limit_percent, &source.node);
  const int64_t bytes = space_.estimate_replica_bytes(base_index);
  const auto is_better = [&](double target_utilization, int64_t free_bytes) {
    return bytes <= free_bytes &&
           ((lacks_space && bytes != 0) ||
            source.get_utilization(-1) > target_utilization * kMoveThreshold);
  };
  const TargetBounds& bounds = get_target_bounds(limit_percent);
  if (!is_better(bounds.min_utilization, bounds.max_free_bytes)) return std::nullopt;
  const auto target = choose_shard(base_index, limit_percent, &source.node);
  if (!target) return std::nullopt;
  const ShardLoad& load = get_load(*target);
  // An empty replica fits into no free bytes, but the end of its move would drop it from there.
  if (load.space.get_excess_bytes(limit_percent) != 0) return std::nullopt;
  return is_better(load.get_utilization(1), load.space.get_free_bytes(limit_percent))
             ? target
             : std::nullopt;
}

void ReplicaPlanner::reassign_copies(size_t base_index) {
  const BaseSlice& base = get_base(base_index);
  if (count_pool_replicas(base, ReplicaState::kSyncing) == 0 ||
      count_pool_replicas(base, ReplicaState::kInSync) == 0 || has_returning_replica(map_, base)) {
    return;
  }
  for (const PoolReplica& replica : std::vector(base.pool_replicas)) {
    if (replica.state == ReplicaState::kSyncing) reassign_copy(base_index, replica);
  }
}

// Whether the source was resumed, has become emptier than the target, or the target has no space.
bool ReplicaPlanner::is_move_obsolete(const ShardLoad& source, const ShardLoad& target) {
  return !source.node.is_draining &&
         (target.node.is_draining || target.space.get_excess_bytes(kPlannedPercent) != 0 ||
          (get_overflow_bytes(source.space) == 0 &&
           target.get_utilization(0) > source.get_utilization(1) * kMoveThreshold));
}

void ReplicaPlanner::reassign_copy(size_t base_index, const PoolReplica& copy) {
  const BaseSlice& base = get_base(base_index);
  const ShardLoad& load = get_load(copy.shard);
  const auto source =
      is_moving(map_, base) ? std::optional(move_sources_.at(base_index)) : std::nullopt;
  const bool is_obsolete = source && is_move_obsolete(get_load(*source), load);
  const int64_t limit_percent = get_copy_limit_percent(map_, base, copy) - kPlanningMarginPercent;
  const bool lacks_space = load.space.get_excess_bytes(limit_percent, -load.departing_bytes) != 0 &&
                           is_rule_enabled("pool.reassign_oversized_copy");
  const auto target = is_obsolete
                          ? std::nullopt
                          : choose_better_shard(base_index, load, lacks_space,
                                                lacks_space ? limit_percent : kMoveTargetPercent);
  if (!is_obsolete && !target) return;
  record_probe("pool.copy_reassigned");
  space_.add_replicas(copy.shard, base_index, -1);
  std::vector<PoolReplica>& replicas = editor_.edit_pool_placement(base_index).pool_replicas;
  const auto replica = std::ranges::find(replicas, copy);
  if (source || copy.since_epoch == map_.version) {
    replicas.erase(replica);
  } else {
    retain_replica(*replica, map_.version);  // It has the second copy of recent writes.
  }
  if (target) add_replica(base_index, *target, ReplicaState::kSyncing);
  if (is_obsolete && !is_moving(map_, get_base(base_index))) {
    add_departures(*source, base_index, -1);
  }
}

bool ReplicaPlanner::start_move(size_t base_index) {
  const BaseSlice& base = get_base(base_index);
  if (!is_fully_redundant(map_, base) || is_moving(map_, base)) return false;
  const ShardId source = choose_source(base);
  const ShardLoad& load = get_load(source);
  const bool lacks_space = get_overflow_bytes(load.space, -load.departing_bytes) != 0 &&
                           is_rule_enabled("pool.relieve_full_shard");
  const auto target = choose_better_shard(base_index, load, lacks_space, kMoveTargetPercent);
  if (!target) return false;
  if (lacks_space) record_probe("pool.full_shard_relieved");
  add_departures(source, base_index, 1);
  add_replica(base_index, *target, ReplicaState::kSyncing);
  return true;
}

void ReplicaPlanner::add_departures(ShardId source, size_t base_index, int64_t count) {
  ShardLoad& load = get_load(source);
  load.departing_count += count;
  SYMBLOCK_CHECK(load.departing_count >= 0);
  load.departing_bytes += count * space_.estimate_replica_bytes(base_index);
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
  space_.add_replicas(shard, base_index, 1);
}

}  // namespace symblock
