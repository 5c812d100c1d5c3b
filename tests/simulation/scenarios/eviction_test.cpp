// Which nodes the real shards and control loops evict under congestion.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

// Writes to all slices for 3 s, and requires that only nodes of the machine `host` are evicted.
void write_during_congestion(Scenario& scenario, const std::string& host) {
  bool has_eviction = false;
  for (uint64_t step = 0; step < 150; ++step) {
    scenario.submit(step % 3, RequestType::kWrite,
                    step * kBlocksPerExtent % (scenario.volume.size / kBlockSize));
    scenario.run_until(
        [&] {
          for (const auto& [id, node] : *scenario.get_map()->nodes) {
            if (node.is_up) continue;
            has_eviction = true;
            Scenario::require(node.control_endpoint.host == host, "that " + node.name + " is up");
          }
          return false;
        },
        20ms);
  }
  Scenario::require(has_eviction, "that the congested machine is evicted");
}

ClusterOptions make_congestion_options() {
  ClusterOptions options = make_scenario_options();
  options.controller_count = options.pool_count = 6;
  options.has_shared_machines = true;
  options.control.base_slice_count = 32;
  return options;
}

TEST(Eviction, ControllerWithLateAcknowledgementsEvictsNoHealthyNode) {
  const auto script = [](Scenario& scenario) {
    const std::string host = scenario.get_home().get_host();
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kMirrorAck, {}, host));
    write_during_congestion(scenario, host);
    scenario.release_trap(trap);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_congestion_options());
}

TEST(Eviction, MachineWithASlowLinkEvictsNoHealthyNode) {
  const auto script = [](Scenario& scenario) {
    const std::string host = scenario.get_home().get_host();
    scenario.get_network().set_link_speed(host, 0ms, 5000);
    write_during_congestion(scenario, host);
    // What was sent at the low speed still arrives late, and may cause one more eviction.
    scenario.get_network().heal();
    scenario.run_for(10 * kFailureTimeout);
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_congestion_options());
  // With these seeds, peers fetch a map version over the slow link, or have a second late link.
  for (const uint64_t seed : {13, 33, 298, 748}) {
    EXPECT_EQ(run_script(script, make_congestion_options(), seed), "") << "seed " << seed;
  }
}

TEST(Eviction, ReadmittedControllerDoesNotWaitForItsEarlierConnections) {
  const auto script = [](Scenario& scenario) {
    SimulatedNode& home = scenario.get_home();
    const auto is_pool_write = match_frames(MessageType::kPoolWrite, home.get_host());
    std::set<StreamId> pool_streams;
    FrameTrap& observer = scenario.add_trap([&](const Frame& frame) {
      if (is_pool_write(frame)) pool_streams.insert(frame.stream.id);
      return false;
    });
    scenario.trim(0);
    observer.is_armed = false;
    // The hold stands for TCP's retransmission back-off, which outlasts the cutoff.
    for (const StreamId id : pool_streams) scenario.get_network().set_held(id, true);
    scenario.get_network().set_isolated(home.get_host(), true);
    scenario.wait_for_eviction(home);
    scenario.get_network().set_isolated(home.get_host(), false);
    scenario.wait_for_quiescence();
    if (&scenario.get_mirror() == &home) {
      scenario.swap_slice();
    } else {
      scenario.move_slice(home);
    }
    scenario.refresh_host_maps();
    const RequestPointer trim = scenario.submit(0, RequestType::kTrim);
    if (!scenario.run_until([&] { return trim->is_complete; }, kFailureTimeout / 2)) {
      throw SimulationFailure("timeout: the trim waits for a connection from before the eviction");
    }
    scenario.finish_scenario();
  };
  run_scenario("close_links_at_eviction", script, make_scenario_options(), RuleKind::kLiveness);
}

}  // namespace
}  // namespace symblock::simulation
