// A snapshot's blocks that are still in the caches when they are overwritten or trimmed.
#include <gtest/gtest.h>

#include <algorithm>
#include <cerrno>

#include "base/test_hooks.hpp"
#include "simulation/cluster/cache_damage.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;
using enum MessageType;

SnapshotHandle snapshot_dirty_block(Scenario& scenario) {
  scenario.write(0);
  return scenario.create_snapshot(scenario.volume);
}

// Leaves kBlock dirty, and its previous version preserved, in both caches.
SnapshotHandle preserve_block(Scenario& scenario) {
  SnapshotHandle snapshot = snapshot_dirty_block(scenario);
  scenario.write(0);
  scenario.write(0, kBlock - 1);  // The mirror commits a record when it gets the next.
  Scenario::require(
      test_hooks.probe_counts["cache.block_preserved"] == 2 || !test_hooks.disabled_rule.empty(),
      "a preserved slot in both caches");
  return snapshot;
}

void finish_with_snapshot(Scenario& scenario, const SnapshotHandle& snapshot) {
  scenario.end_faults();
  scenario.read_back(snapshot);
  scenario.finish_scenario();
}

void replace_home(Scenario& scenario) {
  SimulatedNode& mirror = scenario.get_mirror();
  scenario.destroy_node(scenario.get_home());
  scenario.wait_for_home(mirror);
  scenario.read(1);
}

void wait_for_new_mirror(Scenario& scenario, const SimulatedNode& node) {
  scenario.wait_until("the copy is the mirror", [&] {
    return scenario.get_slice().mirror && &scenario.get_mirror() == &node;
  });
}

TEST(SnapshotCache, OverwriteKeepsTheSnapshotsVersion) {
  const auto script = [](Scenario& scenario) {
    finish_with_snapshot(scenario, preserve_block(scenario));
  };
  run_scenario("preserve_dirty_block", script);
  run_scenario("flush_preserved_blocks", script);
}

TEST(SnapshotCache, TrimReachesThePoolBeforeThePreservedVersion) {
  run_scenario("preserve_at_trim", [](Scenario& scenario) {
    const SnapshotHandle snapshot = snapshot_dirty_block(scenario);
    scenario.trim(0);
    scenario.read(1);
    finish_with_snapshot(scenario, snapshot);
  });
}

TEST(SnapshotCache, FuaWriteReachesThePoolBeforeThePreservedVersion) {
  const auto script = [](Scenario& scenario) {
    const SnapshotHandle snapshot = snapshot_dirty_block(scenario);
    // The second one carries a version floor from after the first one's commit.
    for (int count = 0; count < 2; ++count) scenario.wait_for(scenario.submit_fua_write(0));
    finish_with_snapshot(scenario, snapshot);
  };
  run_scenario("pool.insert_late_version", script);
  run_scenario("floor_below_dirty_blocks", script);
}

TEST(SnapshotCache, MirrorHasThePreservedVersionAtATakeover) {
  run_scenario("preserve_dirty_block", [](Scenario& scenario) {
    const SnapshotHandle snapshot = preserve_block(scenario);
    replace_home(scenario);
    finish_with_snapshot(scenario, snapshot);
  });
}

TEST(SnapshotCache, RestartedControllersRecoverThePreservedVersion) {
  run_scenario({}, [](Scenario& scenario) {
    const SnapshotHandle snapshot = preserve_block(scenario);
    scenario.trim(0);
    for (SimulatedNode& node : scenario.get_nodes()) node.kill();
    finish_with_snapshot(scenario, snapshot);
  });
}

TEST(SnapshotCache, BlockIsPreservedWhileAFlushSendsIt) {
  run_scenario({}, [](Scenario& scenario) {
    const SnapshotHandle snapshot = snapshot_dirty_block(scenario);
    FrameTrap& trap = scenario.add_trap(match_frames(kPoolWrite, scenario.get_home().get_host()));
    const RequestPointer flush = scenario.submit_flush(1);
    scenario.wait_for_trap(trap);
    scenario.write(0);
    scenario.release_trap(trap);
    scenario.wait_for(flush);
    scenario.run_for(kShortDelay);
    replace_home(scenario);
    finish_with_snapshot(scenario, snapshot);
  });
}

TEST(SnapshotCache, SplitAndSwapKeepThePreservedVersion) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0, kBlock - 2, 3);
    const SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
    scenario.write(0, kBlock - 2, 3);
    scenario.split_slice();
    scenario.swap_slice();
    finish_with_snapshot(scenario, snapshot);
  });
}

TEST(SnapshotCache, SliceCopyKeepsATrimmedBlockInvisible) {
  run_scenario("copy_preserved_state", [](Scenario& scenario) {
    const SnapshotHandle snapshot = snapshot_dirty_block(scenario);
    scenario.trim(0);
    SimulatedNode& target = scenario.get_spare_node();
    scenario.start_copy(target);
    wait_for_new_mirror(scenario, target);
    replace_home(scenario);
    finish_with_snapshot(scenario, snapshot);
  });
}

