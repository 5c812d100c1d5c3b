// Deleted volumes: their undeletion, and their purge by age and for space.
#include <gtest/gtest.h>

#include "map/deleted_volumes.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

void delete_volume(Scenario& scenario, const Volume& volume) {
  scenario.get_checker().begin_volume_deletion(volume.id);
  scenario.run_admin_request({.operation = AdminOperation::kDeleteVolumes,
                              .names = {volume.name},
                              .includes_snapshots = true});
  scenario.refresh_host_maps();
}

void undelete_volume(Scenario& scenario, const Volume& volume) {
  scenario.run_admin_request(
      {.operation = AdminOperation::kUndeleteVolume, .new_name = volume.name, .ids = {volume.id}});
  scenario.refresh_host_maps();
}

bool is_purged(Scenario& scenario, const Volume& volume) {
  return scenario.get_map()->find_volume(volume.id) == nullptr;
}

// Writes a new volume until it has `max_block_count` blocks or the pool is full.
Volume write_new_volume(Scenario& scenario, uint64_t max_block_count = UINT64_MAX) {
  scenario.use_new_volume(WritePolicy::kWriteThrough);
  for (uint64_t block = 0; block < max_block_count; block += 8) {
    const RequestPointer write = scenario.submit(0, kWrite, block, 8);
    scenario.wait_until("the write completes", [&] { return write->is_complete; });
    if (write->error == ENOSPC) break;
  }
  return scenario.volume;
}

ClusterOptions make_undelete_space_options() {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  options.pool.checkpoint_interval_bytes = 64 << 10;
  options.disk_size = kMinPoolShardCapacity;
  options.may_fill_pool = true;
  return options;
}

TEST(Undelete, KeepsDirtyDataAndSnapshotsThroughATakeover) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0, kBlock, 2);
    const SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
    scenario.write(0);
    delete_volume(scenario, scenario.volume);
    for (const RequestType type : {kRead, kWrite, kTrim, kQueryAllocation}) {
      scenario.wait_for(scenario.submit(1, type), ENODEV);
    }
    scenario.wait_for(scenario.submit_flush(1), ENODEV);
    scenario.destroy_node(scenario.get_home());
    scenario.end_faults();
    scenario.empty_caches();
    undelete_volume(scenario, scenario.volume);
    scenario.read_back(snapshot);
    scenario.finish_scenario();
  });
}

// The write's host has had ENODEV, and would overwrite the writes that follow the undeletion.
TEST(Undelete, OldHandleStaysInvalid) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    const RequestPointer write = make_request(kWrite, scenario.volume, 0, kBlockSize);
    write->volume.open_version = scenario.get_map()->version;
    delete_volume(scenario, scenario.volume);
    undelete_volume(scenario, scenario.volume);
    scenario.get_host(0).submit(write);
    scenario.wait_until("the write completes", [&] { return write->is_complete; });
    if (write->error != EIO) throw SimulationFailure("an old handle has written");
    scenario.finish_scenario();
  };
  run_scenario("map.undeletion_invalidates_handles", script);
}

TEST(Undelete, LossOfADeletedVolumeShowsOnlyAfterItsUndeletion) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0);
    delete_volume(scenario, scenario.volume);
    for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
    scenario.end_faults();
    const auto is_reported = [&] {
      const HealthSummary summary = summarize_health(*scenario.get_map());
      return std::ranges::count(summary.lost_volumes, scenario.volume.id) != 0;
    };
    Scenario::require(!is_reported(), "no loss of a deleted volume in the status");
    undelete_volume(scenario, scenario.volume);
    Scenario::require(is_reported(), "the loss in the status");
    scenario.wait_for(scenario.submit(1, kRead), EIO);
    scenario.restore_volume(scenario.volume);
    scenario.check_history();
  });
}

TEST(Undelete, VolumeIsPurgedAfterTheRetentionAlsoByANewPlanner) {
  ClusterOptions options = make_scenario_options();
  options.control.deleted_volume_retention = 3s;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    delete_volume(scenario, scenario.volume);
    scenario.run_for(2s);
    for (SimulatedNode& node : scenario.get_nodes()) node.kill();
    scenario.start_all();
    scenario.run_for(900ms);
    Scenario::require(!is_purged(scenario, scenario.volume), "no purge during the retention");
    Scenario::require(scenario.run_until([&] { return is_purged(scenario, scenario.volume); }, 1s),
                      "a purge after the retention");
  };
  run_scenario({}, script, options);
}

