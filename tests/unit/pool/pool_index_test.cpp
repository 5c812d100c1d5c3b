#include "pool/pool_index.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "block/storage_limits.hpp"
#include "map/map_editor.hpp"
#include "map/map_format.hpp"
#include "map/map_store.hpp"
#include "pool/index_sweeper.hpp"
#include "pool/pull_plan.hpp"
#include "simulation/engine/disk.hpp"
#include "simulation/engine/process.hpp"

namespace symblock::pool {
namespace {

TEST(PoolIndex, SweptDigestKeepsTheTombstoneThatRejectsAPendingRelocation) {
  simulation::World world(1);
  simulation::Process process(world, "pool");
  simulation::SimulatedReactor& reactor = process.add_reactor();
  Scheduler scheduler(reactor, std::chrono::milliseconds(1));
  SegmentTable segments(scheduler);
  segments.set_geometry(kMinPoolShardCapacity, kSlotsPerStripe);
  PoolIndex index(segments, {});
  index.end_replay();
  const auto apply_operation = [&](OperationType type, uint64_t block_index, WriteVersion version) {
    ASSERT_TRUE(index.apply_operation(1, {type, 0, {1, block_index}, version, 0, 1}, {}));
  };
  apply_operation(OperationType::kDelete, 0, 6);
  apply_operation(OperationType::kPut, 1, 5);
  apply_operation(OperationType::kDelete, 2, 8);
  apply_operation(OperationType::kDelete, kBlocksPerExtent, 6);
  Replica& replica = index.get_replica(0);
  replica.state.complete_floor = 7;

  const uint64_t digest = index.compute_swept_digest(replica);
  EXPECT_NE(digest, replica.directory->digest);
  apply_operation(OperationType::kPut, 0, 5);
  EXPECT_FALSE(replica.get_entry({1, 0}).has_data());
  simulation::Disk disk(world, kMinPoolShardCapacity);
  const std::unique_ptr<File> file = disk.open(reactor);
  ShardMetrics metrics;
  PageLoader loader(*file, scheduler, index, metrics);
  IndexSweeper sweeper(scheduler, index, loader);
  sweeper.start_sweep();
  EXPECT_EQ(digest, replica.directory->digest);
}

// Expected to fail: an extent with few blocks has no page, so index_cache_bytes does not limit it.
// In a clone, the tombstone of an interrupted trim would hide the parent's block on one replica.
TEST(PoolIndex, CloneKeepsItsTombstonesUnlessTheSourceLacksThem) {
  simulation::World world(1);
  simulation::Process process(world, "pool");
  Scheduler scheduler(process.add_reactor(), std::chrono::milliseconds(1));
  SegmentTable segments(scheduler);
  segments.set_geometry(kMinPoolShardCapacity, kSlotsPerStripe);
  PoolIndex index(segments, {});
  index.end_replay();
  MapStore store;
  ASSERT_TRUE(store.apply_update(*encode_genesis_map(1, 4)));
  MapEditor editor(store.get_map());
  editor.edit_settings().next_volume_id = 3;
  editor.put_volume({.id = 2,
                     .name = "clone",
                     .size = uint64_t{2} * kExtentSize,
                     .ancestors = {{1, {1, 2}, kExtentSize}}});
  ASSERT_TRUE(store.apply_update(editor.encode_delta()));
  index.set_map(store.get_map());
  // The second extent lies beyond the parent's size.
  for (const uint64_t first_block : {uint64_t{0}, uint64_t{kBlocksPerExtent}}) {
    ASSERT_TRUE(
        index.apply_operation(1, {OperationType::kDelete, 0, {2, first_block}, 6, 0, 1}, {}));
    const ExtentKey key{first_block, 2};
    const bool is_inherited = first_block == 0;
    EXPECT_EQ(index.get_replica(0).directory->tombstone_keys.contains(key), !is_inherited);
    EXPECT_EQ(index.get_cache().get_totals().tombstone_size == 0, is_inherited);
    PullChanges changes;
    ExtentPlanner(index, 0, {key}, /*source_floor=*/7, /*is_reverting=*/false)
        .plan_newest_entries(changes);
    EXPECT_EQ(changes.removals.size(), is_inherited ? 1 : 0);
  }
}

TEST(PoolIndex, SparseExtentsAreEvictable) {
  const auto count_unevictable_extents = [](uint64_t blocks_per_extent) {
    constexpr uint64_t kExtentCount = 1000;
    simulation::World world(1);
    simulation::Process process(world, "pool");
    Scheduler scheduler(process.add_reactor(), std::chrono::milliseconds(1));
    SegmentTable segments(scheduler);
    segments.set_geometry(kMinPoolShardCapacity, kSlotsPerStripe);
    PoolIndex index(segments, {.index_cache_bytes = 0});
    index.end_replay();
    for (uint64_t extent = 0; extent < kExtentCount; ++extent) {
      for (uint64_t block = 0; block < blocks_per_extent; ++block) {
        const BlockAddress address{1, extent * kBlocksPerExtent + block};
        EXPECT_TRUE(index.apply_operation(1, {OperationType::kPut, 0, address, 1, 0, 1}, {}));
      }
    }
    return kExtentCount - index.get_cache().get_totals().pageable_count;
  };
  EXPECT_EQ(count_unevictable_extents(40), 0);
  const uint64_t unevictable_count = count_unevictable_extents(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unevictable_count, 0), "unevictable_count");
}

TEST(PoolSegments, RemovingAStaleSlotKeepsTheCountOfAReusedSegment) {
  simulation::World world(1);
  simulation::Process process(world, "pool");
  Scheduler scheduler(process.add_reactor(), std::chrono::milliseconds(1));
  SegmentTable segments(scheduler);
  segments.set_geometry(kMinPoolShardCapacity, kSlotsPerStripe);
  segments.release_log(0);
  segments.add_live_slot(1);
  ASSERT_EQ(segments.allocate_segment(), 0);
  segments.add_live_slot(2);
  segments.remove_live_slot(1);
  EXPECT_EQ(segments.get_live_count(0), 1);
  EXPECT_EQ(segments.list_live_slots(0), std::vector<uint32_t>{2});
  segments.add_live_slot(2);
  EXPECT_EQ(segments.list_live_slots(0), std::nullopt);
  segments.remove_live_slot(2);
  EXPECT_EQ(segments.list_live_slots(0), std::vector<uint32_t>{2});
}

}  // namespace
}  // namespace symblock::pool