TEST(SnapshotCache, BlockIsPreservedWhileASliceCopyFetchesIt) {
  run_scenario("resend_preserved_blocks", [](Scenario& scenario) {
    const SnapshotHandle snapshot = snapshot_dirty_block(scenario);
    SimulatedNode& target = scenario.get_spare_node();
    FrameTrap& trap = scenario.add_trap(match_frames(kCopyRead));
    scenario.start_copy(target);
    scenario.wait_for_trap(trap);
    scenario.write(0);
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    wait_for_new_mirror(scenario, target);
    replace_home(scenario);
    finish_with_snapshot(scenario, snapshot);
  });
}

TEST(SnapshotCache, ReturningMirrorPreservesABlockThatWasTrimmedMeanwhile) {
  run_scenario("resync.adopt_listed_state", [](Scenario& scenario) {
    const SnapshotHandle snapshot = snapshot_dirty_block(scenario);
    scenario.write(0, kBlock - 1);
    SimulatedNode& home = scenario.get_home();
    SimulatedNode& mirror = scenario.get_mirror();
    home.set_proposals_held(true);
    scenario.cut_off({mirror.get_host()});
    scenario.wait_for_eviction(mirror);
    scenario.trim(0);
    scenario.get_network().heal();
    scenario.wait_until("the retained copy is syncing", [&] {
      const Slice slice = scenario.get_slice();
      return slice.syncing && slice.syncing->shard == scenario.get_shard(mirror);
    });
    home.set_proposals_held(false);
    wait_for_new_mirror(scenario, mirror);
    replace_home(scenario);
    finish_with_snapshot(scenario, snapshot);
  });
}

TEST(SnapshotCache, DamagedPreservedVersionIsRepairedFromTheMirror) {
  const auto script = [](Scenario& scenario) {
    const SnapshotHandle snapshot = preserve_block(scenario);
    corrupt_cached_block(scenario.get_home(), {scenario.volume.id, kBlock});
    finish_with_snapshot(scenario, snapshot);
  };
  run_scenario("repair_cached_blocks", script, make_scenario_options(), RuleKind::kLiveness);
}

TEST(SnapshotCache, DamagedPreservedVersionIsRepairedFromThePoolsHistory) {
  run_scenario("repair_snapshot_version", [](Scenario& scenario) {
    const SnapshotHandle snapshot = preserve_block(scenario);
    SimulatedNode& home = scenario.get_home();
    // Only one replica gets both versions.
    FrameTrap& trap = scenario.add_trap(
        match_frames(kPoolWrite, home.get_host(), scenario.get_replica(1).get_host()));
    scenario.submit_flush(1);
    scenario.run_for(kShortDelay);
    scenario.wait_for_trap(trap);
    corrupt_cached_block(scenario.get_mirror(), {scenario.volume.id, kBlock});
    scenario.destroy_node(home);
    scenario.wait_for_eviction(home);
    scenario.run_for(kShortDelay);
    scenario.end_faults();
    scenario.flush(1);
    scenario.destroy_node(scenario.get_replica(0));
    finish_with_snapshot(scenario, snapshot);
  });
}

TEST(SnapshotCache, DamagedVersionOfADeletedSnapshotFailsNoFlush) {
  for (const bool has_later_snapshot : {false, true}) {
    run_scenario("ignore_damage_of_deleted_snapshot", [=](Scenario& scenario) {
      const SnapshotHandle deleted = snapshot_dirty_block(scenario);
      scenario.trim(0);
      if (has_later_snapshot) scenario.create_snapshot(scenario.volume);
      scenario.delete_snapshot(deleted);
      for (SimulatedNode* node : {&scenario.get_home(), &scenario.get_mirror()}) {
        corrupt_cached_block(*node, {scenario.volume.id, kBlock});
      }
      SimulatedNode& target = scenario.get_spare_node();
      scenario.start_copy(target);
      wait_for_new_mirror(scenario, target);
      scenario.flush(1);
      scenario.finish_scenario();
    });
  }
}

TEST(SnapshotCache, ShutdownWithoutTheDatabaseStoresThePreservedVersion) {
  run_scenario({}, [](Scenario& scenario) {
    const SnapshotHandle snapshot = preserve_block(scenario);
    scenario.get_network().set_isolated(MemoryDatabase::kHost, true);
    for (SimulatedNode& node : scenario.get_nodes()) node.shut_down();
    scenario.wait_until("the nodes exit", [&] {
      return std::ranges::none_of(scenario.get_nodes(), &SimulatedNode::is_running);
    });
    for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
    finish_with_snapshot(scenario, snapshot);
  });
}

TEST(SnapshotCache, VersionOfADeletedSnapshotIsNotDestaged) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.delete_snapshot(preserve_block(scenario));
    scenario.run_for(kShortDelay);
    scenario.flush(0);
    Scenario::require(scenario.get_home().get_metrics().front().destaged_bytes == 2 * kBlockSize,
                      "that only the volume's two blocks are destaged");
    scenario.finish_scenario();
  });
}

}  // namespace
}  // namespace symblock::simulation
