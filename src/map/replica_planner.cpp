#include "map/replica_planner.hpp"

#include <algorithm>
#include <functional>
#include <tuple>

#include "base/hash.hpp"
#include "map/pool_replicas.hpp"

namespace symblock {
namespace {

constexpr size_t kMaxConcurrentMoves = 64;

}  // namespace

ReplicaPlanner::ReplicaPlanner(MapEditor& editor) : editor_(editor), map_(editor.get_map()) {
  for (const Node* node : map_.list_up_nodes(NodeRole::kPool)) {
    for (uint32_t index = 0; index < node->shard_count; ++index) {
      loads_[{node->id, index}].node = node;
    }
  }
  for (const auto& base : map_.base_slices) add_load(*base, 1);
}

void ReplicaPlanner::add_missing_replicas(size_t base_index) {
  const bool is_empty = get_base(base_index).pool_replicas.empty();
  if (!is_empty && count_pool_replicas(get_base(base_index), ReplicaState::kInSync) == 0) return;
  while (count_active_replicas(get_base(base_index)) < kPoolReplicaCount) {
    const auto shard = choose_shard(base_index);
    if (!shard) return;
    add_replica(base_index, *shard, is_empty ? ReplicaState::kInSync : ReplicaState::kSyncing);
  }
}

void ReplicaPlanner::start_moves() {
  size_t move_count = 0;
  for (const auto& base : map_.base_slices) {
    if (count_pool_replicas(*base, ReplicaState::kSyncing) == 0) continue;
    ++move_count;
    if (count_pool_replicas(*base, ReplicaState::kInSync) == kPoolReplicaCount) {
      --get_load(choose_source(*base)).count;
    }
  }
  if (move_count > kMaxConcurrentMoves / 2) return;
  for (size_t index = 0; index < map_.base_slices.size(); ++index) {
    if (start_move(index) && ++move_count == kMaxConcurrentMoves) return;
  }
}

void ReplicaPlanner::drop_surplus_replicas(BaseSlice& base) {
  if (count_pool_replicas(base, ReplicaState::kInSync) < kPoolReplicaCount) return;
  drop_unneeded_retained_replicas(base);
  add_load(base, -1);
  std::erase_if(base.pool_replicas, std::not_fn(is_complete));
  if (base.pool_replicas.size() > kPoolReplicaCount) {
    const ShardId source = choose_source(base);
    std::erase_if(base.pool_replicas, make_node_predicate(source.node));
  }
  add_load(base, 1);
}

// Other nodes of a failed domain may be down and not evicted yet.
void ReplicaPlanner::add_load(const BaseSlice& base, int64_t change) {
  for (const PoolReplica& replica : base.pool_replicas) {
    const auto entry = loads_.find(replica.shard);
    if (is_active(replica) && entry != loads_.end()) entry->second.count += change;
  }
}

// Ties are broken by a hash, so that the partners of a shard, and its rebuild, are spread.
std::optional<ShardId> ReplicaPlanner::choose_shard(size_t base_index) const {
  const BaseSlice& base = get_base(base_index);
  std::optional<std::tuple<int64_t, size_t, ShardId>> best;
  for (const auto& [shard, load] : loads_) {
    const IntegerHash hash;
    const std::tuple rank{load.count, hash(hash(hash(base_index + 1) + shard.node) + shard.index),
                          shard};
    if ((best && rank >= *best) || load.node->is_draining ||
        std::ranges::any_of(base.pool_replicas, make_node_predicate(shard.node)) ||
        is_domain_in_use(map_, base, *load.node)) {
      continue;
    }
    best = rank;
  }
  return best ? std::optional(std::get<ShardId>(*best)) : std::nullopt;
}

ShardId ReplicaPlanner::choose_source(const BaseSlice& base) {
  const auto get_rank = [&](const PoolReplica& replica) {
    if (replica.state != ReplicaState::kInSync) return std::pair{false, INT64_MIN};
    const ShardLoad& load = get_load(replica.shard);
    return std::pair{load.node->is_draining, load.count};
  };
  return std::ranges::max(base.pool_replicas, {}, get_rank).shard;
}

bool ReplicaPlanner::start_move(size_t base_index) {
  const BaseSlice& base = get_base(base_index);
  if (base.pool_replicas.size() != kPoolReplicaCount ||
      count_pool_replicas(base, ReplicaState::kInSync) != kPoolReplicaCount) {
    return false;
  }
  ShardLoad& source = get_load(choose_source(base));
  const auto is_overloaded = [&](int64_t other_count) {
    return source.node->is_draining || source.count > other_count + 2 + source.count / 20;
  };
  if (!min_count_) {
    min_count_ = INT32_MAX;
    for (const auto& [shard, load] : loads_) {
      if (!load.node->is_draining) min_count_ = std::min(*min_count_, load.count);
    }
  }
  if (!is_overloaded(*min_count_)) return false;
  const auto target = choose_shard(base_index);
  if (!target || !is_overloaded(get_load(*target).count)) return false;
  --source.count;
  add_replica(base_index, *target, ReplicaState::kSyncing);
  return true;
}

void ReplicaPlanner::add_replica(size_t base_index, ShardId shard, ReplicaState state) {
  BaseSlice& base = editor_.edit_pool_placement(base_index);
  base.pool_replicas.push_back({.shard = shard, .state = state, .since_epoch = map_.version});
  base.sole_replica_digest.reset();
  drop_unneeded_retained_replicas(base);
  ++get_load(shard).count;
}

}  // namespace symblock
