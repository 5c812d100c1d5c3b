// Tombstones, payloads and a full file system do not keep the pool from serving.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cerrno>

#include "base/test_hooks.hpp"
#include "map/pool_replicas.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

TEST(SpaceReclamation, TrimsOfASplitBaseSliceDoNotUseUpTheCapacity) {
  ClusterOptions options = make_scenario_options();
  options.disk_size = 2 * kMinPoolShardCapacity;
  options.controller.max_dirty_age = std::chrono::hours(24);
  const auto script = [](Scenario& scenario) {
    scenario.split_slice();
    scenario.swap_slice();
    scenario.write(0);
    const size_t base_index = scenario.get_map()->get_base_index(scenario.get_key());
    const Counter& capacity = scenario.get_replica(0).get_metrics().front().capacity_bytes;
    const uint64_t initial_capacity = capacity;
    for (uint64_t block = kNextBlock, extent_count = 0; extent_count < 80;
         block += kBlocksPerExtent) {
      if (scenario.get_map()->get_base_index(scenario.get_key(block)) != base_index) continue;
      for (uint64_t offset = 0; offset < 80; offset += 2) scenario.submit(0, kTrim, block + offset);
      scenario.wait_for_requests();
      ++extent_count;
    }
    scenario.run_for(1s);
    Scenario::require(capacity > initial_capacity * 97 / 100, "that tombstones are collected");
    scenario.finish_scenario();
  };
  options.control.base_slice_count = 8;
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "pool.limit_tombstones"),
            "script: expected that tombstones are collected");
}

TEST(SpaceReclamation, FloorOfOneSliceSparesTheDirtyBlocksOfItsNeighbor) {
  run_scenario("pool.combine_floors", [](Scenario& scenario) {
    scenario.split_slice();
    scenario.write(0, kBlock - 1);
    scenario.trim(0);
    scenario.empty_caches();
    scenario.finish_scenario();
  });
}

TEST(SpaceReclamation, PayloadOfAnIntentThatWasLostWithTheCachesIsDeleted) {
  ClusterOptions options = make_scenario_options();
  options.controller.max_dirty_age = kShortDelay;
  options.control.mark_idle_timeout = 10s;
  const auto script = [](Scenario& scenario) {
    const auto has_stored_blocks = [&] {
      return std::ranges::any_of(scenario.get_nodes(), [](const SimulatedNode& node) {
        return !node.is_controller() && node.get_metrics().front().used_bytes != 0;
      });
    };
    FrameTrap& trap = scenario.add_trap(match_part_frames(
        PartOperation::kLockAndApply, {}, scenario.get_home(kNextBlock).get_host()));
    scenario.submit(0, kWrite, kBlock, 8);
    scenario.wait_for_trap(trap);
    scenario.run_for(3 * kShortDelay);
    Scenario::require(has_stored_blocks(), "a destaged payload");
    scenario.restart_host(0);
    scenario.lose_all_caches();
    scenario.wait_for(scenario.submit(1, kTrim, kBlock, 8));
    scenario.wait_until("the pool is empty", [&] { return !has_stored_blocks(); });
  };
  run_scenario("delete_orphaned_payloads", script, options, RuleKind::kLiveness);
}

TEST(SpaceReclamation, FlushSucceedsWhileOneFileSystemIsFull) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.get_replica(0).get_disks().front().get_options() = {.write_error_probability = 1,
                                                                 .error_code = ENOSPC};
    scenario.flush(0);
  };
  EXPECT_EQ(run_script(script, make_scenario_options(), 1), "");
}

constexpr DiskOptions kFullFileSystem{.write_error_probability = 1, .error_code = ENOSPC};

TEST(SpaceReclamation, LastReplicaOnAFullFileSystemServesReadsAndRebuilds) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 4;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.empty_caches();
    SimulatedNode& full_node = scenario.get_replica(0);
    SimulatedNode& destroyed_node = scenario.get_replica(1);
    const auto is_draining = [&] {
      return scenario.get_map()->find_node(full_node.get_name())->is_draining;
    };
    full_node.get_disks().front().get_options() = kFullFileSystem;
    scenario.destroy_node(destroyed_node);
    scenario.wait_for_eviction(destroyed_node);
    scenario.read(1);
    scenario.wait_for(scenario.submit_fua_write(0, kBlock - 1));
    Scenario::require(is_draining(), "that the full node is draining");
    full_node.get_disks().front().get_options() = {};
    scenario.wait_until("the node is resumed", std::not_fn(is_draining));
    scenario.finish_scenario();
  };
  run_scenario("pool.compare_on_full_file_system", script, options, RuleKind::kLiveness);
}

TEST(SpaceReclamation, ReplicasStayInSyncWhileEveryFileSystemIsFull) {
  ClusterOptions options = make_scenario_options();
  options.may_fill_file_system = true;
  const auto script = [](Scenario& scenario) {
    const auto set_disk_options = [&](const DiskOptions& disk_options) {
      for (SimulatedNode& node : scenario.get_nodes()) {
        if (!node.is_controller()) node.get_disks().front().get_options() = disk_options;
      }
    };
    scenario.write(0);
    set_disk_options(kFullFileSystem);
    scenario.wait_for(scenario.submit_flush(0), ENOSPC);
    scenario.run_for(2s);
    for (const auto& base : scenario.get_map()->base_slices) {
      Scenario::require(count_pool_replicas(*base, ReplicaState::kInSync) == 2, "two replicas");
    }
    scenario.read(1, kNextBlock);
    set_disk_options({});
    scenario.run_for(kFailureTimeout);
    scenario.finish_scenario();
  };
  run_scenario({}, script, options);
}

