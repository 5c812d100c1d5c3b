// Slow and paused nodes under load, with the product's default timeouts.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "map/drain_transitions.hpp"
#include "simulation/scenarios/expected_failure.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

// Long enough for the timeouts to adapt.
constexpr Duration kWarmupTime = 3s;

ClusterOptions make_default_timeout_options() {
  ClusterOptions options{.controller_count = 4, .pool_count = 4, .controller = {}, .pool = {}};
  const ControlOptions defaults;
  options.control.heartbeat_interval = defaults.heartbeat_interval;
  options.control.failure_timeout = defaults.failure_timeout;
  options.control.disk_timeout = defaults.disk_timeout;
  options.control.base_slice_count = 32;
  return options;
}

// Writes to all slices in turn. Returns false if `condition` is still false after `timeout`.
bool write_until(Scenario& scenario, const std::function<bool()>& condition, Duration timeout) {
  const Timestamp end_time = scenario.get_world().get_time() + timeout;
  while (scenario.get_world().get_time() < end_time) {
    const uint64_t step = scenario.get_world().get_time() / 10ms;
    scenario.submit(step % 3, RequestType::kWrite,
                    step * kBlocksPerExtent % (scenario.volume.size / kBlockSize) + step % 5);
    if (scenario.run_until(condition, 10ms)) return true;
  }
  return false;
}

void write_for(Scenario& scenario, Duration duration) {
  write_until(scenario, [] { return false; }, duration);
}

SimulatedNode& get_first_controller(Scenario& scenario) {
  return scenario.get_node(scenario.get_map()->list_up_nodes(NodeRole::kController).front()->name);
}

bool is_slow(const Scenario& scenario, const SimulatedNode& node) {
  return is_drained_as_slow(scenario.get_map()->find_node(node.get_name()));
}

size_t count_verdicts(const Scenario& scenario) {
  return std::ranges::count_if(std::views::values(*scenario.get_map()->nodes),
                               [](const Node& node) { return node.is_draining || !node.is_up; });
}

void require_sole_drain(const Scenario& scenario, const SimulatedNode& node) {
  const MapPointer map = scenario.get_map();
  if (!is_slow(scenario, node) || count_node_copies(*map, *map->find_node(node.get_name())) != 0) {
    throw SimulationFailure("timeout: " + node.get_name() + " is not drained as slow");
  }
  Scenario::require(count_verdicts(scenario) == 1, "no verdict on another node");
}

void pause_repeatedly(Scenario& scenario, SimulatedNode& node, Duration pause_time,
                      Duration run_time, int cycle_count) {
  for (int cycle = 0; cycle < cycle_count; ++cycle) {
    node.get_process().set_paused(true);
    write_for(scenario, pause_time);
    node.get_process().set_paused(false);
    write_for(scenario, run_time);
  }
}

std::function<void(Scenario&)> add_warmup(const std::function<void(Scenario&)>& script) {
  return [script](Scenario& scenario) {
    write_for(scenario, kWarmupTime);
    script(scenario);
    scenario.finish_scenario();
  };
}

// Runs one seed, because each script covers many seconds.
void run_under_load(const std::function<void(Scenario&)>& script,
                    const ClusterOptions& options = make_default_timeout_options()) {
  EXPECT_EQ(run_script(add_warmup(script), options, 1), "");
}

TEST(SlowNode, ControllerWithADelayedLinkIsDrainedUntilItRecovers) {
  run_under_load([](Scenario& scenario) {
    SimulatedNode& node = scenario.get_home();
    scenario.get_network().set_link_speed(node.get_host(), 5ms, 0);
    write_for(scenario, 4s);
    require_sole_drain(scenario, node);
    const auto is_resumed = [&] { return !is_slow(scenario, node); };
    Scenario::require(!scenario.run_until(is_resumed, 15s), "a drain for as long as the delay");
    scenario.get_network().heal();
    scenario.wait_until("the controller is resumed", is_resumed);
  });
}

