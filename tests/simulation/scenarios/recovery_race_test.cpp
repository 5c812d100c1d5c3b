// Commands and restarts that do not wait for the end of a shutdown or of a recovery.
#include <gtest/gtest.h>

#include <optional>

#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/expected_failure.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

void wait_for_exit(Scenario& scenario, const SimulatedNode& node) {
  scenario.wait_until(node.get_name() + " exits", [&] { return !node.is_running(); });
}

void cut_site_power(Scenario& scenario) {
  for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
}

// Returns a block whose slice has a copy on `node`.
uint64_t find_block_on_node(Scenario& scenario, const SimulatedNode& node) {
  for (uint64_t block = 0; block < scenario.volume.size / kBlockSize; block += kBlocksPerExtent) {
    if (has_copy_on_node(scenario.get_slice(block), scenario.get_shard(node).node)) return block;
  }
  throw SimulationFailure("script: " + node.get_name() + " has no slice");
}

TEST(RecoveryRace, AcceptanceBetweenTwoDeclarationsCoversOnlyTheFirstLoss) {
  run_on_both_transports({}, [](Scenario& scenario) {
    SimulatedNode& late_node = scenario.get_spare_node();
    const uint64_t late_block = find_block_on_node(scenario, late_node);
    scenario.write(1);
    scenario.write(1, late_block);
    FrameTrap& trap = scenario.add_trap(match_frames(MessageType::kIoReply, {}, "host-1"));
    scenario.submit(0, RequestType::kWrite);
    scenario.wait_for_trap(trap);
    // The host retries its write only after the first acceptance and a newer write.
    scenario.get_network().set_isolated("host-1", true);
    cut_site_power(scenario);
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (&node != &late_node) node.start();
    }
    scenario.wait_for(scenario.submit(1, RequestType::kRead), EIO);
    scenario.run_admin_request({.operation = AdminOperation::kFetchMap});
    scenario.run_admin_request(
        {.operation = AdminOperation::kAcceptLoss, .names = {scenario.volume.name}});
    scenario.poll_until("host-2 knows of the acceptance",
                        [&, version = scenario.get_map()->version] {
                          return scenario.get_host(1).request_map_version(version);
                        });
    const RequestPointer write = scenario.submit(1, RequestType::kWrite);
    late_node.start();
    scenario.wait_for(write);
    scenario.wait_for(scenario.submit(1, RequestType::kRead, late_block), EIO);
    scenario.end_faults();
    scenario.wait_for_requests();
    scenario.read(1);
    scenario.get_checker().require_block_survival({scenario.volume.id, kBlock});
    scenario.accept_loss(scenario.volume);
    scenario.finish_scenario();
  });
}

// The parameter is the index of the node that restarts, and then runs until the power-off.
class RestartDuringShutdown : public testing::TestWithParam<int> {};

TEST_P(RestartDuringShutdown, LosesNothing) {
  for (const bool is_database_stopped : {false, true}) {
    run_scenario({}, [&](Scenario& scenario) {
      SimulatedNode& restarted_node = scenario.get_nodes().at(GetParam());
      scenario.write(0);
      scenario.write(0, kNextBlock);
      scenario.get_network().set_isolated(MemoryDatabase::kHost, is_database_stopped);
      for (SimulatedNode& node : scenario.get_nodes()) node.shut_down();
      wait_for_exit(scenario, restarted_node);
      restarted_node.start();
      scenario.submit(0, RequestType::kWrite);
      scenario.submit(1, RequestType::kWrite, kNextBlock);
      for (const SimulatedNode& node : scenario.get_nodes()) {
        if (&node != &restarted_node) wait_for_exit(scenario, node);
      }
      scenario.run_for(5 * kFailureTimeout);
      cut_site_power(scenario);
      scenario.finish_scenario();
    });
  }
}

INSTANTIATE_TEST_SUITE_P(EachNode, RestartDuringShutdown, testing::Range(0, 6));

TEST(RecoveryRace, SliceChangeIsProposedWithThreeReplicasAfterAPowerCycle) {
  for (const bool is_split : {false, true}) {
    run_scenario({}, [&](Scenario& scenario) {
      scenario.write(0);
      SimulatedNode& late_node = scenario.get_replica(0);
      SimulatedNode& spare_node = scenario.get_spare_node(NodeRole::kPool);
      scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
      cut_site_power(scenario);
      for (SimulatedNode& node : scenario.get_nodes()) {
        if (&node != &late_node) node.start();
      }
      const RoutingKey key = scenario.get_key();
      scenario.wait_until("the slice has three replicas", [&] {
        return scenario.get_map()->get_base_slice(key).pool_replicas.size() == 3;
      });
      late_node.start();
      scenario.submit_fua_write(0);
      // Proposes the change until the first version that permits it.
      const Transition change = is_split ? make_forced_split({key}) : make_forced_swap(key);
      std::optional<CacheCopy> mirror;
      scenario.poll_until("the slice changes", [&] {
        const Slice slice = scenario.get_slice();
        if (is_split ? slice.first_key == key
                     : mirror && slice.home && slice.home->shard == mirror->shard)
          return true;
        mirror = slice.mirror;
        spare_node.get_control_port().propose(change);
        return false;
      });
      scenario.submit(1, RequestType::kRead);
      scenario.finish_scenario();
      scenario.lose_all_caches();
    });
  }
}

TEST(RecoveryRace, ReadsWorkWithoutThePoolNodeThatShutDownLast) {
  expect_known_failure(
      "timeout: the read without the last node",
      [](Scenario& scenario) {
        SimulatedNode& first_replica = scenario.get_replica(0);
        SimulatedNode& last_replica = scenario.get_replica(1);
        scenario.write(0);
        for (SimulatedNode* node : {&scenario.get_spare_node(NodeRole::kPool), &first_replica,
                                    &scenario.get_home(), &last_replica}) {
          node->shut_down();
          wait_for_exit(scenario, *node);
        }
        for (SimulatedNode& node : scenario.get_nodes()) node.shut_down();
        for (const SimulatedNode& node : scenario.get_nodes()) wait_for_exit(scenario, node);
        cut_site_power(scenario);
        for (SimulatedNode& node : scenario.get_nodes()) {
          if (&node != &last_replica) node.start();
        }
        const RequestPointer read = scenario.submit(0, RequestType::kRead);
        scenario.wait_until("the read without the last node", [&] { return read->is_complete; });
      },
      make_scenario_options());
}

}  // namespace
}  // namespace symblock::simulation
