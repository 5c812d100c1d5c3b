#include <random>

#include "map/map_health.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

// Slice 0 has its home on "c1" and its mirror on "c2".
class SliceTransitionTest : public testing::Test, public MapBuilder {
 protected:
  SliceTransitionTest() {
    admit_cluster(2);
    converge();
  }

  [[nodiscard]] Slice get_slice() const { return get_map().get_slice(0); }

  int report(const std::string& name, WriteVersion shared_version) {
    const Node node = get_node(name);
    return run_transition(
        make_retained_report_transition(0, {node.id, 0}, node.incarnation, shared_version));
  }

  // Returns what a replica of slice 0 proposes if it has `markers`.
  [[nodiscard]] Transition plan_report(const ShutdownMarkers& markers) const {
    const auto& replicas = get_map().base_slices[0]->pool_replicas;
    const auto replica = std::ranges::find(replicas, ReplicaState::kInSync, &PoolReplica::state);
    return plan_marker_report(get_map(), nullptr, replica->shard,
                              [&](uint32_t) { return markers; });
  }

  int remove(const std::string& name, bool accept_data_loss, bool is_powered_off = false) {
    return run_transition([&](MapEditor& editor) {
      return remove_node(editor, name, accept_data_loss, is_powered_off);
    });
  }
};

TEST_F(SliceTransitionTest, EvictionPromotesTheMirrorAndRetainsTheHome) {
  const Slice before = get_slice();
  evict("c1");
  EXPECT_EQ(get_slice().home, before.mirror);
  EXPECT_EQ(get_slice().retained, std::vector{*before.home});
  EXPECT_EQ(summarize_health(get_map()).health, Health::kDegraded);
  EXPECT_EQ(run_transition(make_clean_transition(0, before.epoch)), ESTALE);
  EXPECT_EQ(run_transition(make_clean_transition(0, get_slice().epoch)), 0);
  EXPECT_TRUE(get_slice().retained.empty());
}

TEST_F(SliceTransitionTest, SyncingCopyIsNeverPromoted) {
  evict("c2");
  admit(make_test_node("c3", NodeRole::kController, 1));
  plan();
  const Slice syncing = get_slice();
  ASSERT_TRUE(syncing.syncing);
  evict("c1");
  plan();
  EXPECT_EQ(run_transition(make_in_sync_transition(0, syncing.epoch)), ESTALE);
  EXPECT_FALSE(get_slice().home);
  EXPECT_EQ(summarize_health(get_map()).awaited_nodes, (std::vector<NodeId>{1, 2}));
}

TEST_F(SliceTransitionTest, NewestRetainedCopyRecoversTheSlice) {
  restart("c1");
  restart("c2");
  EXPECT_EQ(report("c1", 40), 0);
  plan();
  EXPECT_FALSE(get_slice().home);
  EXPECT_EQ(report("c2", 90), 0);
  plan();
  const Slice recovering = get_slice();
  EXPECT_TRUE(recovering.is_recovering);
  EXPECT_EQ(recovering.home->shard.node, 2);
  EXPECT_EQ(run_transition(make_clean_transition(0, recovering.epoch)), 0);
  EXPECT_EQ(get_slice().home->since_epoch, get_map().version);
}

TEST_F(SliceTransitionTest, RecoveryWaitsBrieflyForAHolderThatIsDown) {
  evict("c1");
  restart("c2");
  report("c2", 90);
  plan({.has_recent_admission = true});
  EXPECT_FALSE(get_slice().home);
  plan({});
  EXPECT_TRUE(get_slice().is_recovering);
}

TEST_F(SliceTransitionTest, MergeKeepsTheOlderPieceOfACopyValid) {
  constexpr RoutingKey kSplitKey = 0x100;
  const Slice before = get_slice();
  ASSERT_EQ(run_transition([](MapEditor& editor) { return request_split(editor, 0, {kSplitKey}); }),
            0);
  ASSERT_EQ(run_transition(make_split_transition(0, get_slice().epoch)), 0);
  commit([](MapEditor& editor) {
    Slice& slice = editor.edit_slice(kSplitKey);
    slice.home->since_epoch = slice.mirror->since_epoch = slice.epoch;
  });
  ASSERT_EQ(run_transition([](MapEditor& editor) { return request_merge(editor, 0); }), 0);
  const MapVersion next_epoch = get_map().get_slice(kSplitKey).epoch;
  ASSERT_EQ(run_transition(make_merge_transition(0, get_slice().epoch, next_epoch)), 0);
  EXPECT_EQ(get_slice().last_key, before.last_key);
  // The newer piece decides which frames the copy refuses.
  Slice expected = before;
  expected.home->in_sync_epoch = expected.mirror->in_sync_epoch = next_epoch;
  EXPECT_EQ(get_slice().home, expected.home);
  EXPECT_EQ(get_slice().mirror, expected.mirror);
}

