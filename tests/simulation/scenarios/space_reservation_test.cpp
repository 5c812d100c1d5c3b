// Pool space is reserved before a write is acknowledged.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/pool_placement.hpp"
#include "simulation/scenarios/expected_failure.hpp"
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

// The payloads of a few large writes do not fit together, so demands queue up behind them.
TEST(SpaceReservation, QueueOfDemandsEndsOnceTheyFit) {
  ClusterOptions options = make_reservation_options();
  options.controller_count = 12;
  options.disk_size = 3 * kMinPoolShardCapacity;
  const auto script = [](Scenario& scenario) {
    for (SimulatedNode& node : scenario.get_nodes()) {
      scenario.get_network().set_link_speed(node.get_host(), 1ms, 0);
    }
    uint64_t write_count = 0;
    const auto run_writes = [&](uint64_t count) {
      for (; count != 0; --count, ++write_count) {
        scenario.submit(write_count % 3, kWrite,
                        write_count % 64 * kBlocksPerExtent + write_count / 64 % 4);
        scenario.run_for(250us);
      }
    };
    const Volume cached_volume = scenario.volume;
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    fill_to_percent(scenario, 55);
    std::vector<RequestPointer> large_writes(12);
    for (size_t index = 0; index < large_writes.size(); ++index) {
      large_writes[index] = scenario.submit(index % 3, kWrite, index % 4 * 4 * kBlocksPerExtent,
                                            4 * kBlocksPerExtent);
    }
    scenario.volume = cached_volume;
    while (!std::ranges::all_of(large_writes, &HostRequest::is_complete)) run_writes(100);
    run_writes(3000);
    const uint64_t queued_count = test_hooks.probe_counts["pool.demand_queued"];
    run_writes(500);
    Scenario::require(test_hooks.probe_counts["pool.demand_queued"] == queued_count,
                      "no queued demand");
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "pool.grant_all_demands_that_fit"),
            "script: expected no queued demand");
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

void expect_need_for_rule(std::string_view rule, const std::function<void(Scenario&)>& script,
                          const ClusterOptions& options) {
  EXPECT_EQ(run_script(script, options, 1), "");
  // The placement of a seed can leave enough space without the rule.
  EXPECT_TRUE(std::ranges::any_of(std::array{1U, 2U, 3U, 4U}, [&](uint64_t seed) {
    return !run_script(script, options, seed, rule).empty();
  }));
}

// Returns the first blocks of the first `count` extents whose slice satisfies `is_selected`.
std::vector<uint64_t> select_extents(Scenario& scenario, uint64_t count,
                                     const std::function<bool(const Slice&)>& is_selected) {
  std::vector<uint64_t> blocks;
  for (uint64_t block = 0; blocks.size() < count; block += kBlocksPerExtent) {
    if (is_selected(scenario.get_slice(block))) blocks.push_back(block);
  }
  return blocks;
}

bool has_home(const Slice& slice) { return slice.home.has_value(); }

void kill_together(Scenario& scenario, SimulatedNode& first, SimulatedNode& second) {
  first.kill();
  second.kill();
  scenario.wait_for_eviction(first);
  scenario.wait_for_eviction(second);
}

TEST(SpaceReservation, WritesWhileThePoolIsDownFitAfterItsRestart) {
  ClusterOptions options = make_reservation_options();
  options.may_fill_pool = true;
  const auto script = [](Scenario& scenario) {
    const uint64_t end_block = get_capacity_block_count(scenario) * 13 / 10;
    kill_together(scenario, scenario.get_replica(0), scenario.get_replica(1));
    scenario.write(0);
    for (uint64_t block = 0; block < end_block; block += kBlocksPerExtent) {
      scenario.submit(0, kWrite, block, kBlocksPerExtent);
    }
    scenario.run_for(1s);
    scenario.end_faults();
    scenario.flush(0);
  };
  expect_need_for_rule("reserve_in_offline_pool", script, options);
}

