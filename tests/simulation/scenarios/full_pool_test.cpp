// A pool that has no space for new blocks.
#include <gtest/gtest.h>

#include <cerrno>

#include "block/storage_limits.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

// Writes from block 0 until a write is refused, and returns the number of written blocks.
uint64_t fill_pool(Scenario& scenario) {
  for (uint64_t block = 0;; block += 8) {
    const RequestPointer write = scenario.submit(0, kWrite, block, 8);
    scenario.wait_until("the write completes", [&] { return write->is_complete; });
    if (write->error == ENOSPC) return block;
  }
}

ClusterOptions make_small_pool_options() {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  options.pool.checkpoint_interval_bytes = 64 << 10;
  options.controller.max_dirty_age = 20ms;
  options.disk_size = kMinPoolShardCapacity;
  options.may_fill_pool = true;
  return options;
}

TEST(Pool, FullPoolServesReadsThroughATakeover) {
  const auto script = [](Scenario& scenario) {
    fill_pool(scenario);
    scenario.destroy_node(scenario.get_home());
    scenario.read_back(scenario.volume);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_small_pool_options());
}

TEST(Pool, DeletingAVolumeFromAFullPoolLetsWritesResume) {
  const auto script = [](Scenario& scenario) {
    fill_pool(scenario);
    scenario.get_checker().begin_volume_deletion(scenario.volume.id);
    scenario.run_admin_request(
        {.operation = AdminOperation::kDeleteVolumes, .names = {scenario.volume.name}});
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    scenario.run_for(10 * kFailureTimeout);
    for (uint64_t block = 0; block < 2 * kBlocksPerExtent; block += 8) scenario.write(0, block, 8);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_small_pool_options());
}

// The caches could hold several times the pool's capacity, and nothing ages out of them.
ClusterOptions make_large_cache_options() {
  ClusterOptions options = make_small_pool_options();
  options.shard_cache_size = 4 * kMinPoolShardCapacity;
  options.pool = make_scenario_options().pool;
  options.controller.max_dirty_age = make_scenario_options().controller.max_dirty_age;
  return options;
}

TEST(Pool, FullPoolAcceptsOverwritesAndRefusesNewBlocks) {
  const auto script = [](Scenario& scenario) {
    const uint64_t end_block = fill_pool(scenario);
    scenario.flush(0);
    scenario.run_for(kFailureTimeout);
    Scenario::require(scenario.get_replica(0).get_metrics().front().pool_full_shard_count == 1,
                      "a full shard in the metrics");
    // Some of these span slices.
    for (uint64_t block = 0; block + 24 <= end_block; block += 24) scenario.write(1, block, 24);
    scenario.wait_for(scenario.submit_fua_write(1, kBlock, 2));
    scenario.flush(1);
    scenario.wait_for(scenario.submit(1, kWrite, end_block), ENOSPC);
    // Only the first block is allocated, and the write spans slices.
    scenario.wait_for(scenario.submit(1, kWrite, end_block - 1, kBlocksPerExtent + 1), ENOSPC);
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, make_large_cache_options(), 1), "");
}

// The mirror has not learned that the block's first write has committed, and the stalled disks keep
// that record in its log after the takeover.
TEST(Pool, OverwriteOfAnInheritedRecordSucceedsInAFullPool) {
  const auto script = [](Scenario& scenario) {
    const auto set_disk_options = [&](const DiskOptions& disk_options) {
      for (const size_t index : {0, 1}) {
        scenario.get_replica(index).get_disks().front().get_options() = disk_options;
      }
    };
    const uint64_t capacity_block_count =
        scenario.get_replica(0).get_metrics().front().capacity_bytes / kBlockSize;
    uint64_t block = kNextBlock;
    for (; (block - kNextBlock) * 100 < capacity_block_count * 95; block += 8) {
      scenario.write(0, block, 8);
    }
    scenario.flush(0);
    scenario.write(0);
    SimulatedNode& home = scenario.get_home();
    home.get_process().set_paused(true);
    for (; block < capacity_block_count * 4; block += 8) {
      if (&scenario.get_home(block) != &home) scenario.submit_fua_write(1, block, 8);
    }
    const RequestPointer overwrite = scenario.submit_fua_write(0);
    scenario.run_for(2 * kShortDelay);
    set_disk_options({.stalled_operations = kDiskWrite});
    scenario.wait_for_eviction(home);
    scenario.run_for(4 * kShortDelay);
    set_disk_options({});
    scenario.wait_for(overwrite);
    scenario.finish_scenario();
  };
  ClusterOptions options = make_large_cache_options();
  options.controller_count = 6;
  options.pool.failure_timeout = 10 * kFailureTimeout;
  run_scenario("logged_block_has_space", script, options);
}

TEST(Pool, WriteAcrossSlicesIsRefusedIfOnlyItsLastPartIsNew) {
  const auto script = [](Scenario& scenario) {
    fill_pool(scenario);
    scenario.flush(0);
    scenario.trim(0, kNextBlock);
    const RequestPointer write = scenario.submit(1, kWrite, kBlock, 2);
    scenario.wait_for_requests();
    Scenario::require(write->error == ENOSPC, "ENOSPC");
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, make_large_cache_options(), 1), "");
  EXPECT_EQ(run_script(script, make_large_cache_options(), 1, "check_space_of_parts"),
            "script: expected ENOSPC");
}

TEST(Pool, AcknowledgedWritesFitAfterEveryControllerRestarts) {
  const auto script = [](Scenario& scenario) {
    for (uint64_t block = 0; block < kMinPoolShardCapacity / kBlockSize; block += 64) {
      scenario.submit(block / 64 % 3, kWrite, block, 64);
    }
    scenario.wait_for_requests();
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (node.is_controller()) node.kill();
    }
    scenario.start_all();
    Scenario::require(scenario.run_until([&] { return scenario.is_redundant(); }, 5s),
                      "that every slice recovers");
    scenario.flush(0);
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, make_large_cache_options(), 1), "");
  EXPECT_EQ(run_script(script, make_large_cache_options(), 1, "limit_dirty_blocks"),
            "script: expected that every slice recovers");
}

}  // namespace
}  // namespace symblock::simulation