// Reads from all slices for 4 s, while the home of kBlock loses 5% of its datagrams to hosts.
void read_with_lost_replies(Duration read_interval, Scenario& scenario) {
  SimulatedNode& node = scenario.get_home();
  DatagramNetwork& network = scenario.get_network().get_datagrams();
  network.set_filter([&](const Datagram& datagram) {
    return datagram.source_host != node.get_host() ||
           std::ranges::count(scenario.get_nodes(), network.get_host(datagram.destination),
                              &SimulatedNode::get_host) != 0 ||
           !scenario.get_world().get_random().draw_chance(0.05);
  });
  const uint64_t read_count = 4s / read_interval;
  for (uint64_t step = 0; step < read_count; ++step) {
    scenario.submit(step % 3, RequestType::kRead,
                    step * kBlocksPerExtent % (scenario.volume.size / kBlockSize));
    scenario.run_for(read_interval);
  }
  network.set_filter({});
  require_sole_drain(scenario, node);
}

ClusterOptions make_lost_reply_options() {
  ClusterOptions options = make_default_timeout_options();
  options.control.slow_drain.min_resume_delay = 5s;
  return options;
}

TEST(SlowNode, BusyControllerThatLosesDatagramsToHostsIsDrained) {
  run_under_load(std::bind_front(read_with_lost_replies, 250us), make_lost_reply_options());
}

// Expected to fail: a slow window needs 5 losses, and 250 replies per second often have fewer.
TEST(SlowNode, ControllerThatLosesDatagramsToHostsIsDrained) {
  expect_known_failure("is not drained as slow",
                       add_warmup(std::bind_front(read_with_lost_replies, 1ms)),
                       make_lost_reply_options());
}

TEST(SlowNode, PlannerWithShortPausesIsDrained) {
  run_under_load([](Scenario& scenario) {
    SimulatedNode& node = get_first_controller(scenario);
    pause_repeatedly(scenario, node, 50ms, 50ms, 40);
    require_sole_drain(scenario, node);
  });
}

TEST(SlowNode, SuccessorOfADrainedPlannerGetsCurrentLoadReports) {
  run_under_load([](Scenario& scenario) {
    SimulatedNode& node = get_first_controller(scenario);
    scenario.get_network().set_link_speed(node.get_host(), 5ms, 0);
    write_for(scenario, 4s);
    scenario.use_new_volume(WritePolicy::kWriteBack);
    write_for(scenario, 3s);
    require_sole_drain(scenario, node);
    const auto has_volume_load = [&](const NodeMetrics& metrics) {
      return metrics.balancer && std::ranges::count(metrics.balancer->volumes, scenario.volume.id,
                                                    &ClientLoad::id) != 0;
    };
    const AdminReply reply = scenario.run_admin_request({.operation = AdminOperation::kGetMetrics});
    Scenario::require(std::ranges::any_of(reply.metrics, has_volume_load), "the new volume's load");
    scenario.get_network().heal();
  });
}

TEST(SlowNode, RepeatedlyEvictedControllerIsReadmittedAsDrained) {
  ClusterOptions options = make_default_timeout_options();
  options.control.slow_drain.min_resume_delay = 5s;
  const auto script = [](Scenario& scenario) {
    SimulatedNode& node = scenario.get_home();
    pause_repeatedly(scenario, node, 150ms, 1850ms, 3);
    require_sole_drain(scenario, node);
    const auto nodes = scenario.get_map()->nodes;
    pause_repeatedly(scenario, node, 150ms, 1850ms, 5);
    Scenario::require(scenario.get_map()->nodes == nodes, "no further eviction or resumption");
  };
  run_under_load(script, options);
}

TEST(SlowNode, PoolNodeWithASlowDiskIsDrained) {
  run_under_load([](Scenario& scenario) {
    scenario.use_new_volume(WritePolicy::kWriteThrough);
    SimulatedNode& node = scenario.get_replica(0);
    node.get_disks().front().get_options() = {.min_delay = 15ms, .max_delay = 20ms};
    Scenario::require(
        write_until(scenario, [&] { return is_slow(scenario, node); }, 3s), "a verdict within 3 s");
    write_for(scenario, 3s);
    require_sole_drain(scenario, node);
    node.get_disks().front().get_options() = {};
  });
}

