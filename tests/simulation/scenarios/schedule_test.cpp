// Schedules through failures of the planner, and the limit on the rate of cuts.
#include <gtest/gtest.h>

#include "control/cut_limiter.hpp"
#include "map/snapshot_table.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

constexpr uint32_t kIntervalSeconds = 3;

SimulatedNode& get_planner(Scenario& scenario) {
  const MapPointer map = scenario.get_map();
  return scenario.get_node(map->list_up_nodes(NodeRole::kController).front()->name);
}

TEST(Schedule, CrashOfThePlannerAtEachStepRepeatsAndSkipsNoRun) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.write(0);
    scenario.run_admin_request({.operation = AdminOperation::kCreateSchedule,
                                .name = "often",
                                .names = {scenario.volume.name},
                                .schedule = {kIntervalSeconds, 100}});
    for (const SnapshotState state :
         {SnapshotState::kCached, SnapshotState::kPreparing, SnapshotState::kCut}) {
      const SnapshotId id = scenario.get_map()->settings.next_snapshot_id;
      scenario.wait_until("the next run has reached the state", [&] {
        const Snapshot* snapshot = scenario.get_map()->find_snapshot(id);
        return snapshot != nullptr && snapshot->state >= state;
      });
      get_planner(scenario).kill();
      scenario.run_for(1s);
      scenario.write(0);
      scenario.end_faults();
    }
    scenario.run_for(std::chrono::seconds(kIntervalSeconds));
    const auto intervals = scenario.get_checker().get_schedule_checker().get_intervals(1);
    Scenario::require(
        intervals.size() >= 4 && *intervals.rbegin() - *intervals.begin() + 1 == intervals.size(),
        "each interval has a run");
    scenario.run_admin_request({.operation = AdminOperation::kDeleteSchedule, .name = "often"});
    for (const SnapshotHandle& snapshot : scenario.list_scheduled_snapshots()) {
      scenario.read_back(snapshot);
    }
    scenario.finish_scenario();
  });
}

TEST(Schedule, CutsSlowDownAfterABurstAlsoWithANewPlanner) {
  const auto script = [](Scenario& scenario) {
    const Timestamp start_time = scenario.get_world().get_time();
    constexpr int kDelayedCutCount = 8;
    for (int count = 0; count < kCutBurstCount + kDelayedCutCount; ++count) {
      if (count == kCutBurstCount) {
        Scenario::require(scenario.get_world().get_time() - start_time <
                              kDelayedCutCount * kSustainedCutInterval / 2,
                          "the burst is not delayed");
        get_planner(scenario).kill();
      }
      scenario.delete_snapshot(scenario.create_snapshot(scenario.volume));
    }
    Scenario::require(scenario.get_world().get_time() - start_time >=
                          (kDelayedCutCount - 1) * kSustainedCutInterval,
                      "the later cuts have the sustained rate");
  };
  EXPECT_EQ(run_script(script, make_scenario_options(), 1), "");
}

}  // namespace
}  // namespace symblock::simulation
