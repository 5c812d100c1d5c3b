// What the admission of a controller concludes from the state of its cache.
#include "map/pool_replicas.hpp"
#include "map/replica_verification.hpp"
#include "map/rollback.hpp"
#include "unit/map/map_builder.hpp"

namespace symblock {
namespace {

class CacheAdmissionTest : public testing::Test, public MapBuilder {
 protected:
  CacheAdmissionTest() {
    admit_cluster(2);
    converge();
  }

  [[nodiscard]] const Slice& get_first_slice() const { return get_map().get_slice(0); }
  [[nodiscard]] Node get_home_node() const {
    return *get_map().find_node(get_first_slice().home->shard.node);
  }

  // Admits a new process whose cache has the sequence number `number`.
  void restart_with_cache(const std::string& name, SequenceNumber number,
                          MapVersion exit_map_version = 0) {
    Node node = get_node(name);
    ++node.incarnation;
    node.marks_final_state = true;
    node.sequence_numbers = {number};
    EXPECT_EQ(run_transition([&](MapEditor& editor) {
                return admit_node(editor, node, {.exit_map_version = exit_map_version});
              }),
              0);
  }

  void record_sequence_number(const std::string& name, uint64_t counter) {
    const Node node = get_node(name);
    commit([&](MapEditor& editor) {
      raise_sequence_numbers(editor, node.id, {node.incarnation, {{node.start_version, counter}}});
    });
  }

  [[nodiscard]] bool has_trusted_copy(NodeId id) const {
    return has_copy_if(get_first_slice(), [&](const CacheCopy& copy) {
      return copy.shard.node == id && !is_copy_distrusted(get_map(), copy);
    });
  }

  // Restarts all pool nodes but one of the first base slice, and lets both controllers check them.
  // Returns whether that base slice may then merge without the absent node.
  bool can_merge_after_pool_crash() {
    const NodeId absent_id = get_map().base_slices[0]->pool_replicas[0].shard.node;
    for (const char* name : {"p1", "p2", "p3"}) evict(name);
    for (const char* name : {"c1", "c2"}) restart_with_cache(name, {});
    for (const char* name : {"p1", "p2", "p3"}) {
      if (get_node(name).id != absent_id) restart(name);
    }
    for (const char* name : {"c1", "c2"}) {
      const auto transition =
          plan_replica_verification(get_map(), get_node(name).id, get_map().version);
      if (transition) run_transition(transition);
    }
    return can_merge_without_down_nodes(get_map(), *get_map().base_slices[0]);
  }
};

TEST_F(CacheAdmissionTest, ExitMarkBelowTheRecordOfTheSameProcessIsARollback) {
  for (const char* name : {"c1", "c2"}) restart_with_cache(name, {});
  converge();
  const Node node = get_home_node();
  record_sequence_number(node.name, 2);
  restart_with_cache(node.name, {node.start_version, 1}, get_map().version);
  EXPECT_FALSE(has_trusted_copy(node.id));
}

TEST_F(CacheAdmissionTest, CachesOfAnEarlierReleaseVerifyNoDisk) {
  EXPECT_FALSE(can_merge_after_pool_crash());
}

TEST_F(CacheAdmissionTest, UpgradedCachesVerifyTheDisksOfLaterProcesses) {
  for (const char* name : {"c1", "c2"}) restart_with_cache(name, {});
  for (const char* name : {"p1", "p2", "p3"}) {
    restart(name);
    converge();
  }
  EXPECT_TRUE(can_merge_after_pool_crash());
}

}  // namespace
}  // namespace symblock
