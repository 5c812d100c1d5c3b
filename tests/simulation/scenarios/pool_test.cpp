// Failures of pool nodes and their disks under a running cluster.
#include <gtest/gtest.h>

#include <cerrno>

#include "map/pool_placement.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

// Afterward only the pool node `survivor` and those that copy from it have kBlock.
void destroy_other_replica(Scenario& scenario, const SimulatedNode& survivor) {
  SimulatedNode& other = scenario.get_replica(&scenario.get_replica(0) == &survivor ? 1 : 0);
  scenario.destroy_node(other);
  other.start();
  scenario.wait_for_redundancy();
  scenario.empty_caches();
}

TEST(Pool, WronglyEvictedReplicaIsKeptUntilItsReplacementIsInSync) {
  run_scenario("pool.retain_replica", [](Scenario& scenario) {
    scenario.write(0);
    scenario.empty_caches();
    SimulatedNode& evicted = scenario.get_replica(0);
    SimulatedNode& source = scenario.get_replica(1);
    SimulatedNode& replacement = scenario.get_spare_node(NodeRole::kPool);
    // The replacement cannot store its copy.
    replacement.get_disks().front().get_options() = {.min_delay = 1s, .max_delay = 1s};
    evicted.set_proposals_held(true);
    evicted.get_process().set_paused(true);
    scenario.wait_for_eviction(evicted);
    evicted.get_process().set_paused(false);
    scenario.wait_until("the evicted node is admitted again",
                        [&] { return evicted.is_admitted(*scenario.get_map()); });
    scenario.destroy_node(source);
    replacement.get_disks().front().get_options() = {};
    scenario.finish_scenario();
  });
}

TEST(Pool, WriteBehindTheCopyCursorReachesTheNewReplica) {
  run_scenario("write_syncing_replicas", [](Scenario& scenario) {
    scenario.write(0);
    scenario.empty_caches();
    SimulatedNode& drained = scenario.get_replica(0);
    SimulatedNode& replacement = scenario.get_spare_node(NodeRole::kPool);
    replacement.set_proposals_held(true);
    scenario.run_admin_request(
        {.operation = AdminOperation::kDrainNode, .name = drained.get_name()});
    scenario.run_for(5 * kFailureTimeout);
    scenario.trim(0);
    replacement.set_proposals_held(false);
    scenario.wait_until("the drained node has no replica", [&] {
      return &scenario.get_replica(0) != &drained && &scenario.get_replica(1) != &drained;
    });
    destroy_other_replica(scenario, replacement);
    scenario.finish_scenario();
  });
}

TEST(Pool, RebuildStopsWhenTheCrashedNodeReturnsWithItsDisk) {
  const auto script = [](Scenario& scenario) {
    constexpr uint64_t kExtentCount = 256;
    constexpr uint64_t kBlockCount = 2;
    for (uint64_t extent = 0; extent < kExtentCount; ++extent) {
      scenario.write(0, extent * kBlocksPerExtent, kBlockCount);
    }
    scenario.flush(0);
    SimulatedNode& crashed = scenario.get_replica(0);
    crashed.kill();
    scenario.wait_for_eviction(crashed);
    crashed.start();
    scenario.wait_until("the admission", [&] { return crashed.is_admitted(*scenario.get_map()); });
    crashed.set_proposals_held(true);  // Its comparison takes longer than the whole rebuild would.
    scenario.run_for(3s);
    crashed.set_proposals_held(false);
    scenario.wait_for_redundancy();
    uint64_t copied_bytes = 0;
    for (SimulatedNode& node : scenario.get_nodes()) {
      copied_bytes += node.get_metrics().front().pool_copied_bytes;
    }
    Scenario::require(copied_bytes < kExtentCount * kBlockCount * kBlockSize / 4, "few copies");
    scenario.finish_scenario();
  };
  ClusterOptions options = make_scenario_options();
  options.control.base_slice_count = 256;  // Far more than are copied at once.
  options.control.shutdown.pool_restart_timeout = 5s;
  options.pool.rebuild_bytes_per_second = 512 << 10;
  EXPECT_EQ(run_script(script, options, 1), "");
  EXPECT_EQ(run_script(script, options, 1, "pool.await_returned_node"),
            "script: expected few copies");
}

ClusterOptions make_two_replica_options() {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  options.pool.checkpoint_interval_bytes = 64 << 10;
  options.controller.max_dirty_age = 20ms;
  return options;
}

TEST(Pool, TrimmedBlockDoesNotReturnWithAnOldDisk) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.wait_for_destage();
    SimulatedNode& replica = scenario.get_replica(0);
    const auto snapshot = replica.take_storage_snapshot();
    scenario.trim(0);
    // Raises the version floor, and causes checkpoints that drop the tombstone.
    for (int round = 0; round < 20; ++round) {
      scenario.write(0, 0, 12);
      scenario.wait_for_destage();
    }
    replica.kill();
    replica.roll_back_storage(snapshot);
    replica.start();
    scenario.wait_for_redundancy();
    destroy_other_replica(scenario, replica);
    scenario.finish_scenario();
  };
  run_scenario("pool.catch_up", script, make_two_replica_options());
}

TEST(Pool, VersionFloorStaysBelowOlderDirtyBlocks) {
  run_scenario("floor_below_dirty_blocks", [](Scenario& scenario) {
    scenario.write(0);
    scenario.trim(0, kBlock - 1);
    scenario.trim(0, kBlock - 2);
    scenario.empty_caches();
    scenario.finish_scenario();
  });
}

