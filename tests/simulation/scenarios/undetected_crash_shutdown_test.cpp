// Shutdowns that begin before a crash is detected.
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

// `crash` starts the shutdown. A cache survives if `has_images` and its controller would save it.
void shut_down_after_crash(const std::function<void(Scenario&)>& crash, bool has_images,
                           Scenario& scenario) {
  scenario.write(0);
  crash(scenario);
  for (SimulatedNode& node : scenario.get_nodes()) node.shut_down();
  scenario.wait_until("the nodes exit", [&] {
    return std::ranges::none_of(scenario.get_nodes(), &SimulatedNode::is_running);
  });
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (!has_images || !node.needs_cache_image()) node.cut_power();
  }
  scenario.end_faults();
  if (scenario.get_map()->newest_losses != LossVersions()) {
    throw SimulationFailure("the shutdown did not destage");
  }
  scenario.finish_scenario();
}

// The second replica's node leaves the map, which still lists the crashed one as in sync.
void crash_replica(Scenario& scenario) {
  SimulatedNode& leaving_node = scenario.get_replica(1);
  scenario.get_replica(0).cut_power();
  leaving_node.shut_down();
  scenario.wait_for_eviction(leaving_node);
}

// With some seeds, the mirror leaves the map while its crashed home still counts as up.
void crash_home(Scenario& scenario) {
  SimulatedNode& home = scenario.get_home();
  SimulatedNode& mirror = scenario.get_mirror();
  scenario.get_spare_node().shut_down();
  mirror.shut_down();
  home.cut_power();
  scenario.get_replica(0).cut_power();
  scenario.run_for(2 * kShortDelay);
}

ClusterOptions make_undetected_crash_options() {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  return options;
}

TEST(UndetectedCrashShutdown, ImagesKeepTheDataOfACrashedReplica) {
  run_scenario({}, std::bind_front(shut_down_after_crash, crash_replica, true));
}

TEST(UndetectedCrashShutdown, ImagesKeepTheDataOfACrashedHome) {
  run_scenario({}, std::bind_front(shut_down_after_crash, crash_home, true),
               make_undetected_crash_options());
}

TEST(UndetectedCrashShutdown, DestagesAfterTheCrashOfAReplica) {
  run_scenario("control.shutdown_awaits_partners",
               std::bind_front(shut_down_after_crash, crash_replica, false));
}

TEST(UndetectedCrashShutdown, DestagesAfterTheCrashOfAHome) {
  run_scenario("control.shutdown_awaits_partners",
               std::bind_front(shut_down_after_crash, crash_home, false),
               make_undetected_crash_options());
}

}  // namespace
}  // namespace symblock::simulation
