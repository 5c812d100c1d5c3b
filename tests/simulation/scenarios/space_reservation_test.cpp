// Pool space is reserved before a write is acknowledged.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/pool_placement.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

// Two pool nodes have every block. The caches could hold more, and nothing ages out of them.
ClusterOptions make_reservation_options() {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 6;
  options.pool_count = 2;
  options.disk_size = options.shard_cache_size = 4 * kMinPoolShardCapacity;
  options.controller.max_dirty_age = std::chrono::hours(24);
  options.control.base_slice_count = 64;
  return options;
}

uint64_t get_capacity_block_count(Scenario& scenario) {
  return scenario.get_replica(0).get_metrics().front().capacity_bytes / kBlockSize;
}

// Writes whole extents up to `percent` of the capacity, and returns the end block.
uint64_t fill_to_percent(Scenario& scenario, uint64_t percent) {
  uint64_t block = 0;
  for (; (block + kBlocksPerExtent) * 100 <= get_capacity_block_count(scenario) * percent;
       block += kBlocksPerExtent) {
    scenario.write(0, block, kBlocksPerExtent);
  }
  return block;
}

TEST(SpaceReservation, ConcurrentWritesAcrossSlicesDoNotOverfillThePool) {
  constexpr uint64_t kWriteBlockCount = 4 * kBlocksPerExtent;
  ClusterOptions options = make_reservation_options();
  options.may_fill_pool = true;
  const auto script = [](Scenario& scenario) {
    const uint64_t end_block = fill_to_percent(scenario, 80);
    scenario.flush(0);
    std::vector<RequestPointer> writes(24);
    for (uint64_t index = 0; index < writes.size(); ++index) {
      writes[index] = scenario.submit(index % 3, kWrite, end_block + index * kWriteBlockCount,
                                      kWriteBlockCount);
    }
    scenario.wait_for_requests();
    Scenario::require(std::ranges::count(writes, 0, &HostRequest::error) != 0, "an accepted write");
    scenario.flush(0);
    scenario.write(1);
    scenario.destroy_node(scenario.get_replica(0));
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_NE(run_script(script, options, 1, "limit_dirty_blocks"), "");
}

TEST(SpaceReservation, PayloadsOfConcurrentOverwritesWaitForEachOther) {
  constexpr uint64_t kWriteBlockCount = 4 * kBlocksPerExtent;
  const auto script = [](Scenario& scenario) {
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    const uint64_t end_block = fill_to_percent(scenario, 98);
    std::vector<RequestPointer> writes;
    for (uint64_t block = 0; block + kWriteBlockCount <= end_block; block += kWriteBlockCount) {
      writes.push_back(
          scenario.submit(block / kWriteBlockCount % 3, kWrite, block, kWriteBlockCount));
    }
    Scenario::require(
        scenario.run_until([&] { return std::ranges::all_of(writes, &HostRequest::is_complete); },
                           2s),
        "no deadlock");
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, make_reservation_options(), 1), "");
  EXPECT_EQ(run_script(script, make_reservation_options(), 1, "reserve_payloads"),
            "script: expected no deadlock");
}

TEST(SpaceReservation, WritesThatAllHashToOnePoolShardFit) {
  ClusterOptions options = make_reservation_options();
  options.pool_count = 12;
  options.disk_size = 2 * kMinPoolShardCapacity;
  options.control.base_slice_count = 256;
  options.may_fill_pool = true;
  const auto script = [](Scenario& scenario) {
    const ShardId shard = scenario.get_shard(scenario.get_replica(0));
    for (uint64_t block = 0; block < scenario.volume.size / kBlockSize; block += kBlocksPerExtent) {
      if (find_pool_replica(scenario.get_map()->get_base_slice(scenario.get_key(block)), shard) !=
          nullptr) {
        scenario.submit(0, kWrite, block, kBlocksPerExtent / 2);
      }
    }
    scenario.wait_for_requests();
    scenario.flush(0);
  };
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_TRUE(run_script(script, options, 1, "limit_dirty_blocks")
                  .starts_with(fmt::format("unexpected error: errno {}", ENOSPC)));
}

TEST(SpaceReservation, BlocksThatGiveTheirExtentsIndexPagesFit) {
  ClusterOptions options = make_reservation_options();
  options.may_fill_pool = true;
  const auto script = [inline_count = options.pool.max_inline_entry_count](Scenario& scenario) {
    uint64_t extent_count = 0;
    for (; (extent_count + 8) * inline_count < get_capacity_block_count(scenario); ++extent_count) {
      scenario.wait_for(
          scenario.submit_fua_write(0, extent_count * kBlocksPerExtent, inline_count));
      scenario.run_for(kShortDelay);
    }
    for (uint64_t extent = 0; extent < extent_count; ++extent) {
      scenario.submit(0, kWrite, extent * kBlocksPerExtent + inline_count);
    }
    scenario.wait_for_requests();
    scenario.flush(0);
    scenario.destroy_node(scenario.get_replica(0));
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, options, 1), "");
}

