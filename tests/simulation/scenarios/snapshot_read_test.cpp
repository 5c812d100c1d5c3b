// Reads and listings of snapshots, beside locks, deletions and losses.
#include <gtest/gtest.h>

#include <cerrno>

#include "base/test_hooks.hpp"
#include "simulation/scenarios/hot_range.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;
using enum MessageType;

RequestPointer submit_snapshot_read(Scenario& scenario, const SnapshotHandle& snapshot,
                                    RequestType type = kRead) {
  RequestPointer request = snapshot.make_request(type, kBlock * kBlockSize, kBlockSize);
  scenario.get_host(1).submit(request);
  return request;
}

// The snapshot has an older version of kBlock than the volume. No cache has a block of it.
SnapshotHandle create_durable_snapshot(Scenario& scenario) {
  scenario.write(0);
  SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
  scenario.write(0);
  scenario.run_admin_request(snapshot.make_command(AdminOperation::kFlushSnapshots));
  scenario.refresh_host_maps();
  return snapshot;
}

TEST(SnapshotRead, WaitsUntilTheSnapshotIsDurable) {
  run_scenario("read_only_durable_snapshots", [](Scenario& scenario) {
    scenario.write(0);
    const SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
    scenario.refresh_host_maps();
    const RequestPointer read = submit_snapshot_read(scenario, snapshot);
    scenario.run_for(kShortDelay);
    scenario.read_back(snapshot);
    scenario.wait_for(read);
  });
}

TEST(SnapshotRead, CachedBlocksOfTheSnapshotAndTheVolumeAreSeparate) {
  run_scenario({}, [](Scenario& scenario) {
    const SnapshotHandle snapshot = create_durable_snapshot(scenario);
    for (int count = 0; count < 3; ++count) {
      scenario.wait_for(submit_snapshot_read(scenario, snapshot));
      scenario.read(1);
      scenario.write(0);
    }
    Scenario::require(scenario.get_home().get_metrics().front().read_miss_count == 1,
                      "one read from the pool");
    scenario.finish_scenario();
  });
}

TEST(SnapshotRead, IsNotCombinedWithAReadOfTheVolume) {
  const auto script = [](Scenario& scenario) {
    const SnapshotHandle snapshot = create_durable_snapshot(scenario);
    for (int count = 0; count < 40; ++count) {
      for (const size_t host_index : {0, 1, 2}) {
        scenario.submit(host_index, kRead);
        submit_snapshot_read(scenario, snapshot);
      }
      scenario.run_for(kShortDelay);
    }
    Scenario::require(test_hooks.probe_counts["controller.read_combined"] != 0, "combined reads");
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_hot_range_options(3));
}

TEST(SnapshotRead, WaitsForNoLock) {
  run_scenario({}, [](Scenario& scenario) {
    const SnapshotHandle snapshot = create_durable_snapshot(scenario);
    FrameTrap& trap = scenario.add_trap(
        match_part_frames(PartOperation::kStage, {}, scenario.get_home(kNextBlock).get_host()));
    const RequestPointer write = scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    const RequestPointer read = submit_snapshot_read(scenario, snapshot);
    scenario.run_for(kShortDelay);
    Scenario::require(read->is_complete && !write->is_complete, "that only the read completes");
    scenario.finish_scenario();
  });
}

TEST(SnapshotRead, ListingHasAnExtentThatOnlyTheSnapshotHas) {
  ClusterOptions options = make_scenario_options();
  options.client.min_listed_length = 1;
  const auto script = [](Scenario& scenario) {
    const SnapshotHandle snapshot = create_durable_snapshot(scenario);
    scenario.trim(0);
    scenario.wait_for(submit_snapshot_read(scenario, snapshot, kQueryAllocation));
    scenario.finish_scenario();
  };
  run_scenario("list_snapshot_extents", script, options);
}

