// Outages and rollback of the map database, and lost control messages.
#include <gtest/gtest.h>

#include "map/node_transitions.hpp"
#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;

TEST(Map, HomeOfAForkedHistoryServesNothing) {
  ClusterOptions options = make_scenario_options();
  options.may_fork_map = true;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.run_for(kFailureTimeout);
    MemoryDatabase::Contents& database = scenario.get_environment().database.get_contents();
    const MemoryDatabase::Contents snapshot = database;
    SimulatedNode& home = scenario.get_home();
    const SimulatedNode& mirror = scenario.get_mirror();
    const NodeId mirror_id = scenario.get_slice().mirror->shard.node;
    scenario.cut_off({home.get_host(), "host-1"});
    scenario.wait_for_home(mirror);
    scenario.write(1);
    scenario.run_for(kFailureTimeout);

    // The second history keeps the home, drops the mirror, and is longer than the first.
    database = snapshot;
    Network& network = scenario.get_network();
    network.unblock(home.get_host(), MemoryDatabase::kHost);
    network.unblock(MemoryDatabase::kHost, home.get_host());
    while (home.get_map()->version < scenario.get_map()->version) {
      const MapVersion version = home.get_map()->version;
      home.get_control_port().propose([mirror_id](MapEditor& editor) -> Result<void> {
        if (editor.get_map().is_node_up(mirror_id)) evict_node(editor, mirror_id);
        return {};
      });
      scenario.wait_until("the history forks", [&] { return home.get_map()->version > version; });
    }
    network.heal();
    network.set_isolated(MemoryDatabase::kHost, true);
    scenario.submit(0, kRead);
    scenario.run_for(10 * kFailureTimeout);
    scenario.read(1);
  };
  run_scenario("map.history_check", script, options);
}

TEST(Map, RolledBackDatabaseIsRefusedUntilItIsReseeded) {
  run_scenario({}, [](Scenario& scenario) {
    MemoryDatabase::Contents& database = scenario.get_environment().database.get_contents();
    const MemoryDatabase::Contents snapshot = database;
    scenario.swap_slice();
    scenario.run_for(kFailureTimeout);
    database = snapshot;
    scenario.write(0);
    scenario.get_spare_node().kill();
    scenario.run_for(10 * kFailureTimeout);
    Scenario::require(database.head == snapshot.head, "no change to the old database");
    scenario.get_environment().database.reseed(*scenario.get_map());
    scenario.finish_scenario();
  });
}

TEST(Map, RequestsContinueWithoutTheDatabaseAndTakeoverFollowsItsReturn) {
  run_scenario({}, [](Scenario& scenario) {
    DatabaseOptions& database = scenario.get_environment().database.get_options();
    database.is_available = false;
    for (int count = 0; count < 20; ++count) {
      scenario.write(0, kBlock, 2);
      scenario.read(1);
      scenario.run_for(kFailureTimeout);
    }
    scenario.destroy_node(scenario.get_home());
    const RequestPointer read = scenario.submit(1, kRead);
    scenario.run_for(10 * kFailureTimeout);
    database.is_available = true;
    scenario.wait_for(read);
    scenario.finish_scenario();
  });
}

TEST(Map, IsolatedNodeCatchesUpAfterItsDeltasAreDiscarded) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 4;
  options.control.snapshot_interval = 2;
  options.map_history_length = 2;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    SimulatedNode& isolated = scenario.get_spare_node();
    scenario.cut_off({isolated.get_host()});
    scenario.wait_for_eviction(isolated);
    for (int count = 0; count < 20; ++count) {
      scenario.swap_slice();
      scenario.write(0);
    }
    const auto& deltas = scenario.get_environment().database.get_contents().deltas;
    Scenario::require(!deltas.contains(isolated.get_map()->version + 1), "a discarded delta");
    scenario.finish_scenario();
  };
  run_scenario({}, script, options);
}

// TCP loses a message only together with its connection.
TEST(Map, RequestsCompleteWhenTheFirstMessageOfEachTypeIsLost) {
  run_scenario({}, [](Scenario& scenario) {
    const auto lost_types = std::make_shared<std::set<MessageType>>();
    const auto is_armed = std::make_shared<bool>(true);
    scenario.get_frame_tap().add_observer([&scenario, lost_types, is_armed](const Frame& frame) {
      if (!*is_armed || !lost_types->insert(frame.header.type).second) return;
      scenario.get_network().set_held(frame.stream.id, true);
      scenario.get_world().schedule(
          1us, [&scenario, id = frame.stream.id] { scenario.get_network().reset_connection(id); });
    });
    scenario.write(0, kBlock, 2);
    scenario.trim(1, kBlock - 1);
    scenario.destroy_node(scenario.get_home());
    scenario.destroy_node(scenario.get_replica(0));
    scenario.restart_host(0);
    scenario.write(1, kBlock, 2);
    // The recovery and the reads lose messages too, but the health is judged after the last fault.
    const auto check_recovery = [&] {
      scenario.end_faults();
      scenario.wait_for_requests();
      scenario.run_for(kShortDelay);
      scenario.read_back(scenario.volume);
      *is_armed = false;
      scenario.run_for(5 * kFailureTimeout);
      scenario.finish_scenario();
      *is_armed = true;
    };
    check_recovery();
    scenario.empty_caches();
    check_recovery();
    Scenario::require(lost_types->size() >= 20, "that most message types were lost once");
  });
}

TEST(Map, RestartedNodeIsAdmittedWhileTheMapChangesConstantly) {
  run_scenario({}, [](Scenario& scenario) {
    SimulatedNode& restarted = scenario.get_spare_node();
    restarted.kill();
    scenario.wait_for_eviction(restarted);
    restarted.start();
    for (int swap_count = 0; !restarted.is_admitted(*scenario.get_map()); ++swap_count) {
      Scenario::require(swap_count < 20, "an admission within 20 swaps");
      for (SimulatedNode& node : scenario.get_nodes()) {
        if (!node.is_controller())
          node.get_control_port().propose(make_forced_swap(scenario.get_key()));
      }
      scenario.run_for(kShortDelay);
    }
    scenario.finish_scenario();
  });
}

TEST(Map, HostWhoseMapListsNoRunningControllerAsksTheConfiguredOnes) {
  run_scenario({}, [](Scenario& scenario) {
    const auto get_controller = [&](size_t index) -> SimulatedNode& {
      return scenario.get_nodes()[index];
    };
    for (const size_t index : {1, 2}) {
      get_controller(index).kill();
      scenario.wait_for_eviction(get_controller(index));
      scenario.wait_until("every slice has a mirror or is clean",
                          [&] { return scenario.is_mirrored_or_clean(); });
      scenario.run_admin_request(
          {.operation = AdminOperation::kRemoveNode, .name = get_controller(index).get_name()});
    }
    scenario.refresh_host_maps();
    scenario.start_all();
    scenario.wait_for_quiescence();
    scenario.destroy_node(get_controller(0));
    scenario.write(0);
    scenario.finish_scenario();
  });
}

}  // namespace
}  // namespace symblock::simulation