TEST(Undelete, WritesToAFullPoolWaitForThePurgeOfTheOldestVolumeWithData) {
  const auto script = [](Scenario& scenario) {
    const Volume empty_volume = scenario.volume;
    const Volume newer_volume = write_new_volume(scenario, 64);
    const Volume older_volume = write_new_volume(scenario);
    scenario.get_environment().options.may_fill_pool = false;
    delete_volume(scenario, empty_volume);
    // The writes arrive before the pool shards' next ticks.
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    scenario.get_checker().begin_volume_deletion(older_volume.id);
    scenario.run_admin_request(
        {.operation = AdminOperation::kDeleteVolumes, .names = {older_volume.name}});
    scenario.write(0, 0, 8);
    delete_volume(scenario, newer_volume);
    for (uint64_t block = 8; block < kBlocksPerExtent; block += 8) scenario.write(0, block, 8);
    Scenario::require(is_purged(scenario, older_volume) && !is_purged(scenario, newer_volume) &&
                          !is_purged(scenario, empty_volume),
                      "the purge of only the oldest volume with data");
    undelete_volume(scenario, newer_volume);
    scenario.read_back(newer_volume);
    scenario.finish_scenario();
  };
  run_scenario("pool.purge_before_refusal", script, make_undelete_space_options());
}

TEST(Undelete, DeletionReturnsOnceThePoolNodesKnowOfIt) {
  const auto script = [](Scenario& scenario) {
    const Volume old_volume = write_new_volume(scenario);
    scenario.get_environment().options.may_fill_pool = false;
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    FrameTrap& trap = scenario.add_trap([](const Frame& frame) {
      return frame.header.type == MessageType::kMapUpdate &&
             *frame.stream.destination_host != "operator";
    });
    scenario.get_world().schedule(2 * kShortDelay, [&] { scenario.release_trap(trap); });
    scenario.get_checker().begin_volume_deletion(old_volume.id);
    scenario.run_admin_request(
        {.operation = AdminOperation::kDeleteVolumes, .names = {old_volume.name}});
    scenario.write(0, 0, 8);
    scenario.finish_scenario();
  };
  run_scenario("control.fence_old_handles", script, make_undelete_space_options());
}

// The clone has no block of its own, and keeps all of its purged parent's.
TEST(Undelete, EmptyCloneIsPurgedForItsParentsSpace) {
  const auto script = [](Scenario& scenario) {
    const uint64_t block_count =
        scenario.get_node("pool-1").get_metrics().front().capacity_bytes / kBlockSize * 2 / 3;
    const Volume parent = write_new_volume(scenario, block_count);
    const SnapshotHandle snapshot = scenario.create_snapshot(parent);
    scenario.run_admin_request(snapshot.make_command(AdminOperation::kFlushSnapshots));
    scenario.run_admin_request({.operation = AdminOperation::kCloneVolumes,
                                .name = snapshot.make_command({}).names.front(),
                                .names = {"clone"}});
    delete_volume(scenario, parent);
    scenario.run_admin_request({.operation = AdminOperation::kPurgeVolumes, .ids = {parent.id}});
    delete_volume(scenario, Volume(*scenario.get_map()->find_volume("clone")));
    scenario.get_environment().options.may_fill_pool = false;
    write_new_volume(scenario, block_count);
    scenario.finish_scenario();
  };
  run_scenario("pool.purge_last_clones", script, make_undelete_space_options());
}

TEST(Undelete, DelayedPurgeSparesAVolumeThatWasUndeleted) {
  const auto script = [](Scenario& scenario) {
    const Volume volume = write_new_volume(scenario);
    for (const char* name : {"pool-1", "pool-2"}) scenario.get_node(name).set_proposals_held(true);
    delete_volume(scenario, volume);
    scenario.run_for(kFailureTimeout);
    undelete_volume(scenario, volume);
    scenario.end_faults();
    scenario.run_for(kFailureTimeout);
    if (is_purged(scenario, volume)) throw SimulationFailure("a live volume was purged");
    scenario.finish_scenario();
  };
  run_scenario("map.purge_skips_undeleted_volumes", script, make_undelete_space_options());
}

