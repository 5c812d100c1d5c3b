// Shutdowns that cannot mark their slices clean in the map, each followed by a loss of the caches.
#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/test_hooks.hpp"
#include "map/data_loss.hpp"
#include "map/node_transitions.hpp"
#include "map/resize_transitions.hpp"
#include "simulation/cluster/slice_moves.hpp"
#include "simulation/scenarios/expected_failure.hpp"
#include "simulation/scenarios/part_frames.hpp"
#include "simulation/scenarios/scenario.hpp"

namespace symblock::simulation {
namespace {

using enum RequestType;
using enum NodeRole;
using Nodes = std::vector<SimulatedNode*>;

ClusterOptions make_two_pool_options() {
  ClusterOptions options = make_scenario_options();
  options.pool_count = 2;
  return options;
}

Nodes list_nodes(Scenario& scenario, std::optional<NodeRole> role = {}) {
  Nodes nodes;
  for (SimulatedNode& node : scenario.get_nodes()) {
    if (!role || node.is_controller() == (role == kController)) nodes.push_back(&node);
  }
  return nodes;
}

void set_database_stopped(Scenario& scenario, bool is_stopped) {
  scenario.get_network().set_isolated(MemoryDatabase::kHost, is_stopped);
}

void shut_down_nodes(Scenario& scenario, const Nodes& nodes) {
  for (SimulatedNode* node : nodes) node->shut_down();
  scenario.wait_until("the nodes exit",
                      [&] { return std::ranges::none_of(nodes, &SimulatedNode::is_running); });
}

// Leaves kBlock and kNextBlock dirty.
void write_to_caches(Scenario& scenario) {
  scenario.write(0);
  scenario.write(0, kNextBlock);
}

// Fails if the cluster declares a loss.
void cycle_power(Scenario& scenario) {
  for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
  scenario.end_faults();
  if (scenario.get_map()->newest_losses != LossVersions()) {
    throw SimulationFailure("data loss after a shutdown");
  }
  scenario.finish_scenario();
}

// Has every home store a marker for a pool node without a replica of kBlock, which is not evicted.
// The homes go on serving until `pool_node` restarts.
void store_markers(Scenario& scenario, SimulatedNode& pool_node) {
  scenario.get_network().block(pool_node.get_host(), MemoryDatabase::kHost);
  scenario.add_trap(match_frames(MessageType::kDestageReply, {}, pool_node.get_host()));
  pool_node.shut_down();
  scenario.wait_for_probe("controller.marker_stored");
  scenario.run_for(kFailureTimeout);
}

// For store_markers: no node is evicted, and the pool node waits, for as long as the script runs.
ClusterOptions make_long_timeout_options() {
  ClusterOptions options = make_scenario_options();
  options.control.failure_timeout = options.control.shutdown.progress_timeout = 5s;
  return options;
}

void propose_from_home(Scenario& scenario, Transition transition) {
  const MapVersion epoch = scenario.get_slice().epoch;
  scenario.get_home().get_control_port().propose(std::move(transition));
  scenario.wait_until("the slice changes", [&] { return scenario.get_slice().epoch != epoch; });
}

TEST(Shutdown, AllNodesAndTheDatabaseStopTogether) {
  run_scenario("map.accept_shutdown_markers", [](Scenario& scenario) {
    write_to_caches(scenario);
    set_database_stopped(scenario, true);
    shut_down_nodes(scenario, list_nodes(scenario));
    cycle_power(scenario);
  });
}

TEST(Shutdown, ControllersStopInTurnWithoutTheDatabase) {
  run_scenario("control.controller_awaits_destage", [](Scenario& scenario) {
    write_to_caches(scenario);
    set_database_stopped(scenario, true);
    for (SimulatedNode* node : list_nodes(scenario, kController)) shut_down_nodes(scenario, {node});
    cycle_power(scenario);
  });
}

TEST(Shutdown, PoolNodesStopInTurnLongBeforeTheControllers) {
  for (const bool is_database_stopped : {false, true}) {
    run_scenario("control.pool_awaits_destage", [&](Scenario& scenario) {
      write_to_caches(scenario);
      set_database_stopped(scenario, is_database_stopped);
      for (SimulatedNode* node : list_nodes(scenario, kPool)) shut_down_nodes(scenario, {node});
      scenario.run_for(20 * kFailureTimeout);
      shut_down_nodes(scenario, list_nodes(scenario, kController));
      cycle_power(scenario);
    });
  }
}

// Expected to fail: the last pool node has served alone, and has taken the dirty blocks.
TEST(Shutdown, StartNeedsNoPoolNodeThatExitedLastWithoutAStop) {
  const auto script = [](Scenario& scenario) {
    const Nodes pool_nodes{&scenario.get_replica(0), &scenario.get_replica(1)};
    for (SimulatedNode* node : pool_nodes) {
      write_to_caches(scenario);
      shut_down_nodes(scenario, {node});
    }
    shut_down_nodes(scenario, list_nodes(scenario, kController));
    for (SimulatedNode& node : scenario.get_nodes()) {
      node.cut_power();
      if (&node != pool_nodes.back()) node.start();
    }
    const RequestPointer read = scenario.submit(1, RequestType::kRead);
    scenario.run_for(kLivenessTimeout);
    const bool has_waited = !read->is_complete;
    scenario.finish_scenario();
    if (has_waited) throw SimulationFailure("the read waited for the absent node");
  };
  expect_known_failure("waited for the absent node", script, make_two_pool_options());
}

TEST(Shutdown, NoWriteIsCachedAfterThePoolHasShutDown) {
  for (const char* rule : {"write_through_with_marker", "control.request_outlasts_pool"}) {
    run_scenario(rule, [](Scenario& scenario) {
      write_to_caches(scenario);
      shut_down_nodes(scenario, list_nodes(scenario, kPool));
      scenario.submit(0, kWrite);
      scenario.run_for(20 * kFailureTimeout);
      cycle_power(scenario);
    });
  }
}

TEST(Shutdown, RetryAfterThePowerOffIsNotAppliedAgain) {
  run_scenario("metadata_before_marker", [](Scenario& scenario) {
    write_to_caches(scenario);
    FrameTrap& reply = scenario.add_trap(match_frames(MessageType::kIoReply, {}, "host-1"));
    scenario.submit(0, kWrite);
    scenario.wait_for_trap(reply);
    scenario.cut_off({"host-1"});
    scenario.read(1);
    scenario.write(1);
    set_database_stopped(scenario, true);
    shut_down_nodes(scenario, list_nodes(scenario));
    cycle_power(scenario);
  });
}

TEST(Shutdown, WriteThatSpansSlicesCompletesAfterThePowerOff) {
  run_scenario("metadata_before_marker", [](Scenario& scenario) {
    write_to_caches(scenario);
    set_database_stopped(scenario, true);
    // The trap stays armed, so the second part never arrives.
    const FrameTrap& part = scenario.add_trap(match_part_frames(
        PartOperation::kLockAndApply, {}, scenario.get_home(kNextBlock).get_host()));
    scenario.submit(0, kWrite, kBlock, 2);
    scenario.wait_until("the part is trapped", [&] { return !part.held_streams.empty(); });
    scenario.get_host(0).kill();
    shut_down_nodes(scenario, list_nodes(scenario));
    cycle_power(scenario);
  });
}

TEST(Shutdown, NewHomeStoresTheRecordsThatItCannotCommit) {
  const auto script = [](Scenario& scenario) {
    write_to_caches(scenario);
    SimulatedNode& pool_node = scenario.get_replica(0);
    pool_node.kill();
    scenario.wait_for_eviction(pool_node);
    scenario.write(0);
    SimulatedNode& mirror = scenario.get_mirror();
    scenario.get_home().kill();
    scenario.wait_for_home(mirror);
    shut_down_nodes(scenario, list_nodes(scenario));
    cycle_power(scenario);
  };
  ClusterOptions options = make_two_pool_options();
  options.controller_count = 2;
  run_scenario("shared_records_before_marker", script, options);
}

TEST(Shutdown, HomeAfterASwapCachesNoWriteWhileTheMarkerIsValid) {
  const auto script = [](Scenario& scenario) {
    write_to_caches(scenario);
    SimulatedNode& pool_node = scenario.get_spare_node(kPool);
    scenario.get_network().block(pool_node.get_host(), scenario.get_mirror().get_host());
    store_markers(scenario, pool_node);
    propose_from_home(scenario, make_forced_swap(scenario.get_key()));
    scenario.run_for(kShortDelay);
    scenario.write(0);
    scenario.lose_all_caches();
  };
  run_scenario("inherit_marker", script, make_long_timeout_options());
}

TEST(Shutdown, HomeAfterASwapNeedsNoPoolToConfirmTheMarker) {
  run_scenario({}, [](Scenario& scenario) {
    write_to_caches(scenario);
    shut_down_nodes(scenario, list_nodes(scenario, kPool));
    propose_from_home(scenario, make_forced_swap(scenario.get_key()));
    scenario.run_for(kShortDelay);
    set_database_stopped(scenario, true);
    shut_down_nodes(scenario, list_nodes(scenario, kController));
    Scenario::require(test_hooks.probe_counts["control.shutdown_destage_incomplete"] == 0,
                      "no warning of an unconfirmed destage");
    cycle_power(scenario);
  });
}

TEST(Shutdown, MarkerIsRenewedBeforeACopy) {
  const auto script = [](Scenario& scenario) {
    write_to_caches(scenario);
    shut_down_nodes(scenario, list_nodes(scenario, kPool));
    propose_from_home(scenario, make_forced_copy(scenario.get_key(),
                                                 scenario.get_shard(scenario.get_spare_node())));
    scenario.run_for(5 * kFailureTimeout);
    cycle_power(scenario);
  };
  run_scenario("copy_awaits_marker", script);
}

TEST(Shutdown, MergeAfterThePoolHasLeftVoidsNoMarker) {
  const auto script = [](Scenario& scenario) {
    scenario.run_admin_request({.operation = AdminOperation::kPauseBalancer});
    scenario.split_slice();
    write_to_caches(scenario);
    SimulatedNode& requester = scenario.get_replica(0);
    store_markers(scenario, requester);
    // Each copy raises the void_marker_version of the upper slice alone.
    for (SimulatedNode* target : {&scenario.get_spare_node(), &scenario.get_mirror()}) {
      scenario.start_copy(*target);
      scenario.wait_until("the copy is in sync", [&] { return &scenario.get_mirror() == target; });
    }
    scenario.get_home().set_proposals_held(true);
    scenario.propose([key = scenario.get_slice(kBlock - 1).first_key](MapEditor& editor) {
      return request_merge(editor, key);
    });
    scenario.run_for(kFailureTimeout);
    // The requester leaves last, or the homes would cache writes again.
    for (SimulatedNode* node :
         {&scenario.get_spare_node(kPool), &scenario.get_replica(1), &requester}) {
      node->kill();
      scenario.wait_for_eviction(*node);
    }
    scenario.get_home().set_proposals_held(false);
    scenario.run_for(kFailureTimeout);
    cycle_power(scenario);
  };
  run_scenario("merge_awaits_resumption", script, make_long_timeout_options());
}

TEST(Shutdown, MarkerDoesNotReplaceAHomeThatIsCutOffWithItsMirror) {
  ClusterOptions options = make_scenario_options();
  options.controller_count = 5;
  options.control.shutdown.progress_timeout = 5s;
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    store_markers(scenario, scenario.get_spare_node(kPool));
    const SimulatedNode& home = scenario.get_home();
    const SimulatedNode& mirror = scenario.get_mirror();
    scenario.read(0);
    scenario.cut_off({home.get_host(), mirror.get_host(), "host-1"});
    scenario.wait_for_eviction(home);
    scenario.wait_for_eviction(mirror);
    scenario.submit(1, kWrite);
    scenario.run_for(10 * kFailureTimeout);
    scenario.read(0);
    scenario.get_spare_node(kPool).kill();
    scenario.finish_scenario();
  };
  run_scenario("map.marker_awaits_one_holder", script, options);
}

TEST(Shutdown, MarkerIsVoidOnceAnotherHomeCachesWrites) {
  run_scenario("map.in_sync_voids_markers", [](Scenario& scenario) {
    write_to_caches(scenario);
    set_database_stopped(scenario, true);
    shut_down_nodes(scenario, {&scenario.get_home()});
    scenario.end_faults();
    write_to_caches(scenario);
    scenario.lose_all_caches();
  });
}

TEST(Shutdown, WritesAreCachedAgainAfterOneOfTwoPoolNodesHasLeft) {
  const auto script = [](Scenario& scenario) {
    write_to_caches(scenario);
    shut_down_nodes(scenario, {&scenario.get_replica(0)});
    scenario.write(0);
    scenario.lose_all_caches();
    Scenario::require(scenario.get_slice().loss_version != 0, "a loss, since the marker is void");
  };
  run_scenario({}, script, make_two_pool_options());
}

// Returns the pool node that has taken the dirty blocks. The other one has crashed.
SimulatedNode& shut_down_with_one_pool_node(Scenario& scenario) {
  write_to_caches(scenario);
  SimulatedNode& crashed_node = scenario.get_replica(0);
  SimulatedNode& last_node = scenario.get_replica(1);
  crashed_node.kill();
  scenario.wait_for_eviction(crashed_node);
  scenario.write(0);
  shut_down_nodes(scenario, list_nodes(scenario));
  return last_node;
}

TEST(Shutdown, LastPoolNodeTakesTheDirtyBlocks) {
  const auto script = [](Scenario& scenario) {
    shut_down_with_one_pool_node(scenario);
    cycle_power(scenario);
  };
  run_scenario("single_replica_marker", script, make_two_pool_options());
}

TEST(Shutdown, DestructionOfTheLastPoolNodeIsALoss) {
  const auto script = [](Scenario& scenario) {
    SimulatedNode& last_node = shut_down_with_one_pool_node(scenario);
    // No home loads from the replica, which would mark it as the only one too.
    scenario.add_trap(match_frames(MessageType::kPoolRecover));
    last_node.start();
    for (SimulatedNode* node : list_nodes(scenario, kController)) {
      node->cut_power();
      node->start();
    }
    scenario.wait_until("the slice is clean", [&] { return !scenario.get_slice().may_be_dirty; });
    scenario.destroy_node(last_node);
    scenario.lose_all_caches();
  };
  run_scenario("map.record_single_replica", script, make_two_pool_options());
}

TEST(Shutdown, StopDestagesToTheLastPoolNode) {
  const auto script = [](Scenario& scenario) {
    write_to_caches(scenario);
    SimulatedNode& crashed_node = scenario.get_replica(0);
    crashed_node.kill();
    scenario.wait_for_eviction(crashed_node);
    propose_from_home(scenario, [](MapEditor& editor) {
      stop_cluster(editor);
      return Result<void>();
    });
    scenario.run_for(10 * kFailureTimeout);
    cycle_power(scenario);
  };
  run_scenario("control.stop_destages_to_one_replica", script, make_two_pool_options());
}

TEST(Shutdown, StopLastsWhileControllersThatHaveNotRestartedAreDown) {
  run_scenario("control.stop_awaits_down_controllers", [](Scenario& scenario) {
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    const Nodes controllers = list_nodes(scenario, kController);
    controllers[0]->kill();
    controllers[0]->start();
    scenario.cut_off({controllers[1]->get_host(), controllers[2]->get_host()});
    scenario.wait_for_eviction(*controllers[1]);
    scenario.wait_for_eviction(*controllers[2]);
    scenario.run_for(20 * kFailureTimeout);
    if (!scenario.get_map()->settings.is_stopping) {
      throw SimulationFailure("data loss is possible, because the stop has ended");
    }
    cycle_power(scenario);
  });
}

TEST(Shutdown, EvictedControllersReturnToDestage) {
  ClusterOptions options = make_scenario_options();
  // After these timeouts a controller saves a cache image, which the simulator does not have.
  options.control.shutdown.progress_timeout = options.control.shutdown.database_timeout = 5s;
  const auto script = [](Scenario& scenario) {
    write_to_caches(scenario);
    const Nodes holders{&scenario.get_home(), &scenario.get_mirror()};
    for (SimulatedNode* node : holders) scenario.get_network().set_isolated(node->get_host(), true);
    for (SimulatedNode* node : holders) scenario.wait_for_eviction(*node);
    for (SimulatedNode* node : list_nodes(scenario)) node->shut_down();
    scenario.run_for(10 * kFailureTimeout);
    for (SimulatedNode* node : holders)
      scenario.get_network().set_isolated(node->get_host(), false);
    scenario.wait_until("the nodes exit", [&] {
      return std::ranges::none_of(scenario.get_nodes(), &SimulatedNode::is_running);
    });
    cycle_power(scenario);
  };
  for (const char* rule : {"map.shutdown_readmits_evicted", "map.shutdown_awaits_evicted"}) {
    run_scenario(rule, script, options);
  }
}

TEST(Shutdown, RebuiltReplicasKeepTheMarkers) {
  const auto script = [](Scenario& scenario) {
    write_to_caches(scenario);
    set_database_stopped(scenario, true);
    shut_down_nodes(scenario, list_nodes(scenario, kPool));
    // The homes cannot void their markers.
    for (SimulatedNode* node : list_nodes(scenario, kController)) node->set_proposals_held(true);
    set_database_stopped(scenario, false);
    for (SimulatedNode* node : list_nodes(scenario, kPool)) {
      scenario.destroy_node(*node);
      scenario.start_all();
      scenario.wait_for_redundancy();
    }
    cycle_power(scenario);
  };
  run_scenario("pool.copy_markers", script, make_two_pool_options());
}

TEST(Shutdown, DestagesIfTheDatabaseStopsBeforeTheLastReplicaIsConfirmed) {
  const auto script = [](bool is_confirmed, Scenario& scenario) {
    scenario.write(0);
    scenario.get_replica(0).set_proposals_held(!is_confirmed);
    SimulatedNode& evicted_node = scenario.get_replica(1);
    evicted_node.kill();
    scenario.wait_for_eviction(evicted_node);
    scenario.run_for(kFailureTimeout);
    scenario.get_network().set_isolated(MemoryDatabase::kHost, true);
    for (SimulatedNode& node : scenario.get_nodes()) node.shut_down();
    scenario.wait_until("the nodes exit", [&] {
      return std::ranges::none_of(scenario.get_nodes(), &SimulatedNode::is_running);
    });
    for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
    scenario.end_faults();
    if (scenario.get_map()->newest_losses != LossVersions())
      throw SimulationFailure("the shutdown did not destage");
  };
  run_scenario({}, std::bind_front(script, true), make_two_pool_options());
  run_scenario("destage_to_unconfirmed_replica", std::bind_front(script, false),
               make_two_pool_options());
}

// The replica that left first must not become in sync without the one that took the destage.
TEST(Shutdown, DestageToAnUnconfirmedReplicaCountsIfThatStartsLast) {
  const auto script = [](bool is_confirmed, Scenario& scenario) {
    SimulatedNode& last_node = scenario.get_replica(0);
    last_node.set_proposals_held(!is_confirmed);
    shut_down_nodes(scenario, {&scenario.get_replica(1)});
    scenario.write(0);
    scenario.run_for(kFailureTimeout);
    scenario.get_network().set_isolated(MemoryDatabase::kHost, true);
    shut_down_nodes(scenario, list_nodes(scenario));
    scenario.get_network().heal();
    for (SimulatedNode& node : scenario.get_nodes()) {
      node.cut_power();
      if (&node != &last_node) node.start();
    }
    scenario.wait_for_eviction(last_node);
    scenario.run_for(10 * kFailureTimeout);
    scenario.end_faults();
    if (scenario.get_map()->newest_losses != LossVersions()) throw SimulationFailure("data loss");
  };
  run_scenario({}, std::bind_front(script, true), make_two_pool_options());
  run_scenario("map.shutdown_confirms_replicas", std::bind_front(script, false),
               make_two_pool_options());
}

TEST(Shutdown, EndsWithAnUnconfirmedReplicaAfterTheMirrorHasExited) {
  const auto script = [](Scenario& scenario) {
    scenario.write(0);
    scenario.get_replica(0).set_proposals_held(true);
    SimulatedNode& evicted_node = scenario.get_replica(1);
    evicted_node.kill();
    scenario.wait_for_eviction(evicted_node);
    scenario.run_for(kFailureTimeout);
    scenario.get_network().set_isolated(MemoryDatabase::kHost, true);
    scenario.get_mirror().kill();
    for (SimulatedNode& node : scenario.get_nodes()) node.shut_down();
    scenario.wait_until("the nodes exit", [&] {
      return std::ranges::none_of(scenario.get_nodes(), &SimulatedNode::is_running);
    });
  };
  run_scenario("destage_outlasts_failed_connections", script, make_two_pool_options(),
               RuleKind::kLiveness);
}

TEST(Shutdown, LongDestageToOneReplicaEndsAfterTheMirrorHasExited) {
  ClusterOptions options = make_two_pool_options();
  options.shard_cache_size = size_t{32} << 20;
  options.disk_size = size_t{256} << 20;
  const auto script = [](Scenario& scenario) {
    scenario.write(0, 0, kBlocksPerExtent);
    SimulatedNode& replica = scenario.get_replica(0);
    SimulatedNode& evicted_node = scenario.get_replica(1);
    evicted_node.kill();
    scenario.wait_for_eviction(evicted_node);
    scenario.run_for(kFailureTimeout);
    scenario.get_network().set_link_speed(replica.get_host(), {}, 4 << 20);
    scenario.get_network().set_isolated(MemoryDatabase::kHost, true);
    scenario.get_mirror().kill();
    for (SimulatedNode& node : scenario.get_nodes()) node.shut_down();
    scenario.wait_until("the nodes exit", [&] {
      return std::ranges::none_of(scenario.get_nodes(), &SimulatedNode::is_running);
    });
    for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
    scenario.end_faults();
    // The killed mirror has stored no markers for its own slices.
    if (get_range_losses(*scenario.get_map(), scenario.get_key()) != LossVersions())
      throw SimulationFailure("the shutdown did not destage");
  };
  run_scenario("destage_outlasts_failed_connections", script, options);
}

TEST(Shutdown, WriteNeedsOnePoolNodeAfterAPowerCycleWithoutOneController) {
  const auto script = [](Scenario& scenario) {
    SimulatedNode& dead_controller = scenario.get_spare_node();
    dead_controller.kill();
    scenario.wait_for_eviction(dead_controller);
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (&node != &dead_controller) node.start();
    }
    scenario.run_for(20 * kFailureTimeout);
    scenario.write(0);
    SimulatedNode& crashed_node = scenario.get_replica(0);
    crashed_node.kill();
    scenario.wait_for_eviction(crashed_node);
    const RequestPointer write = scenario.submit(0, RequestType::kWrite);
    scenario.run_for(kLivenessTimeout);
    const bool was_blocked = !write->is_complete;
    scenario.run_admin_request({.operation = AdminOperation::kResumeCluster});
    scenario.wait_for(write);
    if (was_blocked) throw SimulationFailure("the write waited for kResumeCluster");
  };
  run_scenario("control.resume_after_site_restart", script, make_two_pool_options());
}

TEST(Shutdown, CachingResumesAfterAPowerCycleWithoutOneOfTwoPoolNodes) {
  const auto script = [](Scenario& scenario) {
    const SimulatedNode& absent_controller = scenario.get_spare_node();
    const SimulatedNode& absent_pool_node = scenario.get_replica(0);
    scenario.run_admin_request({.operation = AdminOperation::kStopCluster});
    for (SimulatedNode& node : scenario.get_nodes()) node.cut_power();
    for (SimulatedNode& node : scenario.get_nodes()) {
      if (&node != &absent_controller && &node != &absent_pool_node) node.start();
    }
    scenario.wait_until("the stop ends", [&] { return !scenario.get_map()->settings.is_stopping; });
    scenario.finish_scenario();
  };
  run_scenario({}, script, make_two_pool_options());
}

}  // namespace
}  // namespace symblock::simulation