TEST(SpaceReservation, OverwritesBehindAWaitingRecordReleaseTheirSpace) {
  const auto script = [](Scenario& scenario) {
    const Volume waiting_volume = scenario.volume;
    const RoutingKey slice_key = scenario.get_slice().first_key;
    scenario.use_new_volume(WritePolicy::kWriteBack);
    uint64_t block = 0;
    while (scenario.get_slice(block).first_key != slice_key) block += kBlocksPerExtent;
    scenario.write(0, block);
    SimulatedNode& replica = scenario.get_replica(0);
    const uint64_t write_count = 2 * get_capacity_block_count(scenario) / kBlocksPerExtent;
    replica.get_process().set_paused(true);
    const Volume busy_volume = std::exchange(scenario.volume, waiting_volume);
    const RequestPointer waiting_write = scenario.submit_fua_write(0);
    scenario.wait_for_eviction(replica);
    scenario.volume = busy_volume;
    for (uint64_t index = 0; index < write_count; ++index)
      scenario.write(1, block, kBlocksPerExtent);
    Scenario::require(!waiting_write->is_complete, "that the FUA write waits for a second disk");
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, make_reservation_options(), 1), "");
}

// The disks are stalled, so a write completes only if it needs no destage.
TEST(SpaceReservation, TakeoverInheritsTheSpaceOfTheDirtyBlocks) {
  ClusterOptions options = make_reservation_options();
  options.controller_count = 3;
  const auto script = [](Scenario& scenario) {
    for (const size_t index : {0, 1}) {
      scenario.get_replica(index).get_disks().front().get_options().stalled_operations = kDiskWrite;
    }
    const uint64_t end_block = fill_to_percent(scenario, 70);
    SimulatedNode& home = scenario.get_home();
    home.kill();
    scenario.wait_for_eviction(home);
    scenario.wait_until("every slice has a mirror",
                        [&] { return scenario.is_mirrored_or_clean(); });
    const uint64_t& wait_count = test_hooks.probe_counts["controller.dirty_limit_reached"];
    const uint64_t initial_wait_count = wait_count;
    for (uint64_t extent = 0; extent < 16; ++extent) {
      scenario.submit(0, kWrite, end_block + extent * kBlocksPerExtent);
    }
    scenario.wait_for_requests();
    Scenario::require(wait_count == initial_wait_count, "that no write waits for pool space");
  };
  options.pool.failure_timeout = 10 * kFailureTimeout;
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "pool.transfer_reservations"),
            "script: expected that no write waits for pool space");
}

TEST(SpaceReservation, DestageRepliesDoNotRetryEveryWaitingWrite) {
  constexpr uint64_t kWriteCount = 1000;
  const auto script = [](Scenario& scenario) {
    for (const size_t index : {0, 1}) {
      scenario.get_replica(index).get_disks().front().get_options() = {50ms, 50ms};
    }
    for (uint64_t extent = 0; extent < kWriteCount; ++extent) {
      scenario.submit(extent % 3, kWrite, extent * kBlocksPerExtent, 10);
    }
    scenario.wait_for_requests();
    const uint64_t wait_count = test_hooks.probe_counts["controller.dirty_limit_reached"];
    Scenario::require(wait_count > 0 && wait_count <= kWriteCount,
                      fmt::format("at most one wait per write, not {}", wait_count));
  };
  EXPECT_EQ(run_script(script, make_reservation_options(), 1), "");
}

// Without the database the pool node is not evicted, so nothing refills its credit.
TEST(SpaceReservation, OverwritesAcrossSlicesDoNotExhaustTheCreditOfAnUnreachableShard) {
  const auto script = [](Scenario& scenario) {
    constexpr uint64_t kWriteBlockCount = 16;
    const uint64_t write_count = get_capacity_block_count(scenario) / kWriteBlockCount / 4;
    scenario.write(0, kBlock, kWriteBlockCount);
    scenario.run_for(kShortDelay);
    scenario.get_network().set_isolated(MemoryDatabase::kHost, true);
    scenario.get_replica(0).kill();
    for (uint64_t index = 0; index < write_count; ++index) {
      scenario.write(0, kBlock, kWriteBlockCount);
    }
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, make_reservation_options(), 1), "");
  EXPECT_TRUE(run_script(script, make_reservation_options(), 1, "return_intent_credit")
                  .starts_with("timeout: the request"));
}

// Expected to fail: the replacements of a failed node's replicas use the space for payloads.
TEST(SpaceReservation, OverwritesAcrossSlicesSucceedAfterAPoolNodeFailure) {
  ClusterOptions options = make_reservation_options();
  options.pool_count = 3;
  const auto run_overwrites = [&](bool has_node_failure) {
    const auto script = [&](Scenario& scenario) {
      constexpr uint64_t kWriteBlockCount = 4 * kBlocksPerExtent;
      // Each node stores two thirds of the blocks, which is 76% of its capacity.
      const uint64_t end_block = fill_to_percent(scenario, 114);
      scenario.flush(0);
      if (has_node_failure) scenario.get_replica(0).kill();
      scenario.run_for(5s);
      for (uint64_t block = 0; block + kWriteBlockCount <= end_block; block += kWriteBlockCount) {
        scenario.write(0, block, kWriteBlockCount);
        scenario.flush(0);
      }
    };
    return run_script(script, options, 1);
  };
  EXPECT_EQ(run_overwrites(false), "");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run_overwrites(true), ""), "errno 28");
}

}  // namespace
}  // namespace symblock::simulation
