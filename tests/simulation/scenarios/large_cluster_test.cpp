// Faults of the planner and of relays, in a cluster with several announcement groups.
#include <gtest/gtest.h>

#include "control/map_announcement.hpp"
#include "map/pool_placement.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

constexpr uint32_t kMachineCount = 26;
constexpr uint32_t kDomainCount = 5;
constexpr Duration kFaultDuration = 12 * kFailureTimeout;  // Longer than a stalled proposal.
constexpr Duration kRequestInterval = 4ms;

// Reads and writes two blocks of each extent. The writes span two slices.
void run_load(Scenario& scenario, Duration duration) {
  Random& random = scenario.get_world().get_random();
  for (Duration time{}; time < duration; time += kRequestInterval) {
    const uint64_t extent_index = random.draw_between(uint64_t{1}, uint64_t{40});
    const size_t host_index = random.draw_between(size_t{0}, scenario.get_hosts().size() - 1);
    scenario.submit(host_index, random.draw_value({RequestType::kRead, RequestType::kWrite}),
                    extent_index * kBlocksPerExtent - 1, random.draw_between(1U, 2U));
    scenario.run_for(kRequestInterval);
  }
}

const Node& get_planner(const ClusterMap& map) {
  return *map.list_up_nodes(NodeRole::kController).front();
}

// Returns the machine of a node that relays the next map version to the last group.
std::string get_next_relay_host(const ClusterMap& map) {
  ClusterMap successor = map;
  ++successor.version;
  const NodeId relay = list_announcement_targets(successor, get_planner(map).id, true).back();
  return map.find_node(relay)->control_endpoint.host;
}

// `inject_fault` gets the map from before the fault.
void run_with_fault(const std::function<void(Scenario&, const ClusterMap&)>& inject_fault) {
  ClusterOptions options{.controller_count = kMachineCount,
                         .pool_count = kMachineCount,
                         .has_shared_machines = true,
                         .domain_count = kDomainCount,
                         .has_shared_maps = true};
  options.control.base_slice_count = 128;
  const auto script = [&](Scenario& scenario) {
    run_load(scenario, 3 * kFailureTimeout);
    const MapPointer map = scenario.get_map();
    inject_fault(scenario, *map);
    run_load(scenario, kFaultDuration);
    Scenario::require(scenario.get_map()->nodes != map->nodes, "an eviction");
    scenario.get_network().heal();
    scenario.start_all();
    run_load(scenario, 3 * kFailureTimeout);
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, options, 1), "");
}

// Each pool node confirms its replicas, and each controller records the evicted disk's replies.
TEST(LargeCluster, PlannerCommitsTheReportsThatFollowAPoolEviction) {
  ClusterOptions options{.controller_count = kMachineCount, .pool_count = kMachineCount};
  options.has_shared_maps = true;
  options.control.base_slice_count = 512;
  options.control.pool_replica_count = 3;
  const auto script = [](Scenario& scenario) {
    run_load(scenario, 3 * kFailureTimeout);
    SimulatedNode& replica = scenario.get_replica(0);
    replica.kill();
    scenario.wait_for_eviction(replica);
    const uint64_t append_count = scenario.get_environment().database.get_append_count();
    Scenario::require(scenario.run_until(
                          [&] {
                            return std::ranges::none_of(
                                scenario.get_map()->base_slices,
                                [](const auto& base) { return is_placement_unconfirmed(*base); });
                          },
                          10 * kFailureTimeout),
                      "all confirmations");
    EXPECT_LE(scenario.get_environment().database.get_append_count() - append_count, 12);
    scenario.finish_scenario();
  };
  EXPECT_EQ(run_script(script, options, 1), "");
}

TEST(LargeCluster, PlannersDomainIsCutOff) {
  run_with_fault([](Scenario& scenario, const ClusterMap& map) {
    std::set<std::string> hosts{scenario.get_host(0).get_name()};
    for (const auto& [id, node] : *map.nodes) {
      if (node.failure_domain != get_planner(map).failure_domain) continue;
      hosts.insert(node.control_endpoint.host);
    }
    scenario.cut_off(hosts);
  });
}

TEST(LargeCluster, PlannerCannotReceiveAndRelayCannotSend) {
  run_with_fault([](Scenario& scenario, const ClusterMap& map) {
    for (const SimulatedNode& node : scenario.get_nodes()) {
      scenario.get_network().block(node.get_host(), get_planner(map).control_endpoint.host);
      scenario.get_network().block(get_next_relay_host(map), node.get_host());
    }
  });
}

TEST(LargeCluster, PlannerAndRelayFailDuringPacketLoss) {
  run_with_fault([](Scenario& scenario, const ClusterMap& map) {
    scenario.get_network().get_datagrams().get_options().loss_probability = 0.05;
    // A lost TCP segment delays its stream.
    scenario.get_network().get_options().long_delay_probability = 0.01;
    scenario.get_network().get_options().max_long_delay = kFailureTimeout / 4;
    scenario.cut_power(get_planner(map).control_endpoint.host);
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (node.get_host() == get_next_relay_host(map)) node.kill();
    }
  });
}

}  // namespace
}  // namespace symblock::simulation