TEST(SpaceReservation, RestartedShardKeepsSpaceForOfflineSlices) {
  ClusterOptions options = make_reservation_options();
  options.may_fill_pool = true;
  const auto script = [](Scenario& scenario) {
    const uint64_t extent_count = get_capacity_block_count(scenario) / kBlocksPerExtent;
    const auto list_holders = [](const Slice& slice) {
      return std::set{slice.home->shard.node, slice.mirror->shard.node};
    };
    const auto has_same_holders = [&](const Slice& slice) {
      return list_holders(slice) == list_holders(scenario.get_slice());
    };
    for (const uint64_t block : select_extents(scenario, extent_count / 3, has_same_holders)) {
      scenario.write(0, block, kBlocksPerExtent);
    }
    kill_together(scenario, scenario.get_home(), scenario.get_mirror());
    kill_together(scenario, scenario.get_replica(0), scenario.get_replica(1));
    for (const size_t index : {0, 1}) scenario.get_replica(index).start();
    scenario.run_for(1s);
    for (const uint64_t block : select_extents(scenario, extent_count, has_home)) {
      scenario.submit_fua_write(0, block, kBlocksPerExtent);
    }
    scenario.run_for(2s);
    scenario.end_faults();
    scenario.flush(0);
  };
  expect_need_for_rule("pool.await_reports", script, options);
}

// Expected to fail: a restarted shard withholds a whole cache's size for an offline slice.
TEST(SpaceReservation, AllocationsContinueBesideAnOfflineSlice) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    kill_together(scenario, scenario.get_home(), scenario.get_mirror());
    kill_together(scenario, scenario.get_replica(0), scenario.get_replica(1));
    for (const size_t index : {0, 1}) scenario.get_replica(index).start();
    scenario.run_for(1s);
    const RequestPointer write =
        scenario.submit_fua_write(0, select_extents(scenario, 1, has_home).front());
    const bool is_answered = scenario.run_until([&] { return write->is_complete; }, 5s);
    scenario.finish_scenario();
    Scenario::require(is_answered, "a reply without the offline slice");
  };
  ClusterOptions options = make_reservation_options();
  expect_known_failure("a reply without the offline slice", script, options);
  options.shard_cache_size = size_t{1} << 20;
  EXPECT_EQ(run_script(script, options, 1), "");
}

TEST(SpaceReservation, OverwritesContinueBesideAnOfflineSlice) {
  ClusterOptions options = make_reservation_options();
  options.may_fill_pool = true;
  const auto script = [](Scenario& scenario) {
    const uint64_t extent_count = get_capacity_block_count(scenario) / kBlocksPerExtent;
    scenario.write(0);
    kill_together(scenario, scenario.get_home(), scenario.get_mirror());
    const std::vector<uint64_t> blocks = select_extents(scenario, extent_count, has_home);
    scenario.wait_for(scenario.submit_fua_write(0, blocks.front(), kBlocksPerExtent));
    for (const uint64_t block : blocks) scenario.submit(0, kWrite, block, kBlocksPerExtent);
    scenario.run_for(2s);
    scenario.write(1, blocks.front(), kBlocksPerExtent);
    scenario.finish_scenario();
  };
  expect_need_for_rule("pool.keep_space_for_overwrites", script, options);
}

ClusterOptions make_three_node_options() {
  ClusterOptions options = make_reservation_options();
  options.pool_count = 3;
  return options;
}

// Small writes to many extents fill three nodes evenly.
constexpr uint64_t kSpreadBlockCount = 16;

// Fills three nodes to `percent` of their capacity, kills one, and returns the end block.
uint64_t fill_pool_and_kill_node(Scenario& scenario, uint64_t percent) {
  const uint64_t end_block = get_capacity_block_count(scenario) * 3 / 2 * percent / 100 /
                             kSpreadBlockCount * kBlocksPerExtent;
  for (uint64_t block = 0; block < end_block; block += kBlocksPerExtent) {
    scenario.write(0, block, kSpreadBlockCount);
  }
  scenario.flush(0);
  scenario.get_spare_node(NodeRole::kPool).kill();
  scenario.run_for(2s);
  return end_block;
}

