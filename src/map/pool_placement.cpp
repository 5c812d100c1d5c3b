#include "map/pool_placement.hpp"

#include <algorithm>
#include <cerrno>
#include <functional>
#include <optional>

#include "base/test_hooks.hpp"
#include "map/replica_planner.hpp"
#include "map/slice_transitions.hpp"

namespace symblock {
namespace {

std::vector<size_t> list_base_indexes(const ClusterMap& map, NodeId node) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < map.base_slices.size(); ++index) {
    if (std::ranges::any_of(map.base_slices[index]->pool_replicas, make_node_predicate(node))) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

const PoolReplica& get_node_replica(const BaseSlice& base, NodeId node) {
  return *std::ranges::find_if(base.pool_replicas, make_node_predicate(node));
}

uint32_t count_destroyed_replicas_with(const BaseSlice& base, NodeId node) {
  return base.destroyed_replica_count + (get_node_replica(base, node).is_rolled_back ? 0 : 1);
}

// Every acknowledged write is on two listed replicas, so one destroyed disk loses nothing.
bool is_data_lost_without(const BaseSlice& base, NodeId node) {
  return count_destroyed_replicas_with(base, node) >= kPoolReplicaCount &&
         std::ranges::none_of(base.pool_replicas, [&](const PoolReplica& replica) {
           return replica.shard.node != node && is_complete(replica);
         });
}

void add_missing_replicas(MapEditor& editor, const std::vector<size_t>& base_indexes) {
  if (base_indexes.empty()) return;
  ReplicaPlanner planner(editor);
  for (const size_t index : base_indexes) planner.add_missing_replicas(index);
}

// A home and its mirror disagree on which blocks are clean, and so on which ones survive the loss.
// Each home therefore gets a new mirror.
void declare_pool_loss(MapEditor& editor, size_t base_index) {
  record_probe("pool.data_lost");
  BaseSlice& base = editor.edit_pool_placement(base_index);
  base.pool_loss_version = editor.get_map().version;
  base.sole_replica_digest.reset();
  for (const Slice& current : base.slices) {
    if (!current.may_be_dirty && !current.syncing) continue;
    Slice& slice = editor.edit_slice(current.first_key);
    if (is_rule_enabled("map.retain_mirror_at_pool_loss")) remove_mirrors(slice);
    slice.has_pre_loss_copies = !slice.retained.empty();
  }
}

void record_destroyed_replica(MapEditor& editor, size_t base_index, NodeId node) {
  BaseSlice& base = editor.edit_pool_placement(base_index);
  // The other replicas may have the same blocks, which their merge shows.
  const bool is_loss_undecided = base.sole_replica_digest && base.pool_replicas.size() > 1 &&
                                 is_complete(get_node_replica(base, node));
  if (is_data_lost_without(base, node) && !is_loss_undecided) declare_pool_loss(editor, base_index);
  base.destroyed_replica_count = count_destroyed_replicas_with(base, node);
}

void drop_destroyed_replica(MapEditor& editor, size_t base_index, NodeId node) {
  record_destroyed_replica(editor, base_index, node);
  std::erase_if(editor.edit_pool_placement(base_index).pool_replicas, make_node_predicate(node));
}

std::optional<ReplicaState> get_next_state(const ClusterMap& map, const BaseSlice& base,
                                           ShardId shard) {
  const PoolReplica* replica = find_pool_replica(base, shard);
  if (replica == nullptr || !map.is_node_up(shard.node)) return std::nullopt;
  if (count_pool_replicas(base, ReplicaState::kInSync) == 0) {
    if (replica != find_merging_replica(base)) return std::nullopt;
    return ReplicaState::kInSync;
  }
  if (replica->state == ReplicaState::kSyncing) return ReplicaState::kInSync;
  if (is_domain_in_use(map, base, *map.find_node(shard.node))) return std::nullopt;
  return ReplicaState::kSyncing;
}

// Call before `replica`, which has caught up and has `digest`, changes its state.
void check_sole_replica_digest(MapEditor& editor, size_t base_index, const PoolReplica& replica,
                               uint64_t digest) {
  BaseSlice& base = editor.edit_pool_placement(base_index);
  if (!base.sole_replica_digest) return;
  const bool is_merging = &replica == find_merging_replica(base);
  if (is_merging &&
      (digest == base.sole_replica_digest || !is_rule_enabled("pool.compare_sole_replica"))) {
    return;
  }
  base.sole_replica_digest.reset();
  if (is_merging && !replica.was_last_in_sync) declare_pool_loss(editor, base_index);
}

// Only the target of a move shares a failure domain, with its source. Without the third replica,
// both copies of a write would be in that domain.
void cancel_move_within_domain(const ClusterMap& map, BaseSlice& base) {
  const auto target = std::ranges::find_if(base.pool_replicas, [&](const PoolReplica& replica) {
    return replica.state == ReplicaState::kSyncing &&
           std::ranges::any_of(base.pool_replicas, [&](const PoolReplica& source) {
             return source.state == ReplicaState::kInSync &&
                    map.find_node(source.shard.node)->failure_domain ==
                        map.find_node(replica.shard.node)->failure_domain;
           });
  });
  if (target == base.pool_replicas.end()) return;
  record_probe("pool.move_cancelled");
  base.pool_replicas.erase(target);
}

void retain_replica(PoolReplica& replica, MapVersion version) {
  replica.state = ReplicaState::kRetained;
  replica.retained_epoch = version;
}

void set_replica_state(const ClusterMap& map, BaseSlice& base, ShardId shard, ReplicaState state) {
  const std::string& domain = map.find_node(shard.node)->failure_domain;
  for (PoolReplica& replica : base.pool_replicas) {
    if (replica.shard == shard) {
      replica = {.shard = shard, .state = state, .since_epoch = replica.since_epoch};
    } else if (is_active(replica) && map.find_node(replica.shard.node)->failure_domain == domain) {
      retain_replica(replica, map.version);  // After a merge, or a move within the domain.
    }
  }
}

void drop_surplus_replicas(MapEditor& editor, BaseSlice& base) {
  if (count_pool_replicas(base, ReplicaState::kInSync) < kPoolReplicaCount) return;
  drop_unneeded_retained_replicas(base);
  std::erase_if(base.pool_replicas, std::not_fn(is_complete));
  // A ReplicaPlanner reads every base slice, so only the end of a move constructs one.
  if (base.pool_replicas.size() <= kPoolReplicaCount) return;
  const ShardId source = ReplicaPlanner(editor).choose_source(base);
  std::erase_if(base.pool_replicas, make_node_predicate(source.node));
}

}  // namespace

void evict_pool_replicas(MapEditor& editor, NodeId node) {
  const MapVersion version = editor.get_map().version;
  const std::vector<size_t> indexes = list_base_indexes(editor.get_map(), node);
  for (const size_t index : indexes) {
    BaseSlice& base = editor.edit_pool_placement(index);
    const auto replica = std::ranges::find_if(base.pool_replicas, make_node_predicate(node));
    if (!is_active(*replica)) continue;
    replica->was_last_in_sync =
        is_complete(*replica) && count_pool_replicas(base, ReplicaState::kInSync) == 1;
    retain_replica(*replica, version);
    if (replica->since_epoch == version ||
        (!replica->was_last_in_sync && !is_rule_enabled("pool.retain_replica"))) {
      base.pool_replicas.erase(replica);
    }
    cancel_move_within_domain(editor.get_map(), base);
    drop_unneeded_retained_replicas(base);
  }
  add_missing_replicas(editor, indexes);
}

void admit_pool_replicas(MapEditor& editor, NodeId node, bool is_storage_new) {
  const std::vector<size_t> indexes = list_base_indexes(editor.get_map(), node);
  for (const size_t index : indexes) {
    // The new pool epoch voids what the node proposed before, and restarts a merge that awaits it.
    editor.edit_pool_placement(index);
    if (is_storage_new) drop_destroyed_replica(editor, index, node);
  }
  add_missing_replicas(editor, indexes);
}

void distrust_pool_replicas(MapEditor& editor, ShardId shard) {
  for (const size_t index : list_base_indexes(editor.get_map(), shard.node)) {
    const PoolReplica* listed = find_pool_replica(*editor.get_map().base_slices[index], shard);
    if (listed == nullptr || listed->is_rolled_back) continue;
    SYMBLOCK_CHECK(!is_active(*listed));
    record_probe("pool.replica_rolled_back");
    record_destroyed_replica(editor, index, shard.node);
    PoolReplica& replica = *std::ranges::find(editor.edit_pool_placement(index).pool_replicas,
                                              shard, &PoolReplica::shard);
    replica.was_last_in_sync = false;
    replica.is_rolled_back = true;
  }
}

Result<void> remove_pool_replicas(MapEditor& editor, NodeId node, bool accept_data_loss) {
  const ClusterMap& map = editor.get_map();
  const std::vector<size_t> indexes = list_base_indexes(map, node);
  if (indexes.empty()) return {};
  const std::string& name = map.find_node(node)->name;
  if (map.is_node_up(node)) {
    return make_error(EBUSY, "pool node '{}' holds {} replicas; drain it first", name,
                      indexes.size());
  }
  // Only an in-sync replica is evidence of another copy. A retained one may be old or destroyed.
  const auto offline_count = std::ranges::count_if(indexes, [&](size_t index) {
    return count_pool_replicas(*map.base_slices[index], ReplicaState::kInSync) == 0;
  });
  if (offline_count != 0 && !accept_data_loss) {
    return make_error(EBUSY,
                      "pool node '{}' may hold the only copy of data in {} base slices; start it "
                      "again, or remove it with --accept-data-loss",
                      name, offline_count);
  }
  for (const size_t index : indexes) drop_destroyed_replica(editor, index, node);
  add_missing_replicas(editor, indexes);
  return {};
}

void plan_pool_replicas(MapEditor& editor) {
  ReplicaPlanner planner(editor);
  for (size_t index = 0; index < editor.get_map().base_slices.size(); ++index) {
    planner.add_missing_replicas(index);
  }
  planner.start_moves();
}

Result<void> check_pool_replicas(const ClusterMap& map) {
  for (size_t index = 0; index < map.base_slices.size(); ++index) {
    BaseSlice checked;
    for (const PoolReplica& replica : map.base_slices[index]->pool_replicas) {
      const Node* node = map.find_node(replica.shard.node);
      const char* violation = nullptr;
      if (node == nullptr || node->role != NodeRole::kPool) {
        violation = "is not a pool node";
      } else if (std::ranges::any_of(checked.pool_replicas, make_node_predicate(node->id))) {
        violation = "has two replicas";
      } else if (replica.is_rolled_back && (is_active(replica) || is_complete(replica))) {
        violation = "has a rolled-back replica that is in use";
      } else if (is_active(replica) && !node->is_up) {
        violation = "is down and has a replica that takes writes";
      } else if (is_active(replica) && is_domain_in_use(map, checked, *node) &&
                 (replica.state == ReplicaState::kInSync ||
                  count_pool_replicas(checked, ReplicaState::kInSync) < kPoolReplicaCount)) {
        violation = "shares a failure domain with another replica";
      }
      if (violation != nullptr) {
        return make_error(EINVAL, "base slice {}: node {} {}", index, replica.shard.node,
                          violation);
      }
      checked.pool_replicas.push_back(replica);
    }
  }
  return {};
}

bool is_awaiting_replacement(const BaseSlice& base) {
  return count_pool_replicas(base, ReplicaState::kInSync) == 1 &&
         count_pool_replicas(base, ReplicaState::kSyncing) != 0 &&
         count_pool_replicas(base, ReplicaState::kRetained) != 0 &&
         is_rule_enabled("pool.await_replacement");
}

bool needs_sole_replica_mark(const BaseSlice& base) {
  return count_active_replicas(base) == 1 &&
         count_pool_replicas(base, ReplicaState::kInSync) == 1 &&
         base.destroyed_replica_count == 0 && is_rule_enabled("pool.mark_sole_replica");
}

Transition make_sole_replica_transition(const ReplicaReport& report) {
  return [report](MapEditor& editor) -> Result<void> {
    const ClusterMap& map = editor.get_map();
    const BaseSlice& base = *map.base_slices[report.base_index];
    const auto is_catching_up = [&](const PoolReplica& replica) {
      const Node& node = *map.find_node(replica.shard.node);
      return node.is_up && !is_domain_in_use(map, base, node);
    };
    if (base.pool_epoch != report.pool_epoch ||
        std::ranges::any_of(base.pool_replicas, is_catching_up)) {
      return make_error(ESTALE, "base slice {} has changed or will soon have a second replica",
                        report.base_index);
    }
    record_probe("pool.sole_replica_marked");
    BaseSlice& marked = editor.edit_pool_placement(report.base_index);
    marked.destroyed_replica_count = 1;
    marked.sole_replica_digest = report.digest;
    return {};
  };
}

Transition make_pool_loss_transition(RoutingKey key, MapVersion epoch, uint64_t write_map_version) {
  return [=](MapEditor& editor) -> Result<void> {
    const ClusterMap& map = editor.get_map();
    if (map.get_slice(key).epoch != epoch ||
        map.get_base_slice(key).pool_loss_version > write_map_version) {
      return make_error(ESTALE, "the slice of key {:016x} has changed since epoch {}", key, epoch);
    }
    declare_pool_loss(editor, map.get_base_index(key));
    return {};
  };
}

Transition make_caught_up_transition(ShardId shard, std::vector<ReplicaReport> replicas) {
  return [shard, replicas = std::move(replicas)](MapEditor& editor) -> Result<void> {
    const ClusterMap& map = editor.get_map();
    bool has_edited = false;
    for (const auto& [index, pool_epoch, digest] : replicas) {
      if (index >= map.base_slices.size() || map.base_slices[index]->pool_epoch != pool_epoch)
        continue;
      const auto state = get_next_state(map, *map.base_slices[index], shard);
      if (!state) continue;
      BaseSlice& base = editor.edit_pool_placement(index);
      check_sole_replica_digest(editor, index, *find_pool_replica(base, shard), digest);
      set_replica_state(map, base, shard, *state);
      drop_surplus_replicas(editor, base);
      has_edited = true;
    }
    if (has_edited) return {};
    return make_error(ESTALE, "the pool epochs of {} base slices have changed", replicas.size());
  };
}

}  // namespace symblock