// The pool is not full, but the payload of a large write across slices does not fit.
TEST(Undelete, LargeOverwriteAsksForAPurge) {
  ClusterOptions options = make_undelete_space_options();
  options.shard_cache_size = size_t{32} << 20;
  const auto script = [](Scenario& scenario) {
    constexpr uint64_t kBlockCount = 2 * kBlocksPerExtent;
    const Volume volume = write_new_volume(scenario, kBlockCount);
    const Volume filler = write_new_volume(scenario);
    scenario.wait_for(scenario.submit(0, kTrim, 0, 64));
    scenario.run_for(10 * kFailureTimeout);
    scenario.volume = volume;
    delete_volume(scenario, filler);
    scenario.run_for(10 * kFailureTimeout);
    Scenario::require(!is_purged(scenario, filler), "no purge without a need");
    scenario.write(0, 0, kBlockCount);
    Scenario::require(is_purged(scenario, filler), "a purge");
    scenario.finish_scenario();
  };
  run_scenario("request_purge_for_payload", script, options);
}

// After a power failure, the pool shards keep space for the cache of a controller that starts late.
// Returns a write to an unallocated block, which has waited for that space.
RequestPointer submit_write_without_controller(Scenario& scenario, SimulatedNode& controller) {
  for (SimulatedNode& node : scenario.get_nodes()) node.kill();
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (&node == &controller) continue;
    if (node.get_name().starts_with("controller")) node.erase_storage();
    node.start();
  }
  scenario.wait_until("an interim home",
                      [&] { return summarize_health(*scenario.get_map()).interim_count != 0; });
  const RequestPointer write = scenario.submit(0, kWrite);
  scenario.run_for(60 * kFailureTimeout);
  return write;
}

TEST(Undelete, WaitThatNoPurgeEndsSparesDeletedVolumes) {
  ClusterOptions options = make_undelete_space_options();
  options.shard_cache_size = 2 * options.disk_size;
  const auto script = [](Scenario& scenario) {
    const Volume dirty_volume = scenario.volume;
    SimulatedNode& controller = scenario.get_home();
    const Volume deleted_volume = write_new_volume(scenario, 64);
    delete_volume(scenario, deleted_volume);
    scenario.volume = dirty_volume;
    scenario.write(0);
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    const RequestPointer write = submit_write_without_controller(scenario, controller);
    Scenario::require(!write->is_complete, "a write that waits for the controller");
    if (is_purged(scenario, deleted_volume)) {
      throw SimulationFailure("a deleted volume was purged for a write that still waits");
    }
    controller.start();
    scenario.wait_for(write);
    undelete_volume(scenario, deleted_volume);
    scenario.read_back(deleted_volume);
  };
  run_scenario("pool.purge_only_to_end_restriction", script, options);
}

// Two nodes of three can hold all the data only without the deleted volume.
TEST(Undelete, BlockedRebuildPurgesDeletedVolumes) {
  ClusterOptions options = make_undelete_space_options();
  options.pool_count = 3;
  options.control.base_slice_count = 32;
  const auto script = [](Scenario& scenario) {
    const uint64_t block_count =
        scenario.get_node("pool-1").get_metrics().front().capacity_bytes / kBlockSize;
    const Volume filler = write_new_volume(scenario, block_count / 2);
    write_new_volume(scenario, block_count * 6 / 10);
    delete_volume(scenario, filler);
    SimulatedNode& node = scenario.get_node("pool-1");
    node.kill();
    scenario.wait_for_eviction(node);
    scenario.poll_until("the pool is redundant", [&] {
      return summarize_health(*scenario.get_map()).pool_degraded_count == 0;
    });
    scenario.finish_scenario();
  };
  run_scenario("pool.purge_after_waits", script, options, RuleKind::kLiveness);
}

}  // namespace
}  // namespace symblock::simulation
