// Pool nodes that have exited, and may not return.
#include <gtest/gtest.h>

#include "control/admin_transition.hpp"
#include "map/shutdown_transitions.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

class StoppedClusterTest : public testing::Test, public MapBuilder {
 protected:
  StoppedClusterTest() {
    admit_cluster(3);
    for (const char* name : {"p4", "p5"}) admit(make_test_node(name, NodeRole::kPool, 1));
    converge();
  }

  template <typename Predicate>
  [[nodiscard]] size_t count_base_slices(Predicate predicate) const {
    return std::ranges::count_if(get_map().base_slices,
                                 [&](const auto& base) { return predicate(*base); });
  }

  [[nodiscard]] bool has_replica(const BaseSlice& base, const std::string& name) const {
    return find_pool_replica(base, {get_node(name).id, 0}) != nullptr;
  }

  [[nodiscard]] size_t count_unwritable_base_slices() const {
    return count_base_slices(
        [](const BaseSlice& base) { return count_active_replicas(base) < kMinPoolReplicaCount; });
  }

  [[nodiscard]] size_t count_postponed_rebuilds() const {
    return count_base_slices([&](const BaseSlice& base) {
      return std::ranges::any_of(base.pool_replicas, [&](const PoolReplica& replica) {
        return is_rebuild_postponed(get_map(), base, replica);
      });
    });
  }
};

TEST_F(StoppedClusterTest, TwoAbsentPoolNodesAffectOnlyTheSlicesThatTheyShare) {
  const size_t shared_count = count_base_slices(
      [&](const BaseSlice& base) { return has_replica(base, "p4") && has_replica(base, "p5"); });
  commit(stop_cluster);
  for (const char* name : {"p1", "p2", "p3"}) {
    Node node = get_node(name);
    ++node.incarnation;
    run_transition(
        [&](MapEditor& editor) { return admit_node(editor, node, {.has_exact_record = true}); });
    plan();
  }
  evict("p4");
  evict("p5");
  EXPECT_EQ(count_base_slices([&](const BaseSlice& base) {
              return !can_merge_without_down_nodes(get_map(), base);
            }),
            shared_count);
  for (const char* name : {"p4", "p5"}) {
    EXPECT_EQ(
        run_transition([&](MapEditor& editor) { return remove_node(editor, name, true, true); }),
        0);
  }
  EXPECT_EQ(count_base_slices([](const BaseSlice& base) { return base.pool_loss_version != 0; }),
            shared_count);
}

TEST_F(StoppedClusterTest, TwoAbsentPoolNodesAffectNoOtherSlicesIfEveryControllerRestarts) {
  const size_t shared_count = count_base_slices(
      [&](const BaseSlice& base) { return has_replica(base, "p4") && has_replica(base, "p5"); });
  commit(stop_cluster);
  for (const char* name : {"c1", "c2", "c3", "p1", "p2", "p3"}) {
    Node node = get_node(name);
    ++node.incarnation;
    run_transition(
        [&](MapEditor& editor) { return admit_node(editor, node, {.has_exact_record = true}); });
    plan({.should_balance = true, .has_silent_pool_node = true});
  }
  evict("p4");
  evict("p5");
  plan();
  EXPECT_FALSE(get_map().settings.is_stopping);
  const size_t offline_count = count_base_slices(
      [&](const BaseSlice& base) { return !can_merge_without_down_nodes(get_map(), base); });
  EXPECT_LE(offline_count, shared_count);
}

TEST_F(StoppedClusterTest, ReplicasOfAFailedPoolNodeAreReplaced) {
  commit(stop_cluster);
  restart("p1");
  evict("p1");
  EXPECT_EQ(count_unwritable_base_slices(), 0);
}

TEST_F(StoppedClusterTest, ReplicasThatDoNotCatchUpAreReplacedAfterTheTimeout) {
  commit(stop_cluster);
  restart("p1");
  commit(cancel_awaited_restarts);
  plan();
  EXPECT_EQ(count_unwritable_base_slices(), 0);
}

TEST_F(StoppedClusterTest, DrainOfAStoppedPoolNodeStartsItsRebuild) {
  for (const ShutdownAction action : {ShutdownAction::kBegin, ShutdownAction::kEvict}) {
    ASSERT_EQ(run_transition([&](MapEditor& editor) {
                return apply_shutdown_step(editor, get_node("p1").id, action);
              }),
              0);
  }
  ASSERT_NE(count_postponed_rebuilds(), 0);
  AdminEnvelope envelope;
  envelope.token = 1;
  envelope.request.operation = AdminOperation::kDrainNode;
  envelope.request.name = "p1";
  commit([&](MapEditor& editor) { execute_admin_request(editor, envelope); });
  EXPECT_EQ(count_postponed_rebuilds(), 0);
}

}  // namespace
}  // namespace symblock
