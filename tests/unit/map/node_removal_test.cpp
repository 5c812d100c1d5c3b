// The map cannot tell whether the storage of a node that is down still exists.
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

class NodeRemovalTest : public testing::Test, public MapBuilder {
 protected:
  NodeRemovalTest() {
    admit_cluster(3);
    converge();
  }

  int try_removal(const std::string& name, bool accept_data_loss = false) {
    return run_transition(
        [&](MapEditor& editor) { return remove_node(editor, name, accept_data_loss); });
  }
};

TEST_F(NodeRemovalTest, PoolNodeStaysUntilItsReplicasAreRebuilt) {
  evict("p1");
  evict("p2");
  EXPECT_EQ(try_removal("p2"), ENOTEMPTY);
  ASSERT_EQ(try_removal("p1"), ENOTEMPTY);
  ASSERT_NE(get_map().find_node("p2"), nullptr);
  restart("p2");
  EXPECT_EQ(try_removal("p1"), ENOTEMPTY);
  finish_shard_work();
  EXPECT_EQ(try_removal("p1"), ENOTEMPTY);
  converge();
  EXPECT_EQ(try_removal("p1"), 0);
}

TEST_F(NodeRemovalTest, ControllerStaysWhileTheOtherHolderIsDown) {
  evict("c1");
  evict("c2");
  converge();
  EXPECT_EQ(try_removal("c1"), ENOTEMPTY);
  EXPECT_EQ(try_removal("c2"), ENOTEMPTY);
  EXPECT_EQ(try_removal("c1", true), 0);
}

TEST_F(NodeRemovalTest, ControllerStaysUntilItsSlicesAreMirroredOrDestaged) {
  evict("c1");
  EXPECT_EQ(try_removal("c1"), ENOTEMPTY);
  converge();
  EXPECT_EQ(try_removal("c1"), 0);
}

TEST_F(NodeRemovalTest, DrainedPoolNodeStaysEmptyWhileAnotherRestarts) {
  run_transition([](MapEditor& editor) { return set_node_draining(editor, "p3", true); });
  converge();
  restart("p1");
  plan();
  EXPECT_EQ(try_removal("p3"), 0);
}

}  // namespace
}  // namespace symblock