ClusterOptions make_overfilled_options() {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  options.disk_size = kMinPoolShardCapacity;
  options.shard_cache_size = 4 * kMinPoolShardCapacity;
  options.may_fill_pool = true;
  return options;
}

// The disabled rule accepts more than the pool can take, as release 0.1.0 did. Expected to fail: a
// recovering home serves nothing until it has destaged everything.
TEST(SpaceReclamation, CachesThatHoldMoreThanThePoolServeReadsAfterARestart) {
  const auto script = [](Scenario& scenario) {
    constexpr uint64_t kEndBlock = kMinPoolShardCapacity / kBlockSize;
    for (uint64_t block = 0; block < kEndBlock; block += 64)
      scenario.submit(block / 64 % 3, kWrite, block, 64);
    scenario.wait_for_requests();
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (node.is_controller()) node.kill();
    }
    scenario.start_all();
    for (uint64_t block = 0; block < kEndBlock; block += kBlocksPerExtent) {
      const RequestPointer read = scenario.submit(0, kRead, block);
      Scenario::require(scenario.run_until([&] { return read->is_complete; }, 5s), "a read");
    }
  };
  const std::string failure =
      run_script(script, make_overfilled_options(), 1, "limit_dirty_blocks");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure, ""), "expected a read");
}

// Leaves only an older cache copy, with more dirty data than two pool nodes can take. Returns
// whether the reads had to wait for the other pool nodes, which are drained until then.
bool do_reads_of_an_older_copy_wait(Scenario& scenario) {
  const auto change_spare_nodes = [&](AdminOperation operation) {
    for (uint32_t index = 3; index <= scenario.get_environment().options.pool_count; ++index) {
      scenario.run_admin_request({.operation = operation, .name = fmt::format("pool-{}", index)});
    }
  };
  change_spare_nodes(AdminOperation::kDrainNode);
  scenario.wait_for_quiescence();
  SimulatedNode& home = scenario.get_home();
  SimulatedNode& mirror = scenario.get_mirror();
  constexpr uint64_t kEndBlock = kMinPoolShardCapacity / kBlockSize;
  for (uint64_t block = 0; block < kEndBlock; block += kBlocksPerExtent)
    scenario.wait_for(scenario.submit_fua_write(0, block, 2));
  for (uint64_t block = 0; block < kEndBlock; block += 64)
    scenario.submit(block / 64 % 3, kWrite, block, 64);
  scenario.wait_for_requests();
  scenario.run_for(kFailureTimeout);
  mirror.kill();
  scenario.wait_for_eviction(mirror);
  for (uint64_t block = 0; block < kEndBlock; block += kBlocksPerExtent) {
    scenario.write(0, block);
    scenario.trim(0, block + 1);
  }
  scenario.destroy_node(home);
  scenario.start_all();
  for (uint64_t block = 0; block < kEndBlock; block += kBlocksPerExtent)
    scenario.submit(1, kRead, block, kBlocksPerExtent);
  const bool has_waited =
      !scenario.run_until([&] { return scenario.get_host(1).get_pending_requests().empty(); }, 30s);
  change_spare_nodes(AdminOperation::kResumeNode);
  scenario.wait_for_requests();
  scenario.wait_for(scenario.submit(1, kTrim, 0, kEndBlock));
  scenario.finish_scenario();
  return has_waited;
}

// Expected to fail for the same reason, but only after the history has passed its check.
TEST(SpaceReclamation, CopyThatExceedsThePoolServesNoReplacedBlock) {
  ClusterOptions options = make_overfilled_options();
  options.controller_count = 2;
  options.pool_count = 16;
  options.controller.max_dirty_age = std::chrono::hours(24);
  const auto script = [](Scenario& scenario) {
    Scenario::require(!do_reads_of_an_older_copy_wait(scenario), "reads without more pool nodes");
  };
  const std::string failure = run_script(script, options, 1, "limit_dirty_blocks");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure, ""), "expected reads without more pool nodes");
}

// Expected to fail: collection cannot work within the space that a file already has.
TEST(SpaceReclamation, OverwritesSucceedWhileEveryFileSystemIsFull) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  const auto script = [](Scenario& scenario) {
    scenario.wait_for(scenario.submit_fua_write(0));
    for (const size_t index : {0, 1}) {
      scenario.get_replica(index).get_disks().front().get_options() = {.write_error_probability = 1,
                                                                       .error_code = ENOSPC};
    }
    scenario.write(0);
    scenario.flush(0);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run_script(script, options, 1), ""), "errno 28");
}

// Expected to fail: the payload needs space beside the blocks that it overwrites.
TEST(SpaceReclamation, OverwriteSucceedsIfItsPayloadExceedsTheFreeSpace) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  options.disk_size = kMinPoolShardCapacity;
  options.shard_cache_size = 4 * kMinPoolShardCapacity;
  const auto script = [](Scenario& scenario) {
    constexpr uint64_t kEndBlock = uint64_t{5} * kBlocksPerExtent;
    for (uint64_t block = 0; block < kEndBlock; block += 64) scenario.write(0, block, 64);
    scenario.flush(0);
    scenario.write(0, 0, kEndBlock);
  };
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run_script(script, options, 1), ""), "offset 0 length 5242880");
}

TEST(SpaceReclamation, WaitingTrimDelaysNoPlainWriteOfItsVolume) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  const auto script = [](Scenario& scenario) {
    SimulatedNode& replica = scenario.get_replica(0);
    replica.get_process().set_paused(true);
    scenario.submit(0, kTrim);
    scenario.wait_for_eviction(replica);
    scenario.write(1, kBlock - 1);
  };
  run_scenario("commit_independent_records", script, options, RuleKind::kLiveness);
}

}  // namespace
}  // namespace symblock::simulation
