// One machine's wrong wall clock ends neither a deleted volume's nor a snapshot's retention.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

constexpr Duration kClockError = std::chrono::hours(48);

// All other machines get kClockError, because simulated time starts at 0.
void set_clock_offset(Scenario& scenario, const std::string& node_name, Duration offset) {
  auto& offsets = scenario.get_world().get_wall_clock_offsets();
  for (SimulatedNode& node : scenario.get_nodes()) offsets[node.get_host()] = kClockError;
  offsets[scenario.get_node(node_name).get_host()] += offset;
}

// Returns the failures of the scripts in which each controller in turn has the wrong clock.
std::string delete_with_wrong_clocks(Duration offset, std::string_view disabled_rule) {
  ClusterOptions options = make_scenario_options();
  options.control.deleted_volume_retention = 3s;
  std::string failures;
  for (const char* name : {"controller-1", "controller-2", "controller-3"}) {
    const auto script = [&](Scenario& scenario) {
      const auto is_purged = [&] {
        return scenario.get_map()->find_volume(scenario.volume.id) == nullptr;
      };
      // A clock that is ahead goes wrong after the deletion, and one that is behind before it.
      set_clock_offset(scenario, name, std::min(offset, Duration()));
      scenario.get_checker().begin_volume_deletion(scenario.volume.id);
      scenario.run_admin_request(
          {.operation = AdminOperation::kDeleteVolumes, .names = {scenario.volume.name}});
      set_clock_offset(scenario, name, offset);
      Scenario::require(!scenario.run_until(is_purged, 2s), "no purge during the retention");
      Scenario::require(scenario.run_until(is_purged, 2s), "a purge after the retention");
    };
    failures += run_script(script, options, 1, disabled_rule);
  }
  return failures;
}

TEST(WrongClock, ControllerThatIsBehindShortensNoRetention) {
  EXPECT_EQ(delete_with_wrong_clocks(-kClockError, {}), "");
  EXPECT_NE(delete_with_wrong_clocks(-kClockError, "control.check_deletion_time"), "");
}

TEST(WrongClock, PlannerThatIsAheadShortensNoRetention) {
  EXPECT_EQ(delete_with_wrong_clocks(kClockError, {}), "");
  EXPECT_NE(delete_with_wrong_clocks(kClockError, "control.expire_by_median_time"), "");
}

TEST(WrongClock, PlannerWhoseClockJumpsBeginsNoRun) {
  const auto script = [](Scenario& scenario) {
    const std::string planner = scenario.get_map()->list_up_nodes(NodeRole::kController)[0]->name;
    set_clock_offset(scenario, planner, {});
    scenario.run_admin_request({.operation = AdminOperation::kCreateSchedule,
                                .name = "hourly",
                                .names = {scenario.volume.name},
                                .schedule = {3600, 100}});
    scenario.run_for(2s);
    Scenario::require(scenario.get_map()->snapshots->size() == 1, "the first run");
    for (const Duration offset : {kClockError, Duration(), -kClockError, Duration()}) {
      set_clock_offset(scenario, planner, offset);
      scenario.run_for(2s);
    }
    Scenario::require(scenario.get_map()->snapshots->size() == 1, "no further run");
  };
  EXPECT_EQ(run_script(script, make_scenario_options(), 1), "");
  EXPECT_NE(run_script(script, make_scenario_options(), 1, "control.expire_by_median_time"), "");
}

}  // namespace
}  // namespace symblock::simulation