TEST(Pool, WriteIsNotAcknowledgedWithOneReplica) {
  const auto script = [](Scenario& scenario) {
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    scenario.write(0);
    SimulatedNode& evicted = scenario.get_replica(0);
    SimulatedNode& survivor = scenario.get_replica(1);
    evicted.kill();
    scenario.wait_for_eviction(evicted);
    scenario.submit(0, kWrite);
    scenario.run_for(kFailureTimeout);
    scenario.destroy_node(survivor);
    scenario.start_all();
    scenario.wait_for_redundancy();
    scenario.empty_caches();
    scenario.finish_scenario();
  };
  run_scenario("two_pool_replicas", script, make_two_replica_options());
}

TEST(Pool, WriteThatWaitsForASecondReplicaDelaysNoRead) {
  for (const bool has_mirror : {true, false}) {
    const auto script = [has_mirror](Scenario& scenario) {
      scenario.write(0, kBlock - 1, 2);
      scenario.empty_caches();
      if (!has_mirror) scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
      SimulatedNode& evicted = scenario.get_replica(0);
      evicted.kill();
      scenario.wait_for_eviction(evicted);
      const RequestPointer trim = scenario.submit(0, kTrim);
      scenario.run_for(kShortDelay);
      scenario.read(1, kBlock - 1);
      Scenario::require(!trim->is_complete, "that the trim waits");
      scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
      scenario.finish_scenario();
    };
    run_scenario({}, script, make_two_replica_options());
  }
}

TEST(Pool, BlocksStayDirtyAfterAFailedSync) {
  const auto script = [](Scenario& scenario) {
    SimulatedNode& replica = scenario.get_replica(0);
    DiskOptions& disk = replica.get_disks().front().get_options();
    disk.sync_error_probability = 1;
    scenario.write(0, 0, 12);
    scenario.run_for(kFailureTimeout);
    Scenario::require(scenario.get_home().get_metrics().front().dirty_bytes != 0, "dirty blocks");
    disk.sync_error_probability = 0;
    scenario.wait_for_destage();
    scenario.wait_for_redundancy();
    replica.cut_power();
    replica.start();
    scenario.wait_for_redundancy();
    destroy_other_replica(scenario, replica);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_two_replica_options());
}

TEST(Pool, DestageToAFullFileSystemIsRetriedOncePerSecond) {
  const auto script = [](Scenario& scenario) {
    SimulatedNode& replica = scenario.get_replica(0);
    const auto count_written_blocks = [&] {
      return replica.get_metrics().front().pool_written_bytes / kBlockSize;
    };
    DiskOptions& disk = replica.get_disks().front().get_options();
    const DiskOptions original_disk = disk;
    disk.write_error_probability = 1;
    disk.error_code = ENOSPC;
    scenario.write(0);
    scenario.wait_until("a destage", [&] { return count_written_blocks() != 0; });
    scenario.run_for(2500ms);
    Scenario::require(count_written_blocks() == 3, "2 retries");
    disk = original_disk;
    scenario.wait_for_destage();
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_two_replica_options());
}

TEST(Pool, DestroyedReplicasFailInsteadOfReturningZeros) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0);
    scenario.empty_caches();
    for (const size_t index : {0, 1}) scenario.destroy_node(scenario.get_replica(index));
    scenario.start_all();
    scenario.wait_for(scenario.submit(1, kRead), EIO);
    scenario.wait_for_redundancy();
    scenario.restore_volume(scenario.volume);
    scenario.read(1);
  });
}

TEST(Pool, LostRangeRefusesWritesAndCachedReads) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0, kBlock, 2);
    const std::array replicas{&scenario.get_replica(0), &scenario.get_replica(1)};
    for (SimulatedNode* replica : replicas) scenario.destroy_node(*replica);
    scenario.start_all();
    scenario.wait_for_quiescence();
    scenario.wait_for(scenario.submit(1, kRead), EIO);
    scenario.wait_for(scenario.submit(1, kWrite), EIO);
    scenario.wait_for(scenario.submit(1, kWrite, kBlock, 2), EIO);
    scenario.restore_volume(scenario.volume);
    scenario.finish_scenario();
  });
}

TEST(Pool, InterruptedWriteThatANewHomeHasShownDoesNotVanishSilently) {
  const auto script = [](Scenario& scenario) {
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    scenario.write(0, kBlock - 1, 2);
    SimulatedNode& failed = scenario.get_replica(0);
    SimulatedNode& survivor = scenario.get_replica(1);
    failed.get_process().set_paused(true);
    scenario.submit(0, kWrite);
    scenario.run_for(kShortDelay);
    scenario.get_host(0).kill();
    failed.kill();
    scenario.wait_for_eviction(failed);
    scenario.destroy_node(scenario.get_home());
    scenario.read(1);
    scenario.destroy_node(survivor);
    scenario.destroy_node(scenario.get_home());
    scenario.start_all();
    scenario.submit(1, kRead);
    scenario.wait_for_requests();
    scenario.check_history();
    // Only the interrupted write is gone.
    scenario.get_checker().require_block_survival({scenario.volume.id, kBlock - 1});
    scenario.accept_loss(scenario.volume);
    scenario.read(1, kBlock - 1);
  };
  for (const char* rule : {"pool.mark_sole_replica", "pool.compare_sole_replica"}) {
    run_scenario(rule, script, make_two_replica_options());
  }
}

}  // namespace
}  // namespace symblock::simulation
