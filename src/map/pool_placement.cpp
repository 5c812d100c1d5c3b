#include "map/pool_placement.hpp"

#include <algorithm>
#include <cerrno>
#include <functional>
#include <optional>
#include <utility>

#include "base/test_hooks.hpp"
#include "map/drain_transitions.hpp"
#include "map/replica_planner.hpp"
#include "map/replica_verification.hpp"
#include "map/slice_transitions.hpp"
#include "map/snapshot_table.hpp"
#include "map/witnesses.hpp"

namespace symblock {
namespace {

// The sole_replica_digest from a replacement's mark until the sole replica reports its own.
constexpr uint64_t kUnreportedDigest = UINT64_MAX;

std::vector<size_t> list_base_indexes(const ClusterMap& map, NodeId node) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < map.base_slices.size(); ++index) {
    if (std::ranges::any_of(map.base_slices[index]->pool_replicas, make_node_predicate(node))) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

void add_missing_replicas(MapEditor& editor, const std::vector<size_t>& base_indexes) {
  if (base_indexes.empty()) return;
  ReplicaPlanner planner(editor);
  for (const size_t index : base_indexes) planner.add_missing_replicas(index);
}

// Returns the PoolReplica::durable_cut_limit of a replica that is in sync until this version.
MapVersion get_retained_cut_limit(const ClusterMap& map) {
  return map.settings.cluster_version >= kClusterVersion5 ? get_durable_cut_limit(map) : 0;
}

// Returns the version below which the snapshots are unchanged by a merge of all replicas other than
// that of `dropped_node`. The oldest one decides, because it may have an interrupted write that a
// later snapshot has shown as absent. An old copy of a disk may have one of any age.
MapVersion get_surviving_cut_limit(const BaseSlice& base, NodeId dropped_node = 0) {
  std::optional<MapVersion> limit;
  for (const PoolReplica& replica : base.pool_replicas) {
    if (replica.shard.node == dropped_node) continue;
    if (replica.is_rolled_back) return 0;
    if (is_partial(replica)) continue;
    limit = std::min(limit.value_or(replica.durable_cut_limit), replica.durable_cut_limit);
  }
  return limit.value_or(0);
}

// Call it before pool_loss_version changes.
void limit_intact_cuts(BaseSlice& base, MapVersion limit) {
  base.intact_cuts.push_back({base.pool_loss_version + 1, limit});
  for (CutRange& range : base.intact_cuts) range.limit = std::min(range.limit, limit);
  std::erase_if(base.intact_cuts, [](CutRange range) { return range.first >= range.limit; });
}

void record_destroyed_replica(MapEditor& editor, size_t base_index, NodeId node,
                              MapVersion intact_cut_limit) {
  BaseSlice& base = editor.edit_pool_placement(base_index);
  // The other replicas may have the same blocks, which their merge shows.
  const bool is_loss_undecided = base.sole_replica_digest && base.pool_replicas.size() > 1 &&
                                 is_complete(get_node_replica(base, node));
  if (is_data_lost_without(base, node) && !is_loss_undecided) {
    declare_pool_loss(editor, base_index, intact_cut_limit);
  }
  base.destroyed_replica_count = count_destroyed_replicas_with(base, node);
}

void drop_destroyed_replica(MapEditor& editor, size_t base_index, NodeId node,
                            bool may_still_serve) {
  record_destroyed_replica(
      editor, base_index, node,
      get_surviving_cut_limit(*editor.get_map().base_slices[base_index], node));
  BaseSlice& base = editor.edit_pool_placement(base_index);
  base.has_dropped_witness |= may_still_serve && is_trusted(get_node_replica(base, node)) &&
                              editor.get_map().settings.cluster_version >= kClusterVersion5;
  std::erase_if(base.pool_replicas, make_node_predicate(node));
  release_retained_replicas(editor.get_map(), base);
}

std::optional<ReplicaState> get_next_state(const ClusterMap& map, const BaseSlice& base,
                                           ShardId shard) {
  const PoolReplica* replica = find_pool_replica(base, shard);
  if (replica == nullptr || !map.is_node_up(shard.node)) return std::nullopt;
  if (count_pool_replicas(base, ReplicaState::kInSync) == 0) {
    if (replica != find_merging_replica(map, base)) return std::nullopt;
    return ReplicaState::kInSync;
  }
  if (replica->state == ReplicaState::kSyncing) return ReplicaState::kInSync;
  if (!can_rejoin(map, base, *replica)) return std::nullopt;
  return ReplicaState::kSyncing;
}

// Call before `replica`, which has caught up and has `digest`, changes its state.
void check_sole_replica_digest(MapEditor& editor, size_t base_index, const PoolReplica& replica,
                               uint64_t digest) {
  BaseSlice& base = editor.edit_pool_placement(base_index);
  if (!base.sole_replica_digest) return;
  const bool is_merging = &replica == find_merging_replica(editor.get_map(), base);
  if (is_merging &&
      (digest == base.sole_replica_digest || !is_rule_enabled("pool.compare_sole_replica"))) {
    return;
  }
  base.sole_replica_digest.reset();
  if (is_merging && !replica.was_last_in_sync) {
    declare_pool_loss(editor, base_index, get_surviving_cut_limit(base));
  }
  // It now has exactly what a home may have loaded, and no third replica can add to that in a
  // merge.
  if (!is_merging && base.pool_replicas.size() == kMinPoolReplicaCount &&
      is_rule_enabled("pool.withdraw_sole_replica_mark")) {
    --base.destroyed_replica_count;
  }
}

// Only the target of a move shares a failure domain, with its source. Once another replica fails,
// the target is no substitute for it.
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

void set_replica_state(const ClusterMap& map, BaseSlice& base, ShardId shard, ReplicaState state) {
  const std::string& domain = map.find_node(shard.node)->failure_domain;
  for (PoolReplica& replica : base.pool_replicas) {
    replica.was_last_in_sync = false;
    if (replica.shard == shard) {
      replica = {
          .shard = shard,
          .state = state,
          .since_epoch = replica.since_epoch,
          .retained_epoch =
              state == ReplicaState::kInSync || is_partial(replica) ? 0 : replica.retained_epoch,
          .durable_cut_limit = state == ReplicaState::kInSync ? 0 : replica.durable_cut_limit};
    } else if (is_active(replica) && map.find_node(replica.shard.node)->failure_domain == domain) {
      // After a merge, or a move within the domain.
      if (replica.state == ReplicaState::kInSync) {
        replica.durable_cut_limit = get_retained_cut_limit(map);
      }
      retain_replica(replica, map.version);
    }
  }
}

void drop_surplus_replicas(MapEditor& editor, BaseSlice& base) {
  const ClusterMap& map = editor.get_map();
  release_retained_replicas(map, base);
  if (!is_fully_redundant(map, base)) return;
  std::erase_if(base.pool_replicas, std::not_fn(is_complete));
  // A ReplicaPlanner reads every base slice, so only the end of a move constructs one.
  if (base.pool_replicas.size() <= map.settings.pool_replica_count) return;
  const ShardId source = ReplicaPlanner(editor).choose_source(base);
  std::erase_if(base.pool_replicas, make_node_predicate(source.node));
}

// `cut_limit` is the result of get_retained_cut_limit.
void evict_replica(MapEditor& editor, size_t index, NodeId node, MapVersion cut_limit) {
  const MapVersion version = editor.get_map().version;
  BaseSlice& base = editor.edit_pool_placement(index);
  const auto replica = std::ranges::find_if(base.pool_replicas, make_node_predicate(node));
  if (!is_active(*replica)) return;
  const size_t in_sync_count = count_pool_replicas(base, ReplicaState::kInSync);
  if (in_sync_count >= kMinPoolReplicaCount) base.may_use_sole_replica = false;
  if (in_sync_count >= kMaxPoolReplicaCount && is_rule_enabled("pool.keep_three_complete")) {
    base.has_three_complete_replicas = true;
  }
  // A home may now load from the sole replica what its digest does not cover.
  if (!is_complete(*replica) && std::ranges::any_of(base.pool_replicas, is_complete)) {
    base.sole_replica_digest.reset();
  }
  replica->was_last_in_sync = is_complete(*replica) && in_sync_count == 1;
  if (replica->state == ReplicaState::kInSync) replica->durable_cut_limit = cut_limit;
  retain_replica(*replica, version);
  if (replica->since_epoch == version ||
      (!replica->was_last_in_sync && !is_rule_enabled("pool.retain_replica"))) {
    base.pool_replicas.erase(replica);
  }
  cancel_move_within_domain(editor.get_map(), base);
  release_retained_replicas(editor.get_map(), base);
}

// Calls `apply_report` for each of `reports` whose pool epoch is unchanged. Fails unless that
// edits.
Transition make_replica_transition(
    std::vector<ReplicaReport> reports,
    std::function<void(MapEditor&, const ReplicaReport&)> apply_report) {
  return [reports = std::move(reports),
          apply_report = std::move(apply_report)](MapEditor& editor) -> Result<void> {
    const auto& bases = editor.get_map().base_slices;
    const uint64_t edit_count = editor.get_edit_count();
    for (const ReplicaReport& report : reports) {
      if (report.base_index < bases.size() &&
          bases[report.base_index]->pool_epoch == report.pool_epoch) {
        apply_report(editor, report);
      }
    }
    if (editor.get_edit_count() != edit_count) return {};
    return make_error(ESTALE, "the pool epochs of {} base slices have changed", reports.size());
  };
}

}  // namespace

void evict_pool_replicas(MapEditor& editor, NodeId node) {
  evict_pool_replicas(editor, node, list_base_indexes(editor.get_map(), node));
}

void evict_pool_replicas(MapEditor& editor, NodeId node, const std::vector<size_t>& indexes) {
  const MapVersion cut_limit = get_retained_cut_limit(editor.get_map());
  for (const size_t index : indexes) evict_replica(editor, index, node, cut_limit);
  add_missing_replicas(editor, indexes);
}

void retain_pool_replicas(MapEditor& editor, NodeId node) {
  const MapVersion cut_limit = get_retained_cut_limit(editor.get_map());
  for (const size_t index : list_base_indexes(editor.get_map(), node)) {
    evict_replica(editor, index, node, cut_limit);
  }
}

void admit_pool_replicas(MapEditor& editor, NodeId node, bool is_storage_new,
                         bool may_still_serve) {
  const std::vector<size_t> indexes = list_base_indexes(editor.get_map(), node);
  for (const size_t index : indexes) {
    // The new pool epoch voids what the node proposed before, and restarts a merge that awaits it.
    editor.edit_pool_placement(index);
    if (is_storage_new) drop_destroyed_replica(editor, index, node, may_still_serve);
  }
  add_missing_replicas(editor, indexes);
}

// A home and its mirror disagree on which blocks are clean, and so on which ones survive the loss.
// Each home therefore gets a new mirror.
void declare_pool_loss(MapEditor& editor, size_t base_index, MapVersion intact_cut_limit) {
  record_probe("pool.data_lost");
  BaseSlice& base = editor.edit_pool_placement(base_index);
  // A source of the last merge may be an old copy, which nothing can show from here on.
  const bool is_verified = base.merge_sources.empty();
  limit_intact_cuts(
      base, is_verified && is_rule_enabled("pool.keep_intact_snapshots") ? intact_cut_limit : 0);
  base.pool_loss_version = editor.get_map().version;
  base.sole_replica_digest.reset();
  base.merge_sources.clear();
  for (const Slice& current : base.slices) {
    if (!current.may_be_dirty && !current.syncing) continue;
    Slice& slice = editor.edit_slice(current.first_key);
    if (is_rule_enabled("map.retain_mirror_at_pool_loss")) remove_mirrors(slice);
    slice.has_pre_loss_copies = !slice.retained.empty();
  }
}

PoolReplica& edit_pool_replica(MapEditor& editor, size_t base_index, ShardId shard) {
  return *std::ranges::find(editor.edit_pool_placement(base_index).pool_replicas, shard,
                            &PoolReplica::shard);
}

void distrust_pool_replica(MapEditor& editor, size_t base_index, ShardId shard) {
  const PoolReplica* listed = find_pool_replica(*editor.get_map().base_slices[base_index], shard);
  if (listed == nullptr || listed->is_rolled_back) return;
  SYMBLOCK_CHECK(!is_active(*listed));
  record_probe("pool.replica_rolled_back");
  record_destroyed_replica(editor, base_index, shard.node, /*intact_cut_limit=*/0);
  PoolReplica& replica = edit_pool_replica(editor, base_index, shard);
  replica.was_last_in_sync = false;
  replica.is_rolled_back = true;
  replica.unverified.reset();
}

void distrust_pool_replicas(MapEditor& editor, ShardId shard) {
  for (const size_t index : list_base_indexes(editor.get_map(), shard.node)) {
    distrust_pool_replica(editor, index, shard);
  }
}

bool can_distrust_replica(const ClusterMap& map, const BaseSlice& base, ShardId shard) {
  const PoolReplica* replica = find_pool_replica(base, shard);
  if (replica == nullptr || replica->is_rolled_back) return false;
  const size_t own_count = replica->state == ReplicaState::kInSync ? 1 : 0;
  if (count_pool_replicas(base, ReplicaState::kInSync) > own_count) return true;
  const auto is_up = [&](const PoolReplica& other) { return map.is_node_up(other.shard.node); };
  return base.pool_replicas.size() > 1 && std::ranges::all_of(base.pool_replicas, is_up) &&
         !base.sole_replica_digest && !is_data_lost_without(base, shard.node);
}

Transition make_distrust_transition(ShardId shard, uint32_t base_index, MapVersion pool_epoch) {
  const auto apply_report = [shard](MapEditor& editor, const ReplicaReport& report) {
    const ClusterMap& map = editor.get_map();
    if (!can_distrust_replica(map, *map.base_slices[report.base_index], shard)) return;
    evict_replica(editor, report.base_index, shard.node, get_retained_cut_limit(map));
    distrust_pool_replica(editor, report.base_index, shard);
    add_missing_replicas(editor, {report.base_index});
  };
  return make_replica_transition({{base_index, pool_epoch}}, apply_report);
}

Transition make_unwritable_replica_transition(ShardId shard, const ReplicaReport& replica) {
  return make_replica_transition(
      {replica}, [shard](MapEditor& editor, const ReplicaReport& report) {
        const ClusterMap& map = editor.get_map();
        const BaseSlice& base = *map.base_slices[report.base_index];
        const PoolReplica& own = *find_pool_replica(base, shard);
        if (!is_drained_as_full(map.find_node(shard.node)) ||
            !is_rule_enabled("pool.bypass_unwritable_replica")) {
          return;
        }
        const auto can_merge = [&](const PoolReplica& other) {
          return map.is_node_up(other.shard.node) && is_trusted(other) && !is_partial(other) &&
                 !is_drained_as_full(map.find_node(other.shard.node));
        };
        if (is_active(own) &&
            count_pool_replicas(base, ReplicaState::kInSync) >= kMinPoolReplicaCount) {
          evict_pool_replicas(editor, shard.node, {report.base_index});
        } else if (own.was_last_in_sync && base.destroyed_replica_count == 0 &&
                   std::ranges::any_of(base.pool_replicas, can_merge)) {
          edit_pool_replica(editor, report.base_index, shard).was_last_in_sync = false;
        }
      });
}

Result<void> remove_pool_replicas(MapEditor& editor, NodeId node, bool accept_data_loss,
                                  bool may_still_serve) {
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
    return make_error(ENOTEMPTY,
                      "pool node '{}' may hold the only copy of data in {} base slices; start it "
                      "again, or remove it with --accept-data-loss",
                      name, offline_count);
  }
  // Only a rebuild, which reads every block, shows that the remaining replica is intact.
  if (!accept_data_loss) {
    const auto in_sync = std::ranges::find(map.base_slices[indexes.back()]->pool_replicas,
                                           ReplicaState::kInSync, &PoolReplica::state);
    return make_error(ENOTEMPTY,
                      "pool node '{}' is not rebuilt yet, and may hold the only intact copy of "
                      "blocks that are damaged on '{}'; start it again, let other pool nodes "
                      "rebuild its replicas, or remove it with --accept-data-loss",
                      name, map.find_node(in_sync->shard.node)->name);
  }
  if (may_still_serve) {
    if (auto result = check_other_witnesses(map, *map.find_node(node)); !result) return result;
  }
  for (const size_t index : indexes) drop_destroyed_replica(editor, index, node, may_still_serve);
  add_missing_replicas(editor, indexes);
  return {};
}

