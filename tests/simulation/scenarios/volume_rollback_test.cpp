// Writes from before the rollback of a volume that arrive during it or after it.
#include <gtest/gtest.h>

#include <cerrno>

#include "simulation/cluster/simulated_rollback.hpp"
#include "simulation/scenarios/part_frames.hpp"

namespace symblock::simulation {
namespace {

SnapshotHandle create_durable_snapshot(Scenario& scenario) {
  scenario.write(0, kBlock, 2);
  SnapshotHandle snapshot = scenario.create_snapshot(scenario.volume);
  scenario.read_back(snapshot);
  return snapshot;
}

void wait_for_success(Scenario& scenario, const SimulatedRollback& rollback) {
  scenario.wait_until("the rollback has ended", [&] { return rollback.has_ended(); });
  Scenario::require(rollback.has_succeeded(), "the rollback has succeeded");
}

TEST(VolumeRollback, WriteWhoseIntentWouldFollowTheCutIsUndone) {
  run_scenario("undo_intent_at_rollback", [](Scenario& scenario) {
    const SnapshotHandle snapshot = create_durable_snapshot(scenario);
    FrameTrap& trap = scenario.add_trap(match_part_at(PartOperation::kStage, kNextBlock));
    scenario.submit(0, RequestType::kWrite, kBlock, 2);
    scenario.wait_for_trap(trap);
    const SimulatedRollback rollback(scenario, scenario.get_host(1), {snapshot});
    scenario.wait_until("the discarded data has its cut", [&] {
      return scenario.get_map()->get_cuts(scenario.volume.id).size() == 2;
    });
    scenario.run_for(kShortDelay);
    scenario.release_trap(trap);
    wait_for_success(scenario, rollback);
    scenario.refresh_host_maps();
    scenario.finish_scenario();
  });
}

TEST(VolumeRollback, WriteThatArrivesAfterTheRollbackFails) {
  run_scenario({}, [](Scenario& scenario) {
    const SnapshotHandle snapshot = create_durable_snapshot(scenario);
    scenario.write(0);
    FrameTrap& trap =
        scenario.add_trap(match_frames(MessageType::kIoRequest, scenario.get_host(0).get_name()));
    const RequestPointer write = scenario.submit(0, RequestType::kWrite);
    scenario.wait_for_trap(trap);
    const SimulatedRollback rollback(scenario, scenario.get_host(1), {snapshot});
    wait_for_success(scenario, rollback);
    scenario.release_trap(trap);
    scenario.wait_for(write, EIO);
    scenario.refresh_host_maps();
    scenario.finish_scenario();
  });
}

TEST(VolumeRollback, BatteryBackedVolumeIsDestagedBeforeItReopens) {
  const auto script = [](Scenario& scenario) {
    scenario.use_new_volume(WritePolicy::kBatteryBacked);
    const SnapshotHandle snapshot = create_durable_snapshot(scenario);
    scenario.write(0);
    const SimulatedRollback rollback(scenario, scenario.get_host(1), {snapshot});
    wait_for_success(scenario, rollback);
    scenario.run_for(kShortDelay);
    Scenario::require(scenario.get_home().get_metrics().front().dirty_bytes == 0,
                      "the restored block is not dirty");
    scenario.refresh_host_maps();
    scenario.finish_scenario();
  };
  run_scenario({}, script);
  EXPECT_EQ(run_script(script, make_scenario_options(), 1, "closed_volume_flush_destages"),
            "script: expected the restored block is not dirty");
}

}  // namespace
}  // namespace symblock::simulation