TEST_F(SliceTransitionTest, RestartVoidsAReport) {
  restart("c1");
  restart("c2");
  const Transition late = make_retained_report_transition(0, {1, 0}, 2, 90);
  report("c1", 90);
  restart("c1");
  EXPECT_EQ(run_transition(late), ESTALE);
  EXPECT_EQ(get_slice().retained[0].shared_version, 0);
}

TEST_F(SliceTransitionTest, SliceIsLostOnlyWithItsLastCopy) {
  restart("c1", true);
  restart("c2");
  EXPECT_EQ(get_slice().loss_version, 0);
  EXPECT_FALSE(plan_report({}));
  report("c2", 0);
  run_transition(plan_report({}));
  EXPECT_EQ(get_slice().loss_version, get_map().version);
  EXPECT_FALSE(get_slice().may_be_dirty);
}

TEST_F(SliceTransitionTest, RemovalOfTheLastCopyNeedsConsent) {
  EXPECT_EQ(remove("c1", true), EBUSY);
  EXPECT_EQ(remove("c9", true), ENOENT);
  evict("c1");
  evict("c2");
  EXPECT_EQ(remove("c1", false), ENOTEMPTY);
  EXPECT_EQ(remove("c1", true), 0);
  EXPECT_EQ(remove("c2", false), ENOTEMPTY);
  EXPECT_EQ(remove("c2", true), EHOSTUNREACH);
  EXPECT_EQ(remove("c2", true, true), 0);
  run_transition(plan_report({}));
  EXPECT_NE(get_slice().loss_version, 0);
}

TEST_F(SliceTransitionTest, MarkersSaveASliceOnlyIfValidOnesCoverAllOfIt) {
  restart("c1", true);
  restart("c2", true);
  const RoutingKey last_key = get_slice().last_key;
  const WriteVersion version = get_slice().void_marker_version + 1;
  const auto is_lost_with = [&](const ShutdownMarkers& markers) {
    MapEditor editor(store.get_map());
    EXPECT_TRUE(plan_report(markers)(editor));
    EXPECT_FALSE(editor.get_map().get_slice(0).may_be_dirty);
    return editor.get_map().get_slice(0).loss_version != 0;
  };
  EXPECT_FALSE(is_lost_with({{0, last_key, version, 2}}));
  EXPECT_FALSE(is_lost_with({{0, 9, version, 2}, {10, last_key, version, 1}}));
  EXPECT_TRUE(is_lost_with({{0, last_key, version - 1, 2}}));
  EXPECT_TRUE(is_lost_with({{0, 9, version, 2}, {11, last_key, version, 2}}));
  EXPECT_TRUE(is_lost_with({{0, last_key - 1, version, 2}}));
}

TEST_F(SliceTransitionTest, RetainedCopiesAreDroppedOnlyForAMarkerOfTwoReplicas) {
  evict("c1");
  evict("c2");
  const WriteVersion version = get_slice().void_marker_version + 1;
  EXPECT_FALSE(plan_report({{0, get_slice().last_key, version, 2}}));
  restart("c1");
  ASSERT_EQ(report("c1", 90), 0);
  EXPECT_FALSE(plan_report({{0, get_slice().last_key, version, 1}}));
  EXPECT_EQ(run_transition(plan_report({{0, get_slice().last_key, version, 2}})), 0);
  EXPECT_TRUE(get_slice().retained.empty());
  EXPECT_EQ(get_slice().loss_version, 0);
}

TEST_F(SliceTransitionTest, MarkerReportIsVoidAfterAChangeOfTheReplicas) {
  restart("c1", true);
  restart("c2", true);
  const Transition late_report = plan_report({});
  for (const char* name : {"p1", "p2", "p3"}) restart(name);
  EXPECT_EQ(run_transition(late_report), ESTALE);
}