TEST(SpaceReservation, OverwritesThatExceedTheReplacementsDelayNoOtherRequest) {
  const auto script = [](Scenario& scenario) {
    const uint64_t end_block = fill_pool_and_kill_node(scenario, 88);
    for (uint64_t block = 0; block < end_block; block += kBlocksPerExtent) {
      scenario.submit(0, kWrite, block, kSpreadBlockCount);
    }
    scenario.run_for(3s);
    scenario.write(1, 0, kSpreadBlockCount);
    scenario.flush(1);
    scenario.finish_scenario();
  };
  expect_need_for_rule("pool.promise_space", script, make_three_node_options());
}

TEST(SpaceReservation, WriteAcrossSlicesThatWaitsForSpaceDelaysNoRead) {
  const auto script = [](Scenario& scenario) {
    const uint64_t end_block = fill_pool_and_kill_node(scenario, 72);
    for (uint64_t block = 0; block < end_block; block += kBlocksPerExtent) {
      scenario.write(0, block, kSpreadBlockCount);
    }
    scenario.flush(0);
    scenario.run_for(1s);
    const RequestPointer write = scenario.submit(0, kWrite, kBlock, 2);
    scenario.run_for(1s);
    scenario.read(1);
    Scenario::require(!write->is_complete, "that the write waits");
    scenario.finish_scenario();
  };
  expect_need_for_rule("return_deferred_intent", script, make_three_node_options());
}

TEST(SpaceReservation, BalancingDoesNotFillANewDisk) {
  ClusterOptions options = make_three_node_options();
  options.control.base_slice_count = 256;
  const auto script = [](Scenario& scenario) {
    // The empty replicas are rebuilt first, which leaves the largest ones for the new disk.
    fill_to_percent(scenario, 126);
    scenario.flush(0);
    scenario.destroy_node(scenario.get_replica(0));
    scenario.run_for(2s);
    scenario.end_faults();
    scenario.run_for(10s);
    for (const auto& base : scenario.get_map()->base_slices) {
      Scenario::require(are_all_replicas_in_sync(*base), "that every move has ended");
    }
    for (const SimulatedNode& node : scenario.get_nodes()) {
      Scenario::require(node.get_metrics().front().pool_full_shard_count == 0, "no full shard");
    }
  };
  expect_need_for_rule("pool.report_usage", script, options);
}

TEST(SpaceReservation, ReplacementsMakeNoAllocationFail) {
  const auto script = [](Scenario& scenario) {
    const uint64_t end_block = fill_pool_and_kill_node(scenario, 72);
    const auto overwrite_extents = [&](uint64_t block_count) {
      for (uint64_t block = 0; block < end_block; block += kBlocksPerExtent) {
        scenario.write(0, block, block_count);
      }
      scenario.flush(0);
    };
    overwrite_extents(kSpreadBlockCount - 1);
    scenario.write(0, end_block);
    // This completes the replacements, and the next allocation waits until they have moved back.
    overwrite_extents(kSpreadBlockCount);
    scenario.run_for(1s);
    scenario.submit(0, kWrite, end_block + 1);
    scenario.finish_scenario();
  };
  expect_need_for_rule("pool.exclude_surplus_blocks", script, make_three_node_options());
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
        const RequestPointer write = scenario.submit(0, kWrite, block, kWriteBlockCount);
        scenario.wait_until("the overwrite completes", [&] { return write->is_complete; });
        scenario.wait_for(write);
        scenario.flush(0);
      }
    };
    return run_script(script, options, 1);
  };
  EXPECT_EQ(run_overwrites(false), "");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run_overwrites(true), ""), "timeout: the overwrite");
}

}  // namespace
}  // namespace symblock::simulation