void plan_pool_replicas(MapEditor& editor) {
  ReplicaPlanner planner(editor);
  for (size_t index = 0; index < editor.get_map().base_slices.size(); ++index) {
    // The nodes of a stopped cluster restart in any order, which must not refill a drained one.
    planner.add_missing_replicas(index, !editor.get_map().settings.is_stopping);
  }
  planner.start_moves();
}

Result<void> set_pool_replica_count(MapEditor& editor, uint32_t count) {
  const ClusterMap& map = editor.get_map();
  if (auto checked = check_pool_replica_count(count); !checked) return checked;
  if (const size_t domain_count = count_target_domains(map, NodeRole::kPool);
      count > map.settings.pool_replica_count && domain_count < count) {
    return make_error(EBUSY,
                      "{} replicas need {} failure domains, and the pool nodes that are up and "
                      "not draining are in {}",
                      count, count, domain_count);
  }
  // The evicted replica would be dropped, and may be the only one whose machine runs.
  const auto is_unconfirmed = [](const auto& base) {
    return base->has_three_complete_replicas &&
           count_pool_replicas(*base, ReplicaState::kInSync) >= kMinPoolReplicaCount;
  };
  if (count < map.settings.pool_replica_count &&
      std::ranges::any_of(map.base_slices, is_unconfirmed)) {
    return make_error(EBUSY,
                      "a pool node was evicted, and the other replicas have not confirmed that "
                      "they run; repeat the command once they are in use or down");
  }
  editor.edit_settings().pool_replica_count = count;
  ReplicaPlanner planner(editor);
  for (size_t index = 0; index < map.base_slices.size(); ++index) {
    planner.choose_excess_replica(index);
    planner.add_missing_replicas(index);
  }
  return {};
}

