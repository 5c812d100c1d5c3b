// The map keeps the last process that may still confirm a former home's requests.
#include "map/interim_homes.hpp"
#include "map/pool_replicas.hpp"
#include "map/witnesses.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

class WitnessTest : public testing::Test, public MapBuilder {
 protected:
  WitnessTest() {
    admit_cluster(3);
    commit([&](MapEditor& editor) {
      for (auto [id, node] : *get_map().nodes) {
        node.machine_id = id;
        editor.put_node(node);
      }
    });
    converge();
  }

  int try_removal(const std::string& name, bool is_powered_off = false) {
    return run_transition([&](MapEditor& editor) {
      return remove_node(editor, name, /*accept_data_loss=*/true, is_powered_off);
    });
  }

  int try_replacement(const std::string& name) {
    Node node = get_node(name);
    ++node.incarnation;
    ++node.storage_id;
    node.machine_id += 100;
    return admit(node);
  }

  // Returns the name of the mirror.
  std::string evict_pair() {
    const Slice slice = get_map().get_slice(0);
    home_name = get_map().find_node(slice.home->shard.node)->name;
    std::string mirror_name = get_map().find_node(slice.mirror->shard.node)->name;
    evict(home_name);
    evict(mirror_name);
    return mirror_name;
  }

  bool is_slice_served() {
    converge();
    return get_map().get_slice(0).home.has_value();
  }

  std::string get_replica_name(size_t index) {
    return get_map().find_node(get_map().base_slices[0]->pool_replicas[index].shard.node)->name;
  }

  std::string home_name;
};

TEST_F(WitnessTest, SliceWaitsForTheMirrorOfAReplacedHome) {
  const std::string mirror_name = evict_pair();
  ASSERT_EQ(try_replacement(home_name), 0);
  EXPECT_FALSE(is_slice_served());
  EXPECT_EQ(try_replacement(mirror_name), EHOSTUNREACH);
  EXPECT_EQ(try_removal(mirror_name), EHOSTUNREACH);
  restart(mirror_name);
  EXPECT_TRUE(is_slice_served());
}

TEST_F(WitnessTest, RebootOfOneMachineEndsThePair) {
  const std::string mirror_name = evict_pair();
  ASSERT_EQ(try_removal(home_name), 0);
  restart(mirror_name, /*has_new_storage=*/true);
  EXPECT_TRUE(is_slice_served());
}

TEST_F(WitnessTest, MachineIdFileOrDataDirectoryProvesAnExit) {
  const auto has_exited = [&](uint64_t predecessor_id, uint64_t machine_id) {
    return has_predecessor_exited(get_map(), {.storage_id = 1, .machine_id = predecessor_id},
                                  {.storage_id = 2, .machine_id = machine_id});
  };
  constexpr uint64_t kOldId = 0x1111'1111'1111'1111;
  constexpr uint64_t kNewId = 0x2222'2222'2222'2222;
  const uint64_t controller_id = make_machine_id(kOldId, kOldId);
  EXPECT_TRUE(has_exited(controller_id, make_machine_id(kNewId, kOldId)));
  EXPECT_TRUE(has_exited(controller_id, make_machine_id(kOldId, kNewId)));
  EXPECT_FALSE(has_exited(controller_id, make_machine_id(kNewId, kNewId)));
  EXPECT_FALSE(has_exited(make_machine_id(kOldId, 0), make_machine_id(kNewId, 0)));
}

// A node that is down at `cluster upgrade` has recorded no machine_id.
TEST_F(WitnessTest, ReplacementOfANodeWithoutMachineIdIsRefused) {
  const std::string mirror_name = evict_pair();
  ASSERT_EQ(try_replacement(home_name), 0);
  commit([&](MapEditor& editor) {
    Node node = get_node(mirror_name);
    node.machine_id = 0;
    editor.put_node(node);
  });
  EXPECT_EQ(try_replacement(mirror_name), EHOSTUNREACH);
  restart(mirror_name);
}

TEST_F(WitnessTest, PairThatIsPoweredOffCanBeGivenUp) {
  const std::string mirror_name = evict_pair();
  ASSERT_EQ(try_removal(home_name), 0);
  EXPECT_EQ(try_removal(mirror_name, /*is_powered_off=*/true), 0);
  EXPECT_TRUE(is_slice_served());
}

TEST_F(WitnessTest, HomeThatIsEvictedAfterTheRemovalOfItsMirrorIsAwaited) {
  const Slice slice = get_map().get_slice(0);
  const std::string mirror_name = get_map().find_node(slice.mirror->shard.node)->name;
  const std::string home_name = get_map().find_node(slice.home->shard.node)->name;
  evict(mirror_name);
  ASSERT_EQ(try_removal(mirror_name), 0);
  evict(home_name);
  EXPECT_FALSE(is_slice_served());
}

TEST_F(WitnessTest, OnlyOneOfTwoPoolReplicasIsGivenUpWithoutProof) {
  const std::string first_name = get_replica_name(0);
  const std::string second_name = get_replica_name(1);
  commit([&](MapEditor& editor) {
    for (const char* name : {"p1", "p2", "p3"}) evict_node(editor, get_node(name).id);
  });
  ASSERT_EQ(try_replacement(first_name), 0);
  EXPECT_EQ(try_replacement(second_name), EHOSTUNREACH);
  EXPECT_EQ(try_removal(second_name), EHOSTUNREACH);
  restart(second_name, /*has_new_storage=*/true);
}

}  // namespace
}  // namespace symblock
