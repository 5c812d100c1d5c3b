#include <gtest/gtest.h>

#include "map/failure_domains.hpp"
#include "map/map_format.hpp"
#include "map/node_transitions.hpp"
#include "map/pool_space.hpp"
#include "map/shutdown_markers.hpp"
#include "pool_cluster.hpp"

namespace symblock {
namespace {

constexpr uint32_t kBaseSliceCount = 1024;
constexpr uint64_t kTebibyte = uint64_t{1} << 40;

class PoolPlacement : public testing::Test {
 public:
  PoolPlacement() {
    SYMBLOCK_CHECK(store.apply_update(encode_genesis_map(kTestClusterId, kBaseSliceCount).value()));
  }

  void add_node(const std::string& domain, uint64_t shard_capacity = kTebibyte) {
    const NodeId id = store.get_map()->settings.next_node_id;
    const std::string name = fmt::format("pool-{}", id);
    ASSERT_TRUE(commit_transition(store, [&](MapEditor& editor) {
      return admit_node(editor, {.name = name,
                                 .role = NodeRole::kPool,
                                 .failure_domain = domain,
                                 .control_endpoint = {name, 7000},
                                 .shard_count = 2,
                                 .incarnation = 1,
                                 .storage_id = id,
                                 .shard_capacity = shard_capacity,
                                 .max_cluster_version = kMaxClusterVersion});
    }));
  }

  // Returns whether the planner changed anything.
  bool plan_replicas() {
    return commit_transition(store,
                             [](MapEditor& editor) -> Result<void> {
                               plan_pool_replicas(editor);
                               if (editor.get_edit_count() != 0) return {};
                               return make_error(EALREADY, "no edits");
                             })
        .has_value();
  }

  void evict(NodeId id) {
    ASSERT_TRUE(commit_transition(store, [&](MapEditor& editor) {
      evict_node(editor, id);
      return Result<void>();
    }));
  }

  void restart_node(NodeId id, bool has_new_disk) {
    Node node = *store.get_map()->find_node(id);
    ++node.incarnation;
    if (has_new_disk) node.storage_id = ~node.storage_id;
    ASSERT_TRUE(
        commit_transition(store, [&](MapEditor& editor) { return admit_node(editor, node); }));
  }

  // Marks every syncing replica in sync, and returns their number.
  size_t finish_copies() {
    std::map<ShardId, std::vector<ReplicaReport>> replicas;
    size_t count = 0;
    const MapPointer map = store.get_map();
    for (uint32_t index = 0; index < kBaseSliceCount; ++index) {
      for (const PoolReplica& replica : map->base_slices[index]->pool_replicas) {
        if (replica.state != ReplicaState::kSyncing) continue;
        replicas[replica.shard].push_back({index, map->base_slices[index]->pool_epoch});
        ++count;
      }
    }
    for (const auto& [shard, list] : replicas) {
      EXPECT_TRUE(commit_transition(store, make_caught_up_transition(shard, list)));
      EXPECT_FALSE(commit_transition(store, make_caught_up_transition(shard, list)));
    }
    return count;
  }

  [[nodiscard]] std::map<ShardId, int> count_by_shard(ReplicaState state) const {
    std::map<ShardId, int> counts;
    for (const auto& base : store.get_map()->base_slices) {
      for (const PoolReplica& replica : base->pool_replicas) {
        if (replica.state == state) ++counts[replica.shard];
      }
    }
    return counts;
  }

  void expect_even_spread(size_t shard_count, int tolerance) const {
    const auto counts = count_by_shard(ReplicaState::kInSync);
    EXPECT_EQ(counts.size(), shard_count);
    for (const auto& [shard, count] : counts) {
      EXPECT_NEAR(count, 2.0 * kBaseSliceCount / shard_count, tolerance);
    }
  }

  // Each shard of `id` reports that its replicas fill `percent` of its capacity.
  void report_usage(NodeId id, uint64_t percent) {
    for (const auto& [shard, count] : count_by_shard(ReplicaState::kInSync)) {
      if (shard.node != id) continue;
      const uint64_t bytes = kTebibyte / 100 * percent;
      const PoolUsage usage{
          .capacity_bytes = kTebibyte, .used_bytes = bytes, .mean_replica_bytes = bytes / count};
      ASSERT_TRUE(commit_transition(store, make_usage_transition(shard, usage)));
    }
  }