TEST(SlowNode, PausedControllerIsEvictedWithin100Milliseconds) {
  run_under_load([](Scenario& scenario) {
    SimulatedNode& node = scenario.get_home();
    node.get_process().set_paused(true);
    // No host sends a request meanwhile, so only the probes wait for the node.
    scenario.run_for(100ms);
    Scenario::require(!node.is_admitted(*scenario.get_map()) && count_verdicts(scenario) == 1,
                      "the eviction of the paused controller alone");
    node.get_process().set_paused(false);
  });
}

// Pauses `noisy_count` of 16 controllers once for 50 ms, and another one much later for 120 ms.
std::string run_with_rare_pauses(size_t noisy_count, std::string_view disabled_rule = {}) {
  ClusterOptions options = make_default_timeout_options();
  options.controller_count = 16;
  options.has_shared_maps = true;
  options.control.base_slice_count = 128;
  const auto script = [noisy_count](Scenario& scenario) {
    const MapPointer map = scenario.get_map();
    const std::vector<const Node*> nodes = map->list_up_nodes(NodeRole::kController);
    for (size_t index = 1; index <= noisy_count; ++index) {
      pause_repeatedly(scenario, scenario.get_node(nodes[index]->name), 50ms, 100ms, 1);
    }
    write_for(scenario, 6s);  // Each controller's own peak latency expires.
    SimulatedNode& node = scenario.get_node(nodes.back()->name);
    node.get_process().set_paused(true);
    const auto has_verdict = [&] { return count_verdicts(scenario) != 0; };
    if (write_until(scenario, has_verdict, 120ms)) throw SimulationFailure("an early eviction");
    Scenario::require(write_until(scenario, has_verdict, 180ms), "an eviction within 300 ms");
    node.get_process().set_paused(false);
  };
  return run_script(add_warmup(script), options, 1, disabled_rule);
}

TEST(SlowNode, PausesOfManyControllersLengthenEveryPauseTimeout) {
  EXPECT_EQ(run_with_rare_pauses(8), "");
  EXPECT_THAT(run_with_rare_pauses(8, "control.share_peak_latency"),
              testing::HasSubstr("an early eviction"));
}

TEST(SlowNode, PauseOfOneControllerLengthensNoPauseTimeoutForLong) {
  EXPECT_THAT(run_with_rare_pauses(1), testing::HasSubstr("an early eviction"));
}

TEST(SlowNode, CutOffMachineIsEvictedWithItsPoolNodeAndEvictsNoOther) {
  ClusterOptions options = make_default_timeout_options();
  options.has_shared_machines = true;
  const auto script = [](Scenario& scenario) {
    const std::string host = scenario.get_home().get_host();
    for (const SimulatedNode& node : scenario.get_nodes()) {
      if (node.get_host() != host) scenario.get_network().block(host, node.get_host());
    }
    write_for(scenario, 100ms);
    for (const SimulatedNode& node : scenario.get_nodes()) {
      Scenario::require(node.is_admitted(*scenario.get_map()) == (node.get_host() != host),
                        "the eviction of exactly the nodes of " + host);
    }
  };
  run_under_load(script, options);
}

TEST(SlowNode, StalledShardOrControlLoopAloneGetsTheWholeFailureTimeout) {
  ClusterOptions options = make_default_timeout_options();
  options.datagrams.max_size = 0;
  const auto script = [](Scenario& scenario) {
    for (const MessageType type : {MessageType::kHeartbeatReply, MessageType::kMirrorAck}) {
      FrameTrap& trap = scenario.add_trap(match_frames(type, scenario.get_home().get_host()));
      Scenario::require(!write_until(
                            scenario, [&] { return count_verdicts(scenario) != 0; }, 300ms),
                        "no verdict");
      Scenario::require(!trap.held_streams.empty(), "a held stream");
      scenario.release_trap(trap);
    }
  };
  run_under_load(script, options);
}

TEST(SlowNode, GrowingDelaysOfAllLinksCauseNoVerdict) {
  run_under_load([](Scenario& scenario) {
    for (const Duration delay : {10ms, 30ms, 90ms, 200ms, 400ms, 400ms}) {
      scenario.get_network().get_options().max_delay = delay;
      Scenario::require(
          !write_until(scenario, [&] { return count_verdicts(scenario) != 0; }, 2s), "no verdict");
    }
    scenario.get_network().get_options() = {};
  });
}

}  // namespace
}  // namespace symblock::simulation