TEST(SnapshotRead, FailsIfItsSnapshotIsDeletedBeforeThePoolAnswers) {
  run_scenario({}, [](Scenario& scenario) {
    const SnapshotHandle snapshot = create_durable_snapshot(scenario);
    FrameTrap& trap = scenario.add_trap(match_frames(kPoolRead));
    const RequestPointer read = submit_snapshot_read(scenario, snapshot);
    scenario.wait_for_trap(trap);
    scenario.delete_snapshot(snapshot);
    scenario.wait_for_snapshot_space();
    scenario.release_trap(trap);
    scenario.wait_for(read, ENODEV);
    scenario.finish_scenario();
  });
}

TEST(SnapshotRead, OthersSurviveADeletionDuringARebuildAndARestart) {
  run_scenario({}, [](Scenario& scenario) {
    const SnapshotHandle oldest = create_durable_snapshot(scenario);
    const SnapshotHandle deleted = create_durable_snapshot(scenario);
    const SnapshotHandle newest = create_durable_snapshot(scenario);
    SimulatedNode& source = scenario.get_replica(0);
    FrameTrap& trap = scenario.add_trap(match_frames(kReplicaCompare));
    scenario.destroy_node(scenario.get_replica(1));
    scenario.wait_for_trap(trap);
    scenario.delete_snapshot(deleted);
    scenario.end_faults();
    scenario.destroy_node(source);
    scenario.end_faults();
    scenario.empty_caches();
    for (const SnapshotHandle& snapshot : {oldest, newest}) scenario.read_back(snapshot);
    scenario.finish_scenario();
  });
}

TEST(SnapshotRead, LossOfCachesRemovesOnlyTheSnapshotThatIsNotDurable) {
  run_scenario({}, [](Scenario& scenario) {
    const SnapshotHandle durable = create_durable_snapshot(scenario);
    scenario.write(0);
    const SnapshotHandle cached = scenario.create_snapshot(scenario.volume);
    for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
    scenario.end_faults();
    scenario.refresh_host_maps();
    scenario.wait_for(scenario.submit(1, kRead), EIO);
    scenario.wait_for(submit_snapshot_read(scenario, cached), ENODEV);
    scenario.wait_for(submit_snapshot_read(scenario, durable));
    // An acceptance fails the older handles of the volume, and not those of the snapshot.
    const RequestPointer read = durable.make_request(kRead, kBlock * kBlockSize, kBlockSize);
    read->volume.open_version = scenario.get_map()->version;
    scenario.restore_volume(scenario.volume);
    scenario.get_host(1).submit(read);
    scenario.wait_for(read);
  });
}

TEST(SnapshotRead, DistrustedCacheDoesNotChangeADurableSnapshot) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0, kBlock - 1, 2);
    scenario.run_for(kShortDelay);
    SimulatedNode& home = scenario.get_home();
    const SimulatedNode::StorageSnapshot old_storage = home.take_storage_snapshot();
    scenario.trim(0, kBlock - 1);
    const SnapshotHandle snapshot = create_durable_snapshot(scenario);
    scenario.read_back(snapshot);
    scenario.write(0);
    home.kill();
    scenario.destroy_node(scenario.get_mirror());
    home.roll_back_storage(old_storage);
    scenario.end_faults();
    scenario.read_back(snapshot);
    scenario.restore_volume(scenario.volume);
    scenario.check_history();
  });
}

TEST(SnapshotRead, RangeThatThePoolHasLostFailsAfterTheAcceptance) {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  const auto script = [](Scenario& scenario) {
    const SnapshotHandle snapshot = create_durable_snapshot(scenario);
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (!node.is_controller()) scenario.destroy_node(node);
    }
    scenario.end_faults();
    scenario.restore_volume(scenario.volume);
    scenario.wait_for(submit_snapshot_read(scenario, snapshot), EIO);
    scenario.read_back(create_durable_snapshot(scenario));
    scenario.check_history();
  };
  run_scenario("fail_lost_snapshot_reads", script, options);
}

}  // namespace
}  // namespace symblock::simulation