  [[nodiscard]] Result<void> set_replica_count(uint32_t count) {
    return commit_transition(
        store, [=](MapEditor& editor) { return set_pool_replica_count(editor, count); });
  }

  MapStore store;
};

TEST(ReplicatedCapacity, IsLimitedByTheLargestDomains) {
  const DomainCapacities capacities{{"a", 100}, {"b", 100}, {"c", 10}, {"d", 20}};
  EXPECT_EQ(compute_replicated_capacity(capacities, 2), 115);
  EXPECT_EQ(compute_replicated_capacity(capacities, 3), 30);
  EXPECT_EQ(compute_replicated_capacity({{"a", 100}, {"b", 100}}, 3), 0);
}

// The end of such a move would drop its target, and the planner would repeat it indefinitely.
TEST_F(PoolPlacement, EmptyReplicasDoNotMoveToAFullShard) {
  for (const char* domain : {"a", "b", "c"}) add_node(domain);
  plan_replicas();
  const NodeId full_node = store.get_map()->find_node("pool-3")->id;
  for (int round_index = 0; round_index < 4; ++round_index) {
    report_usage(full_node, 150);
    plan_replicas();
    for (const auto& [shard, count] : count_by_shard(ReplicaState::kSyncing)) {
      EXPECT_NE(shard.node, full_node) << count << " replicas in round " << round_index;
    }
    EXPECT_GT(finish_copies(), 0);
  }
}

// A cancellation must return the departure to the shard that it was counted for. Another one would
// seem to gain a replica, and start a move that the next plan cancels.
TEST_F(PoolPlacement, CancelledMovesDoNotRestart) {
  for (const char* domain : {"a", "b", "c"}) add_node(domain);
  plan_replicas();
  for (const NodeId id : {1, 2, 3}) report_usage(id, 99);
  add_node("d");
  ASSERT_TRUE(plan_replicas());
  ASSERT_FALSE(count_by_shard(ReplicaState::kSyncing).empty());
  ASSERT_TRUE(commit_transition(store, [](MapEditor& editor) {
    Node node = *editor.get_map().find_node("pool-4");
    node.is_draining = true;
    editor.put_node(node);
    return Result<void>();
  }));
  EXPECT_TRUE(plan_replicas());
  EXPECT_TRUE(count_by_shard(ReplicaState::kSyncing).empty());
  EXPECT_FALSE(plan_replicas());
}

TEST_F(PoolPlacement, UsableBytesExcludeTheLargestDomainAlsoWhileItIsDown) {
  for (const char* domain : {"a", "a", "b", "c", "d"}) add_node(domain);
  plan_replicas();
  const uint64_t usable_bytes = estimate_usable_bytes(*store.get_map());
  EXPECT_NEAR(usable_bytes, 3 * kTebibyte * 0.93 * 33 / 35, 0.01 * kTebibyte);
  evict(1);
  EXPECT_EQ(estimate_usable_bytes(*store.get_map()), usable_bytes);
}

TEST_F(PoolPlacement, UsableBytesOfTwoDomainsExcludeTheLargestMachine) {
  for (const char* domain : {"a", "b"}) add_node(domain);
  EXPECT_FALSE(reserves_rebuild_space(*store.get_map()));
  for (const char* domain : {"a", "b"}) add_node(domain);
  EXPECT_TRUE(reserves_rebuild_space(*store.get_map()));
  EXPECT_NEAR(estimate_usable_bytes(*store.get_map()), 2 * kTebibyte * 0.93 * 33 / 35,
              0.01 * kTebibyte);
}

TEST_F(PoolPlacement, OnlyAThirdReplacementIsCancelled) {
  for (const char* domain : {"a", "b", "c", "d"}) add_node(domain);
  ASSERT_TRUE(set_replica_count(3));
  const auto get_base = [&] { return *store.get_map()->base_slices[0]; };
  const auto get_report = [&] { return ReplicaReport{0, get_base().pool_epoch}; };
  const auto cancel_last_replica = [&] {
    return commit_transition(store, make_replacement_cancellation_transition(
                                        get_base().pool_replicas.back().shard, {get_report()}));
  };
  EXPECT_FALSE(cancel_last_replica());
  evict(get_base().pool_replicas[0].shard.node);
  EXPECT_FALSE(cancel_last_replica());
  ASSERT_TRUE(commit_transition(store, make_confirmation_transition({get_report()})));
  EXPECT_TRUE(cancel_last_replica());
  // The outdated replica stays.
  EXPECT_EQ(get_base().pool_replicas.size(), 3);
  EXPECT_EQ(count_active_replicas(get_base()), 2);
  evict(get_base().pool_replicas[1].shard.node);
  ASSERT_EQ(get_base().pool_replicas.back().state, ReplicaState::kSyncing);
  EXPECT_FALSE(cancel_last_replica());
}

TEST_F(PoolPlacement, RebuildIsBlockedByTheSpaceThatTheSurvivorsLack) {
  for (const char* domain : {"a", "b", "c", "d"}) add_node(domain);
  plan_replicas();
  for (NodeId id = 1; id <= 4; ++id) report_usage(id, 76);
  EXPECT_EQ(SpaceForecast(*store.get_map()).count_blocked_bytes(), 0);
  evict(1);
  EXPECT_NEAR(SpaceForecast(*store.get_map()).count_blocked_bytes(),
              (8 * 0.76 - 6 * 0.95) * kTebibyte, 0.02 * kTebibyte);
  EXPECT_FALSE(plan_replicas());
  add_node("e");
  EXPECT_TRUE(plan_replicas());
  EXPECT_EQ(SpaceForecast(*store.get_map()).count_blocked_bytes(), 0);
}

TEST_F(PoolPlacement, FullShardPassesReplicasToShardsWithSpace) {
  for (const char* domain : {"a", "b", "c", "d"}) add_node(domain);
  plan_replicas();
  for (NodeId id = 1; id <= 4; ++id) report_usage(id, id == 1 ? 104 : 70);
  for (int round = 0; round < 10 && plan_replicas(); ++round) finish_copies();
  EXPECT_FALSE(plan_replicas());
  const SpaceForecast forecast(*store.get_map());
  for (const auto& [id, shard] : forecast.get_shards()) {
    EXPECT_EQ(shard.get_excess_bytes(100), 0);
  }
}

TEST_F(PoolPlacement, ThreeReplicasNeedThreeDomains) {
  for (const char* domain : {"a", "a", "b"}) add_node(domain);
  plan_replicas();
  EXPECT_EQ(set_replica_count(3).error().code, EBUSY);
  add_node("c");
  EXPECT_EQ(set_replica_count(1).error().code, EINVAL);
  EXPECT_EQ(set_replica_count(4).error().code, EINVAL);
  ASSERT_TRUE(set_replica_count(3));
  EXPECT_EQ(finish_copies(), kBaseSliceCount);
  EXPECT_TRUE(check_pool_replicas(*store.get_map()));
}

TEST_F(PoolPlacement, CountIsNotLoweredBeforeAnEvictionIsConfirmed) {
  for (const char* domain : {"a", "b", "c"}) add_node(domain);
  ASSERT_TRUE(set_replica_count(3));
  restart_node(1, false);
  const Result<void> result = set_replica_count(2);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, EBUSY);
  std::vector<ReplicaReport> reports;
  reports.reserve(kBaseSliceCount);
  for (uint32_t index = 0; index < kBaseSliceCount; ++index) {
    reports.push_back({index, store.get_map()->base_slices[index]->pool_epoch});
  }
  ASSERT_TRUE(commit_transition(store, make_confirmation_transition(reports)));
  EXPECT_TRUE(set_replica_count(2));
}

// After a power failure, the replica that was last in sync may need the space of kept versions.
TEST_F(PoolPlacement, MarkOfAnOfflineSoleReplicaKeepsThreeComplete) {
  for (const char* domain : {"a", "b", "c", "d"}) add_node(domain);
  ASSERT_TRUE(set_replica_count(3));
  const auto get_base = [&] { return store.get_map()->base_slices[0]; };
  const auto get_node_id = [&](size_t index) {
    return get_base()->pool_replicas.at(index).shard.node;
  };
  for (const size_t index : {0, 1, 2}) restart_node(get_node_id(index), false);
  ASSERT_TRUE(get_base()->pool_replicas[2].was_last_in_sync);
  ASSERT_TRUE(get_base()->pool_replicas[2].unverified);
  ASSERT_TRUE(
      commit_transition(store, make_confirmation_transition({{0, get_base()->pool_epoch}})));
  EXPECT_TRUE(get_base()->may_use_sole_replica);
  evict(get_node_id(3));
  EXPECT_TRUE(can_merge_without_down_nodes(*store.get_map(), *get_base()));
  restart_node(get_node_id(3), false);
  evict(get_node_id(2));
  EXPECT_FALSE(can_merge_without_down_nodes(*store.get_map(), *get_base()));
}

TEST_F(PoolPlacement, TwoDomainsHaveUsableBytesWithATargetOfThree) {
  for (const char* domain : {"a", "b"}) add_node(domain);
  const uint64_t usable_bytes = estimate_usable_bytes(*store.get_map());
  ClusterMap map = *store.get_map();
  map.settings.pool_replica_count = 3;
  EXPECT_NEAR(estimate_usable_bytes(map), usable_bytes, 0.01 * kTebibyte);
}

TEST_F(PoolPlacement, DestroyedReplacementOfThreeCompleteReplicasDoesNotCount) {
  for (const char* domain : {"a", "b", "c", "d"}) add_node(domain);
  ASSERT_TRUE(set_replica_count(3));
  const auto get_node_id = [&](size_t index) {
    return store.get_map()->base_slices[0]->pool_replicas.at(index).shard.node;
  };
  evict(get_node_id(0));
  for (const size_t index : {3, 1, 1}) restart_node(get_node_id(index), true);
  EXPECT_EQ(store.get_map()->base_slices[0]->pool_loss_version, 0);
  restart_node(get_node_id(0), true);
  EXPECT_NE(store.get_map()->base_slices[0]->pool_loss_version, 0);
}

// A shutdown may have destaged to the two remaining replicas without their confirmation.
TEST_F(PoolPlacement, AcceptedShutdownMarkerOutdatesTheEvictedReplica) {
  for (const char* domain : {"a", "b", "c"}) add_node(domain);
  ASSERT_TRUE(set_replica_count(3));
  evict(store.get_map()->base_slices[0]->pool_replicas[0].shard.node);
  ASSERT_TRUE(commit_transition(store, [](MapEditor& editor) {
    editor.edit_slice(0).may_be_dirty = true;
    return Result<void>();
  }));
  const MapPointer map = store.get_map();
  ASSERT_TRUE(map->base_slices[0]->has_three_complete_replicas);
  const auto get_markers = [](uint32_t) {
    return ShutdownMarkers{
        {.first_key = 0, .last_key = UINT64_MAX, .version = 1, .replica_count = 2}};
  };
  const ShardId shard = map->base_slices[0]->pool_replicas[1].shard;
  ASSERT_TRUE(commit_transition(store, plan_marker_report(*map, nullptr, shard, get_markers)));
  EXPECT_FALSE(store.get_map()->base_slices[0]->has_three_complete_replicas);
  EXPECT_TRUE(store.get_map()->base_slices[0]->pool_replicas[0].is_outdated);
}

TEST_F(PoolPlacement, SpreadsReplicasOverShardsAndFailureDomains) {
  for (const char* domain : {"a", "a", "b", "b", "c", "c"}) add_node(domain);
  EXPECT_TRUE(plan_replicas());
  expect_even_spread(12, 2);
  EXPECT_FALSE(plan_replicas());
}

TEST_F(PoolPlacement, EvictionNamesReplacementsOnAllSurvivorsAtOnce) {
  for (const char* domain : {"a", "b", "c", "d"}) add_node(domain);
  plan_replicas();
  evict(1);
  EXPECT_EQ(count_by_shard(ReplicaState::kSyncing).size(), 6);
  EXPECT_EQ(count_by_shard(ReplicaState::kRetained).size(), 2);
  EXPECT_NEAR(finish_copies(), 2 * kBaseSliceCount / 4.0, 2);
  EXPECT_TRUE(count_by_shard(ReplicaState::kRetained).empty());
  expect_even_spread(6, 10);
}

TEST_F(PoolPlacement, NewNodeGetsItsShareWithFewMoves) {
  for (const char* domain : {"a", "b", "c"}) add_node(domain);
  plan_replicas();
  add_node("d");
  size_t move_count = 0;
  while (plan_replicas() && move_count < kBaseSliceCount) move_count += finish_copies();
  EXPECT_LE(move_count, 2 * kBaseSliceCount / 4);
  expect_even_spread(8, 16);
}

TEST_F(PoolPlacement, ReplicasFollowCapacityAlsoWithinAFailureDomain) {
  add_node("a");
  add_node("b", 4 * kTebibyte);
  plan_replicas();
  add_node("a", 3 * kTebibyte);
  size_t move_count = 0;
  while (plan_replicas() && move_count < kBaseSliceCount) move_count += finish_copies();
  EXPECT_LE(move_count, kBaseSliceCount * 3 / 4);
  const auto counts = count_by_shard(ReplicaState::kInSync);
  EXPECT_EQ(counts.size(), 6);
  for (const auto& [shard, count] : counts) {
    const auto size =
        static_cast<int>(store.get_map()->find_node(shard.node)->shard_capacity / kTebibyte);
    EXPECT_NEAR(count, size * 128, 6);
  }
}

TEST_F(PoolPlacement, MoveWithinAFailureDomainEndsWithTheOtherDomainsReplica) {
  for (const char* domain : {"a", "b"}) add_node(domain);
  plan_replicas();
  add_node("a");
  plan_replicas();
  EXPECT_FALSE(count_by_shard(ReplicaState::kSyncing).empty());
  evict(2);
  EXPECT_TRUE(count_by_shard(ReplicaState::kSyncing).empty());
}

TEST_F(PoolPlacement, NewDiskTakesOverTheUnfinishedReplacements) {
  for (const char* domain : {"a", "b", "c"}) add_node(domain);
  plan_replicas();
  evict(3);
  restart_node(3, true);
  plan_replicas();
  EXPECT_FALSE(plan_replicas());
  finish_copies();
  expect_even_spread(6, 10);
}

TEST_F(PoolPlacement, ReturnedReplicaDisplacesItsReplacementFromTheFailureDomain) {
  for (const char* domain : {"a", "a", "b", "b"}) add_node(domain);
  plan_replicas();
  const auto get_base = [&] { return *store.get_map()->base_slices[0]; };
  const ShardId shard = get_base().pool_replicas.front().shard;
  restart_node(shard.node, false);
  const ShardId replacement = get_base().pool_replicas.back().shard;
  EXPECT_FALSE(plan_replicas());
  const auto try_advance = [&](ShardId reporter) {
    return commit_transition(store,
                             make_caught_up_transition(reporter, {{0, get_base().pool_epoch}}));
  };
  EXPECT_TRUE(try_advance(shard));
  EXPECT_FALSE(try_advance(replacement));
  EXPECT_TRUE(try_advance(shard));
  EXPECT_TRUE(are_all_replicas_in_sync(get_base()));
}

TEST_F(PoolPlacement, DrainedNodeTakesReplicasThatNoOtherCan) {
  for (const char* domain : {"a", "b", "c"}) add_node(domain);
  ASSERT_TRUE(commit_transition(
      store, [](MapEditor& editor) { return set_node_draining(editor, "pool-3", true); }));
  plan_replicas();
  expect_even_spread(4, 2);
  evict(1);
  plan_replicas();
  EXPECT_EQ(finish_copies(), kBaseSliceCount);
}

TEST_F(PoolPlacement, RemovingTheLastCopyNeedsTheOperatorsConsent) {
  for (const char* domain : {"a", "b"}) add_node(domain);
  plan_replicas();
  const auto remove = [&](const char* name, bool accept_data_loss, bool is_powered_off = false) {
    return commit_transition(store, [&](MapEditor& editor) {
      return remove_node(editor, name, accept_data_loss, is_powered_off);
    });
  };
  evict(1);
  evict(2);
  EXPECT_FALSE(remove("pool-1", false));
  EXPECT_TRUE(remove("pool-1", true));
  EXPECT_EQ(remove("pool-2", false).error().code, ENOTEMPTY);
  EXPECT_EQ(store.get_map()->base_slices[0]->pool_loss_version, 0);
  EXPECT_EQ(remove("pool-2", true).error().code, EHOSTUNREACH);
  EXPECT_TRUE(remove("pool-2", true, true));
  EXPECT_EQ(store.get_map()->base_slices[0]->pool_loss_version, store.get_map()->version);
}

}  // namespace
}  // namespace symblock
