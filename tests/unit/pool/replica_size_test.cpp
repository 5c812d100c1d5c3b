// Placement of replicas whose sizes differ.
#include <gtest/gtest-spi.h>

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

// Expected to fail: three nodes could hold these replicas at 90% each, but no single move fits.
TEST_F(ReplicaSize, RebuildExchangesReplicasToMakeRoom) {
  start_cluster({.node_count = 4, .base_slice_count = 32, .reports_capacity = true});
  const MapPointer map = cluster->get_map();
  std::set<size_t> filled_indexes;
  const auto fill_shared_base_slice = [&](NodeId first, NodeId second, uint64_t percent) {
    for (size_t index = 0; index < map->base_slices.size(); ++index) {
      const auto& replicas = map->base_slices[index]->pool_replicas;
      if (std::ranges::any_of(replicas, make_node_predicate(first)) &&
          std::ranges::any_of(replicas, make_node_predicate(second)) &&
          filled_indexes.insert(index).second) {
        return fill_base_slice(index, get_metrics(1).capacity_bytes / kBlockSize * percent / 100);
      }
    }
    FAIL() << "nodes " << first << " and " << second << " share no further base slice";
  };
  fill_shared_base_slice(3, 4, 45);
  fill_shared_base_slice(1, 4, 35);
  fill_shared_base_slice(1, 2, 25);
  fill_shared_base_slice(1, 2, 20);
  fill_shared_base_slice(1, 3, 10);
  cluster->kill_node(1);
  cluster->evict(1);
  run_for(30s);
  const bool is_healthy = cluster->is_healthy();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_healthy), "is_healthy");
}

}  // namespace
}  // namespace symblock