bool can_confirm_drop(const ClusterMap& map, const BaseSlice& base, ShardId shard) {
  return count_pool_replicas(base, ReplicaState::kInSync) > map.settings.pool_replica_count &&
         find_pool_replica(base, shard) != nullptr && base.pool_replicas.back().shard != shard;
}

Result<void> check_pool_replica_count(uint32_t count) {
  if (count >= kMinPoolReplicaCount && count <= kMaxPoolReplicaCount) return {};
  return make_error(EINVAL, "the number of pool replicas is {}, and must be {} or {}", count,
                    kMinPoolReplicaCount, kMaxPoolReplicaCount);
}

Result<void> check_pool_replicas(const ClusterMap& map) {
  if (auto checked = check_pool_replica_count(map.settings.pool_replica_count); !checked) {
    return checked;
  }
  for (size_t index = 0; index < map.base_slices.size(); ++index) {
    BaseSlice checked;
    for (const PoolReplica& replica : map.base_slices[index]->pool_replicas) {
      const Node* node = map.find_node(replica.shard.node);
      const char* violation = nullptr;
      if (node == nullptr || node->role != NodeRole::kPool) {
        violation = "is not a pool node";
      } else if (std::ranges::any_of(checked.pool_replicas, make_node_predicate(node->id))) {
        violation = "has two replicas";
      } else if (!is_trusted(replica) && (is_active(replica) || is_complete(replica))) {
        violation = "has a rolled-back or outdated replica that is in use";
      } else if (is_active(replica) && !node->is_up) {
        violation = "is down and has a replica that takes writes";
      } else if (is_active(replica) && is_domain_in_use(map, checked, *node) &&
                 (replica.state == ReplicaState::kInSync ||
                  count_pool_replicas(checked, ReplicaState::kInSync) < kMinPoolReplicaCount)) {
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
         base.destroyed_replica_count == 0 && is_rule_enabled("pool.await_replacement");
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
    const bool has_replacement = count_active_replicas(base) > 1;
    // Beside a replacement, a replica has missed writes and may lack the space for them.
    const auto is_catching_up = [&](const PoolReplica& replica) {
      if (is_drained_as_full(map.find_node(replica.shard.node))) return false;
      return has_replacement ? is_returning(map, base, replica) &&
                                   map.find_node(replica.shard.node)->is_restarting
                             : !is_active(replica) && can_rejoin(map, base, replica);
    };
    if (base.pool_epoch != report.pool_epoch ||
        (base.destroyed_replica_count != 0 &&
         !(has_replacement && base.sole_replica_digest && !base.loads_without_replacement)) ||
        count_pool_replicas(base, ReplicaState::kInSync) != 1 ||
        std::ranges::any_of(base.pool_replicas, is_catching_up)) {
      return make_error(ESTALE, "base slice {} has changed or will soon have a second replica",
                        report.base_index);
    }
    record_probe("pool.sole_replica_marked");
    BaseSlice& marked = editor.edit_pool_placement(report.base_index);
    marked.destroyed_replica_count = std::max(marked.destroyed_replica_count, 1U);
    marked.sole_replica_digest =
        has_replacement ? marked.sole_replica_digest.value_or(kUnreportedDigest) : report.digest;
    marked.loads_without_replacement = has_replacement;
    return {};
  };
}

bool can_renew_digest(const BaseSlice& base, ShardId shard) {
  if (!base.sole_replica_digest || count_active_replicas(base) != 1) return false;
  const PoolReplica* replica = find_pool_replica(base, shard);
  return replica != nullptr && replica->state == ReplicaState::kInSync &&
         is_rule_enabled("pool.renew_digest");
}

Transition make_renewed_digest_transition(std::vector<ReplicaReport> sole_replicas) {
  return make_replica_transition(
      std::move(sole_replicas), [](MapEditor& editor, const ReplicaReport& report) {
        record_probe("pool.digest_renewed");
        editor.edit_pool_placement(report.base_index).sole_replica_digest = report.digest;
      });
}

bool needs_digest_check_at_load(const BaseSlice& base) {
  return base.sole_replica_digest && base.loads_without_replacement;
}

Transition make_changed_digest_transition(const ReplicaReport& sole_replica) {
  return make_replica_transition({sole_replica}, [](MapEditor& editor,
                                                    const ReplicaReport& report) {
    std::optional<uint64_t>& digest =
        editor.edit_pool_placement(report.base_index).sole_replica_digest;
    digest = digest == kUnreportedDigest && is_rule_enabled("pool.digest_beside_full_replacement")
                 ? std::optional(report.digest)
                 : std::nullopt;
  });
}

bool needs_digest_before_merge(const BaseSlice& base) {
  return base.sole_replica_digest && count_active_replicas(base) != 0 &&
         std::ranges::none_of(base.pool_replicas, is_complete);
}

bool is_placement_unconfirmed(const BaseSlice& base) {
  return (base.has_three_complete_replicas && is_rule_enabled("pool.confirm_two_replicas")) ||
         (!base.may_use_sole_replica && count_active_replicas(base) == 1 &&
          is_rule_enabled("pool.confirm_sole_replica"));
}

void confirm_pool_placement(MapEditor& editor, size_t base_index) {
  BaseSlice& base = editor.edit_pool_placement(base_index);
  // The replica that was last in sync only needs space then, and nothing is written.
  const bool is_offline = count_pool_replicas(base, ReplicaState::kInSync) == 0;
  if (!base.has_three_complete_replicas || count_active_replicas(base) == 1 || is_offline) {
    base.may_use_sole_replica = true;
  }
  if (!is_offline) allow_two_replicas(editor.get_map(), base);
}

Transition make_confirmation_transition(std::vector<ReplicaReport> replicas) {
  return make_replica_transition(std::move(replicas),
                                 [](MapEditor& editor, const ReplicaReport& report) {
                                   confirm_pool_placement(editor, report.base_index);
                                 });
}

Transition make_move_cancellation_transition(const ReplicaReport& target) {
  return make_replica_transition({target}, [](MapEditor& editor, const ReplicaReport& report) {
    record_probe("pool.full_target_dropped");
    std::erase_if(editor.edit_pool_placement(report.base_index).pool_replicas,
                  std::not_fn(is_complete));
  });
}

bool can_cancel_replacement(const ClusterMap& map, const BaseSlice& base, ShardId shard) {
  const PoolReplica* replica = find_pool_replica(base, shard);
  return replica != nullptr && is_active(*replica) && is_partial(*replica) &&
         is_replacement_optional(map, base) && !base.has_three_complete_replicas;
}

Transition make_replacement_cancellation_transition(ShardId shard,
                                                    std::vector<ReplicaReport> replicas) {
  return make_replica_transition(std::move(replicas), [shard](MapEditor& editor,
                                                              const ReplicaReport& report) {
    const ClusterMap& map = editor.get_map();
    if (!can_cancel_replacement(map, *map.base_slices[report.base_index], shard)) return;
    record_probe("pool.full_replacement_dropped");
    evict_replica(editor, report.base_index, shard.node, get_retained_cut_limit(editor.get_map()));
  });
}

Transition make_pool_loss_transition(RoutingKey key, MapVersion epoch, uint64_t write_map_version) {
  return [=](MapEditor& editor) -> Result<void> {
    const ClusterMap& map = editor.get_map();
    if (map.get_slice(key).epoch != epoch ||
        map.get_base_slice(key).pool_loss_version > write_map_version) {
      return make_error(ESTALE, "the slice of key {:016x} has changed since epoch {}", key, epoch);
    }
    // The replicas are intact, and only that write is incomplete.
    declare_pool_loss(editor, map.get_base_index(key),
                      std::min<uint64_t>(write_map_version, get_retained_cut_limit(map)));
    return {};
  };
}

Transition make_caught_up_transition(ShardId shard, std::vector<ReplicaReport> replicas) {
  const auto advance_replica = [shard](MapEditor& editor, const ReplicaReport& report) {
    const ClusterMap& map = editor.get_map();
    if (can_confirm_drop(map, *map.base_slices[report.base_index], shard)) {
      editor.edit_pool_placement(report.base_index).pool_replicas.pop_back();
      return;
    }
    const auto state = get_next_state(map, *map.base_slices[report.base_index], shard);
    if (!state) return;
    BaseSlice& base = editor.edit_pool_placement(report.base_index);
    if (needs_digest_before_merge(base)) {
      if (std::exchange(base.sole_replica_digest, std::nullopt) != report.digest &&
          is_rule_enabled("pool.compare_sole_replica")) {
        declare_pool_loss(editor, report.base_index, get_surviving_cut_limit(base));
      }
      return;
    }
    check_sole_replica_digest(editor, report.base_index, *find_pool_replica(base, shard),
                              report.digest);
    if (count_pool_replicas(base, ReplicaState::kInSync) == 0) record_merge_sources(map, base);
    set_replica_state(map, base, shard, *state);
    drop_surplus_replicas(editor, base);
  };
  return make_replica_transition(std::move(replicas), advance_replica);
}

}  // namespace symblock