TEST_F(SliceTransitionTest, AdmissionRefusesAnIncompatibleProcess) {
  Node node = get_node("p1");
  EXPECT_EQ(admit(node), EALREADY);
  ++node.incarnation;
  node.failure_domain = "p2";
  EXPECT_EQ(admit(node), EINVAL);
  EXPECT_EQ(admit(make_test_node("c1", NodeRole::kPool, 1)), EINVAL);
  EXPECT_EQ(admit(make_test_node("c1", NodeRole::kController, 2)), EINVAL);
  EXPECT_EQ(admit(make_test_node("c3", NodeRole::kController, 0)), EINVAL);
}

TEST_F(SliceTransitionTest, AdmissionKeepsAnAddressInOneFailureDomain) {
  for (const NodeRole role : {NodeRole::kController, NodeRole::kPool}) {
    Node node = make_test_node(role == NodeRole::kPool ? "p9" : "c9", role, 1);
    node.control_endpoint = {"p1", 2000};
    EXPECT_EQ(admit(node), EINVAL);
    node.failure_domain = "p1";
    EXPECT_EQ(admit(node), 0);
  }
  Node moved_node = get_node("c1");
  ++moved_node.incarnation;
  moved_node.control_endpoint = {"p1", 3000};
  EXPECT_EQ(admit(moved_node), EINVAL);
}

TEST_F(SliceTransitionTest, StopEndsOnlyOnceEveryControllerHasRestarted) {
  commit(stop_cluster);
  restart("c1");
  converge();
  EXPECT_TRUE(get_map().settings.is_stopping);
  EXPECT_EQ(summarize_health(get_map()).dirty_count, 0);
  restart("c2", true);
  EXPECT_LE(converge(), 2);
  EXPECT_EQ(summarize_health(get_map()).health, Health::kOk);
}

void apply_random_change(MapBuilder& builder, std::mt19937_64& random) {
  const MapPointer map = builder.store.get_map();
  const Node& node = std::next(map->nodes->begin(), random() % map->nodes->size())->second;
  const RoutingKey key = random();
  const RoutingKey first_key = map->get_slice(key).first_key;
  builder.commit([&](MapEditor& editor) {
    Node restarted = node;
    restarted.incarnation += random() % 2;
    switch (random() % 16) {
      case 0:
      case 1:
        return node.is_up ? evict_node(editor, node.id) : void();
      case 2:
      case 3:
      case 4:
        return static_cast<void>(admit_node(editor, restarted));
      case 5:
        return static_cast<void>(set_node_draining(editor, node.name, random() % 4 == 0));
      case 6:
        return key == first_key ? void() : editor.split_slice(key);
      case 7:
        return static_cast<void>(swap_home_and_mirror(editor, first_key));
      case 8:
        return static_cast<void>(
            add_syncing_copy(editor, first_key, {node.id, static_cast<uint32_t>(key % 2)}));
      case 9:
        if (random() % 8 == 0) return stop_cluster(editor);
        editor.edit_settings().is_stopping = false;
        return;
      case 10:
      case 11:
        plan_placement(editor, builder.options,
                       {random() % 2 == 0, random() % 2 == 0, &builder.load_model});
        return;
      default:
        for (const Transition& transition : list_shard_transitions(*map, node)) {
          if (random() % 4 != 0) static_cast<void>(transition(editor));
        }
    }
  });
}

// No cache is destroyed, so no sequence of evictions may lose a slice or leave it offline.
TEST(RandomTransitionTest, InvariantsHoldAndTheClusterRecovers) {
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    MapBuilder builder(16);
    builder.options.planner = {.max_moves_per_shard = 2};
    builder.admit_cluster(2, 2);
    for (uint64_t index = 0; index < seed % 6; ++index) {
      Node node = make_test_node(fmt::format("extra{}", index), NodeRole::kController, index + 1);
      node.failure_domain = fmt::format("c{}", 1 + random() % 4);
      builder.admit(node);
    }
    for (int step = 0; step < 300; ++step) apply_random_change(builder, random);

    builder.commit([&](MapEditor& editor) {
      editor.edit_settings().is_stopping = false;
      for (const auto& [id, node] : *builder.get_map().nodes) {
        static_cast<void>(admit_node(editor, node));
        static_cast<void>(set_node_draining(editor, node.name, false));
      }
    });
    builder.converge();
    EXPECT_EQ(summarize_health(builder.get_map()).health, Health::kOk);
    for (const Slice& slice : builder.get_map().get_slices()) EXPECT_EQ(slice.loss_version, 0);
  }
}

}  // namespace
}  // namespace symblock
