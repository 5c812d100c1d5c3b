// Placement of replicas whose sizes differ.
#include "map/node_transitions.hpp"
#include "pool_fixture.hpp"

namespace symblock {
namespace {

using namespace std::chrono_literals;

class ReplicaSize : public PoolFixture {
 public:
  void fill_base_slice(size_t base_index, uint64_t block_count) {
    for (uint64_t block = 0; block_count >= 64; block += 64) {
      if (cluster->get_map()->get_base_index(get_routing_key(TestHome::kVolume, block)) !=
          base_index) {
        continue;
      }
      write_blocks(block, 64, 1);
      block_count -= 64;
    }
  }
};

TEST_F(ReplicaSize, LargeReplicaIsRebuiltOnAShardThatHasSpace) {
  start_cluster({.node_count = 5, .base_slice_count = 4, .reports_capacity = true});
  const MapPointer map = cluster->get_map();
  const NodeId failed_node = map->base_slices[0]->pool_replicas[0].shard.node;
  MapEditor editor(map);
  evict_node(editor, failed_node);
  const NodeId target = editor.get_map().base_slices[0]->pool_replicas.back().shard.node;
  const auto other = std::ranges::find_if(map->base_slices, [&](const auto& base) {
    return std::ranges::any_of(base->pool_replicas, make_node_predicate(target));
  });
  ASSERT_NE(other, map->base_slices.end());
  const uint64_t block_count = get_metrics(target).capacity_bytes / kBlockSize * 2 / 3;
  fill_base_slice(0, block_count);
  fill_base_slice(map->get_base_index((*other)->slices.front().first_key), block_count);
  cluster->kill_node(failed_node);
  cluster->evict(failed_node);
  run_for(10s);
  EXPECT_TRUE(cluster->is_healthy());
}

}  // namespace
}  // namespace symblock
