// A snapshot becomes durable only once the pool has all its blocks.
#include <gtest/gtest.h>

#include "map/snapshot_table.hpp"
#include "simulation/scenarios/scripted_cut.hpp"
#include "wire/pool_messages.hpp"

namespace symblock::simulation {
namespace {

bool is_marked_durable(Scenario& scenario, const SnapshotHandle& snapshot) {
  return is_snapshot_durable(*scenario.get_map(), snapshot.volume.id, snapshot.cut_version);
}

// Reads the snapshot, unless a loss has removed it, and then what is left of the volume.
void check_snapshot_after_loss(Scenario& scenario, const SnapshotHandle& snapshot) {
  scenario.lose_all_caches();
  if (scenario.get_map()->find_snapshot(snapshot.id) != nullptr) scenario.read_back(snapshot);
  scenario.check_history();
}

TEST(SnapshotState, StaysCachedUntilAFlush) {
  for (const std::string_view rule : {"destage_before_durable", "flush_before_durable"}) {
    run_scenario(rule, [](Scenario& scenario) {
      scenario.write(0);
      const SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
      scenario.run_for(300ms);
      scenario.read_back(snapshot);
      scenario.finish_scenario();
    });
  }
}

TEST(SnapshotState, FlushOfOneVolumeLeavesTheOthersOfItsGroupCached) {
  run_scenario({}, [](Scenario& scenario) {
    const Volume first_volume = scenario.volume;
    scenario.write(0);
    scenario.use_new_volume(WritePolicy::kBatteryBacked);
    scenario.write(0);
    std::vector<SnapshotHandle> snapshots;
    scenario.submit_snapshot_creation({first_volume, scenario.volume}, "group",
                                      [&](const auto& result) { snapshots = result; });
    scenario.wait_until("the snapshots are created", [&] { return !snapshots.empty(); });
    scenario.read_back(snapshots.back());
    Scenario::require(!is_marked_durable(scenario, snapshots.front()), "a cached snapshot");
    check_snapshot_after_loss(scenario, snapshots.back());
    Scenario::require(scenario.get_map()->find_snapshot(snapshots.back().id)->volume_ids ==
                          std::vector{scenario.volume.id},
                      "that the loss removes only the volume that was not flushed");
  });
}

TEST(SnapshotState, BecomesDurableByAgeUnderOverwrites) {
  ClusterOptions options = make_scenario_options();
  options.controller.max_dirty_age = 500ms;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    const SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
    for (int count = 0; count < 50; ++count) {
      scenario.write(0);
      scenario.run_for(20ms);
    }
    Scenario::require(is_marked_durable(scenario, snapshot), "a durable snapshot");
    check_snapshot_after_loss(scenario, snapshot);
  };
  run_scenario({}, script, options);
}

TEST(SnapshotState, IsNotDurableWhileANewHomeHasItsBlockInTheLog) {
  const auto script = [](Scenario& scenario) {
    scenario.add_trap(match_frames(MessageType::kSliceProgress, scenario.get_home().get_host()));
    scenario.write(0);
    const SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
    const auto is_pool_write = match_frames(MessageType::kPoolWrite);
    scenario.add_trap([&scenario, is_pool_write](const Frame& frame) {
      return is_pool_write(frame) && load_value<PoolWriteRequest>(frame.body.data()).slice_key ==
                                         scenario.get_slice().first_key;
    });
    scenario.destroy_node(scenario.get_home());
    scenario.run_for(1500ms);
    check_snapshot_after_loss(scenario, snapshot);
  };
  run_scenario("commit_before_durable", script, make_cut_options());
}

TEST(SnapshotState, LossOfCachesRemovesACachedSnapshot) {
  run_scenario("map.loss_removes_cached_snapshots", [](Scenario& scenario) {
    scenario.write(0);
    check_snapshot_after_loss(scenario, scenario.create_snapshot(scenario.volume));
  });
}

TEST(SnapshotState, LossOfCachesEndsACreation) {
  for (const SnapshotState state : {SnapshotState::kPreparing, SnapshotState::kCut}) {
    run_scenario({}, [state](Scenario& scenario) {
      scenario.write(0);
      ScriptedCut cut(scenario);
      cut.submit();
      cut.wait_for_state(state);
      scenario.lose_all_caches();
      scenario.wait_until("the command fails", [&] { return cut.is_answered(); });
      Scenario::require(scenario.get_map()->snapshots->empty(), "no snapshot");
    });
  }
}

}  // namespace
}  // namespace symblock::simulation
